package dev.fencecache.core.data;

import java.util.Arrays;

/**
 * A keyless heartbeat, read from one snapshot of the database.
 *
 * @param counts for each of {@code slots} in ascending order, its number of writes at or before
 *     {@code position}
 */
public record SlotCounts(long historyId, long position, SlotSet slots, long[] counts) {
  public SlotCounts {
    Limits.checkRange("counts.length", counts.length, slots.size(), slots.size());
  }

  /** Returns the counts of {@code subset}. Requires that these counts cover every slot. */
  public SlotCounts selectSlots(SlotSet subset) {
    Limits.checkRange("counts.length", counts.length, Key.SLOT_COUNT, Key.SLOT_COUNT);
    if (subset.equals(slots)) {
      return this;
    }
    long[] selected = Arrays.stream(subset.toArray()).mapToLong(slot -> counts[slot]).toArray();
    return new SlotCounts(historyId, position, subset, selected);
  }
}
