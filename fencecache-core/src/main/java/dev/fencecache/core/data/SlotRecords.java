package dev.fencecache.core.data;

import java.util.LinkedHashMap;
import java.util.List;

/**
 * Consecutive writes to one slot, from {@code afterSequence} through the last of {@code records}.
 *
 * @param records the last of those writes to each key, in sequence order
 */
public record SlotRecords(long afterSequence, List<OutboxRecord> records) {
  public static final int MAX_WRITE_COUNT = 256;

  public SlotRecords {
    Limits.checkRange("record_count", records.size(), 1, MAX_WRITE_COUNT);
    Limits.checkRange(
        "write_count",
        records.get(records.size() - 1).slotSequence() - afterSequence,
        1,
        MAX_WRITE_COUNT);
  }

  /** Returns the last of {@code records} for each key, in their order. */
  public static List<OutboxRecord> selectLastWrites(List<OutboxRecord> records) {
    var recordsByKey = new LinkedHashMap<Key, OutboxRecord>();
    for (OutboxRecord record : records) {
      recordsByKey.remove(record.key());
      recordsByKey.put(record.key(), record);
    }
    return List.copyOf(recordsByKey.values());
  }

  public int getSlot() {
    return records.get(0).key().getSlot();
  }

  public long getThroughSequence() {
    return records.get(records.size() - 1).slotSequence();
  }
}
