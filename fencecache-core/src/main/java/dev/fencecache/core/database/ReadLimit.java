package dev.fencecache.core.database;

import dev.fencecache.core.data.ErrorCode;
import dev.fencecache.core.data.Limits;
import dev.fencecache.core.data.RequestError;

/** The limit on the values of one read. */
public final class ReadLimit {
  public static final long MAX_VALUE_BYTES = Limits.MAX_TRANSACTION_BYTES;
  public static final RequestError ERROR =
      RequestError.of(
          ErrorCode.INVALID_REQUEST,
          "the values exceed reply_bytes=" + MAX_VALUE_BYTES + "; read fewer keys");

  private ReadLimit() {}
}
