package dev.fencecache.gateway.resp;

import dev.fencecache.core.data.Limits;
import java.util.ArrayList;
import java.util.List;

/**
 * The operations between {@code MULTI} and {@code EXEC}, which run as a pipeline. After an error it
 * runs nothing. It never holds a write: after a disconnect a library can send the remainder of a
 * block without {@code MULTI}, which would commit part of a transaction.
 */
final class MultiBlock {
  private static final int OPERATION_OVERHEAD_BYTES = 64;
  static final long MAX_BYTES = 20L << 20;

  private final List<RespOperation> operations = new ArrayList<>();
  private long byteCount;
  private boolean aborted;

  /** Adds {@code operation}, or throws {@link IllegalArgumentException}. */
  void add(RespOperation operation) {
    if (operation instanceof RespOperation.Commit || operation instanceof RespOperation.Draw) {
      throw new IllegalArgumentException(
          "writes and DB.PERMIT are not allowed inside MULTI: draw a permit with DB.PERMIT, then send DB.COMMIT <permit> PUT <key> <value> DELETE <key> ...");
    }
    if (aborted) {
      return;
    }
    long newByteCount = byteCount + OPERATION_OVERHEAD_BYTES + operation.countBytes();
    Limits.checkRange(
        "multi_command_count", operations.size() + 1L, 1, Limits.MAX_TRANSACTION_ROW_COUNT);
    Limits.checkRange("multi_bytes", newByteCount, 0, MAX_BYTES);
    operations.add(operation);
    byteCount = newByteCount;
  }

  void abort() {
    aborted = true;
    operations.clear();
    byteCount = 0;
  }

  long getByteCount() {
    return byteCount;
  }

  /** Returns the operation that answers {@code EXEC}. */
  RespOperation finish() {
    if (aborted) {
      return new RespOperation.Refusal(
          "EXECABORT Transaction discarded because of previous errors.");
    }
    int replyCount = operations.size();
    operations.addFirst(RespOperation.Reply.of(writer -> writer.writeArrayHeader(replyCount)));
    return new RespOperation.Composite(operations);
  }
}
