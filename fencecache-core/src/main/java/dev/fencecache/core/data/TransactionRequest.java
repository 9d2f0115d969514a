package dev.fencecache.core.data;

import java.util.HashSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Writes that commit atomically. Each key occurs at most once.
 *
 * @param kind has no part in matching a repeated id
 * @param attempt set by the client for each attempt; null if the sender supplied none
 */
public record TransactionRequest(
    RequestId requestId, List<Write> writes, RequestKind kind, @Nullable CommitAttempt attempt) {
  public TransactionRequest {
    writes = List.copyOf(writes);
    Limits.checkRange("transaction_row_count", writes.size(), 1, Limits.MAX_TRANSACTION_ROW_COUNT);
    if (writes.size() > 1) {
      long byteCount = 0;
      var keys = new HashSet<Key>();
      for (Write write : writes) {
        byteCount += write.getByteCount();
        if (!keys.add(write.key())) {
          throw new IllegalArgumentException(
              "writes[" + keys.size() + "] repeats the key of an earlier write");
        }
      }
      Limits.checkRange("transaction_bytes", byteCount, 1, Limits.MAX_TRANSACTION_BYTES);
    }
  }

  /** Creates a transaction that {@code permit} identifies and orders. */
  public TransactionRequest(Permit permit, List<Write> writes) {
    this(permit.toRequestId(), writes, RequestKind.PERMIT, null);
  }

  /** Creates a transaction with a generated request id. */
  public TransactionRequest(RequestId requestId, List<Write> writes) {
    this(requestId, writes, RequestKind.GENERATED, null);
  }

  public TransactionRequest withAttempt(@Nullable CommitAttempt newAttempt) {
    return new TransactionRequest(requestId, writes, kind, newAttempt);
  }

  /** Returns the request that asks for this one's outcome, and cancels it if it has none. */
  public TransactionRequest toOutcomeQuery() {
    return new TransactionRequest(requestId, writes, RequestKind.OUTCOME_QUERY, null);
  }

  /** Returns the permit, or null unless the kind is {@link RequestKind#PERMIT}. */
  public @Nullable Permit findPermit() {
    return kind == RequestKind.PERMIT ? new Permit(requestId.high(), requestId.low()) : null;
  }
}
