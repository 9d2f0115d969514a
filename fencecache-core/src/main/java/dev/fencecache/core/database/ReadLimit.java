package dev.fencecache.core.database;

import dev.fencecache.core.data.ErrorCode;
import dev.fencecache.core.data.Limits;
import dev.fencecache.core.data.RequestError;
import java.time.Duration;

/** The limits of one read. */
public final class ReadLimit {
  /** How long a client waits for an origin's answer. It discards a later one. */
  public static final Duration TIMEOUT = Duration.ofSeconds(2);

  public static final long MAX_VALUE_BYTES = Limits.MAX_TRANSACTION_BYTES;
  public static final RequestError ERROR =
      RequestError.of(
          ErrorCode.INVALID_REQUEST,
          "the values exceed reply_bytes=" + MAX_VALUE_BYTES + "; read fewer keys");

  private ReadLimit() {}
}
