package dev.fencecache.store;

import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.RequestId;
import dev.fencecache.core.data.TransactionRequest;
import dev.fencecache.core.data.Write;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/** Builds the writes and transactions of tests. */
public final class Transactions {
  private static final AtomicLong LAST_REQUEST_ID = new AtomicLong();

  private Transactions() {}

  /** Returns a transaction with a new request id. */
  public static TransactionRequest createTransaction(Write... writes) {
    return new TransactionRequest(
        new RequestId(0, LAST_REQUEST_ID.incrementAndGet()), List.of(writes));
  }

  public static Write createPut(String key, String value) {
    return createConditionalPut(key, value, Write.ANY_VERSION);
  }

  public static Write createConditionalPut(String key, String value, long expectedVersion) {
    return new Write(Key.of(key), value.getBytes(StandardCharsets.UTF_8), expectedVersion);
  }

  public static Write createDelete(String key) {
    return new Write(Key.of(key), null, Write.ANY_VERSION);
  }
}
