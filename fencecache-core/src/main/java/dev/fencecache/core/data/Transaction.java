package dev.fencecache.core.data;

import java.util.HashSet;
import java.util.List;

/** Writes that commit atomically. Each key occurs at most once. */
public record Transaction(RequestId requestId, List<Write> writes) {
  public Transaction {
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
}
