package dev.fencecache.core.data;

import java.util.ArrayList;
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

  /** Groups {@code records}, which are all numbered writes of a range of positions, in order. */
  public static List<SlotRecords> groupBySlot(List<OutboxRecord> records) {
    var recordsBySlot = new LinkedHashMap<Integer, List<OutboxRecord>>();
    for (OutboxRecord record : records) {
      recordsBySlot.computeIfAbsent(record.key().getSlot(), slot -> new ArrayList<>(2)).add(record);
    }
    var groups = new ArrayList<SlotRecords>();
    for (List<OutboxRecord> slotRecords : recordsBySlot.values()) {
      for (int start = 0; start < slotRecords.size(); start += MAX_WRITE_COUNT) {
        List<OutboxRecord> writes =
            slotRecords.subList(start, Math.min(start + MAX_WRITE_COUNT, slotRecords.size()));
        groups.add(new SlotRecords(writes.get(0).slotSequence() - 1, selectLastWrites(writes)));
      }
    }
    return groups;
  }

  public int getSlot() {
    return records.get(0).key().getSlot();
  }

  public long getThroughSequence() {
    return records.get(records.size() - 1).slotSequence();
  }
}
