package dev.fencecache.core.data;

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
}
