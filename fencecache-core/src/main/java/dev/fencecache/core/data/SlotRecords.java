package dev.fencecache.core.data;

import java.util.ArrayList;
import java.util.HashMap;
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

  /** Groups the numbered writes among {@code records} into runs of consecutive sequences. */
  public static List<SlotRecords> groupBySlot(List<OutboxRecord> records) {
    var runs = new ArrayList<List<OutboxRecord>>();
    var lastRunsBySlot = new HashMap<Integer, List<OutboxRecord>>();
    for (OutboxRecord record : records) {
      if (record.slotSequence() == OutboxRecord.UNNUMBERED) {
        continue;
      }
      List<OutboxRecord> run = lastRunsBySlot.get(record.key().getSlot());
      if (run == null
          || run.size() == MAX_WRITE_COUNT
          || record.slotSequence() != run.get(0).slotSequence() + run.size()) {
        run = new ArrayList<>(2);
        runs.add(run);
        lastRunsBySlot.put(record.key().getSlot(), run);
      }
      run.add(record);
    }
    return runs.stream()
        .map(run -> new SlotRecords(run.get(0).slotSequence() - 1, selectLastWrites(run)))
        .toList();
  }

  public int getSlot() {
    return records.get(0).key().getSlot();
  }

  public long getThroughSequence() {
    return records.get(records.size() - 1).slotSequence();
  }
}
