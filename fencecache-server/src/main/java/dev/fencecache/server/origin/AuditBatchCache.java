package dev.fencecache.server.origin;

import dev.fencecache.core.codec.EncodedRecords;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.data.OutboxBatch;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * The latest large batches that audits have received. Each audit gets every record, so they share
 * the work of reading and encoding, which would delay the relays. Confined to the event loop.
 */
final class AuditBatchCache {
  /** A smaller batch costs less than the further messages of audits that follow its boundaries. */
  static final int MIN_RECORD_COUNT = 128;

  private static final int MAX_BYTES = 4 << 20;

  private record Entry(OutboxBatch batch, int byteCount) {}

  private final SequencedMap<LogPosition, Entry> entriesByCursor = new LinkedHashMap<>();
  private long byteCount;

  /** Returns a batch that follows {@code cursor}, or null. It can end before the head. */
  @Nullable OutboxBatch findBatch(LogPosition cursor) {
    Entry entry = entriesByCursor.get(cursor);
    return entry == null ? null : entry.batch;
  }

  /** Stores {@code batch} if it is large, and returns an equal batch to send. */
  OutboxBatch addBatch(OutboxBatch batch) {
    var cursor = new LogPosition(batch.historyId(), batch.after());
    if (batch.records().size() < MIN_RECORD_COUNT || entriesByCursor.containsKey(cursor)) {
      return batch;
    }
    var records = new EncodedRecords(batch.records());
    var shared =
        new OutboxBatch(batch.historyId(), batch.after(), batch.completeThrough(), records);
    entriesByCursor.put(cursor, new Entry(shared, records.getByteCount()));
    byteCount += records.getByteCount();
    while (byteCount > MAX_BYTES && entriesByCursor.size() > 1) {
      byteCount -= entriesByCursor.pollFirstEntry().getValue().byteCount;
    }
    return shared;
  }

  void clear() {
    entriesByCursor.clear();
    byteCount = 0;
  }
}
