package dev.fencecache.store;

import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.data.RequestId;
import dev.fencecache.core.data.TransactionRequest;
import dev.fencecache.core.data.Write;
import dev.fencecache.store.state.LogEntry;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/** Builds the writes, transactions and log entries of tests. */
public final class Transactions {
  private static final AtomicLong LAST_REQUEST_ID = new AtomicLong();

  private Transactions() {}

  /** Returns an entry that drops no request id. */
  public static LogEntry createEntry(
      long proposalId,
      long historyId,
      long truncateThrough,
      List<TransactionRequest> transactions) {
    return LogEntry.encode(
        LogEntry.Header.createUntimed(
            proposalId, historyId, truncateThrough, 0, LogPosition.NO_HISTORY),
        transactions);
  }

  /** Returns {@code entry}, which has no attempt or permit, in the earlier format 2 or 3. */
  public static LogEntry convertEntry(LogEntry entry, int formatVersion) {
    int currentHeaderBytes = createEntry(0, 0, 0, List.of()).bytes().length;
    int headerBytes = formatVersion == 2 ? 57 : 73;
    int transactionBytes = entry.bytes().length - currentHeaderBytes;
    return new LogEntry(
        ByteBuffer.allocate(headerBytes + transactionBytes)
            .put(entry.bytes(), 0, headerBytes)
            .put(entry.bytes(), currentHeaderBytes, transactionBytes)
            .put(0, (byte) formatVersion)
            .array());
  }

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
