package dev.fencecache.server.relay;

import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.OutboxBatch;
import dev.fencecache.core.data.OutboxRecord;
import dev.fencecache.core.data.SlotSet;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * One upstream batch in columnar form. Filtering by slot scans a single dense array, and a minute
 * of retained records adds few objects for the garbage collector to trace. Immutable.
 */
final class LogSegment {
  private static final int SEGMENT_OVERHEAD_BYTES = 224;
  private static final int RECORD_OVERHEAD_BYTES = 22;

  // A backlog arrives in large batches, which every subscriber would otherwise scan in full.
  private static final int MIN_INDEXED_RECORD_COUNT = 2048;
  private static final int NO_RECORD = -1;

  private final long after;
  private final long receivedAtNanos;
  private final short[] slots;
  private final long[] positions;
  private final long[] slotSequences;
  private final int[] keyOffsets;
  private final byte[] keyBytes;
  // A linked list of record indexes for each slot. Both arrays are empty in a small segment.
  private final int[] lastIndexBySlot;
  private final int[] previousIndexes;

  LogSegment(OutboxBatch batch, long receivedAtNanos) {
    List<OutboxRecord> records = batch.records();
    int recordCount = records.size();
    this.after = batch.after();
    this.receivedAtNanos = receivedAtNanos;
    this.slots = new short[recordCount];
    this.positions = new long[recordCount];
    this.slotSequences = new long[recordCount];
    this.keyOffsets = new int[recordCount + 1];
    for (int index = 0; index < recordCount; index++) {
      OutboxRecord record = records.get(index);
      slots[index] = (short) record.key().getSlot();
      positions[index] = record.position();
      slotSequences[index] = record.slotSequence();
      keyOffsets[index + 1] = keyOffsets[index] + record.key().getBytes().length;
    }
    this.keyBytes = new byte[keyOffsets[recordCount]];
    ByteBuffer keyBuffer = ByteBuffer.wrap(keyBytes);
    records.forEach(record -> keyBuffer.put(record.key().getBytes()));

    boolean indexed = recordCount >= MIN_INDEXED_RECORD_COUNT;
    this.lastIndexBySlot = new int[indexed ? Key.SLOT_COUNT : 0];
    this.previousIndexes = new int[indexed ? recordCount : 0];
    Arrays.fill(lastIndexBySlot, NO_RECORD);
    for (int index = 0; index < previousIndexes.length; index++) {
      previousIndexes[index] = lastIndexBySlot[slots[index]];
      lastIndexBySlot[slots[index]] = index;
    }
  }

  long getAfter() {
    return after;
  }

  long getReceivedAtNanos() {
    return receivedAtNanos;
  }

  int getRecordCount() {
    return slots.length;
  }

  long getByteCount() {
    return SEGMENT_OVERHEAD_BYTES
        + (long) RECORD_OVERHEAD_BYTES * slots.length
        + keyBytes.length
        + (long) Integer.BYTES * (lastIndexBySlot.length + previousIndexes.length);
  }

  /** Appends the records of {@code selectedSlots} that follow {@code afterPosition}. */
  void copyRecords(long afterPosition, SlotSet selectedSlots, List<OutboxRecord> target) {
    BitSet indexes = findRecordIndexes(selectedSlots);
    for (int index = indexes.nextSetBit(0); index >= 0; index = indexes.nextSetBit(index + 1)) {
      if (positions[index] > afterPosition) {
        Key key = Key.wrap(Arrays.copyOfRange(keyBytes, keyOffsets[index], keyOffsets[index + 1]));
        target.add(new OutboxRecord(positions[index], key, slotSequences[index]));
      }
    }
  }

  private BitSet findRecordIndexes(SlotSet selectedSlots) {
    var indexes = new BitSet(slots.length);
    if (previousIndexes.length == 0) {
      for (int index = 0; index < slots.length; index++) {
        if (selectedSlots.contains(slots[index])) {
          indexes.set(index);
        }
      }
    } else {
      for (int slot : selectedSlots.toArray()) {
        for (int index = lastIndexBySlot[slot];
            index != NO_RECORD;
            index = previousIndexes[index]) {
          indexes.set(index);
        }
      }
    }
    return indexes;
  }
}
