package dev.fencecache.core.outbox;

import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.Limits;
import dev.fencecache.core.data.OutboxRecord;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One record for each write after {@link #getTruncatedThrough}, and the write count of each slot.
 *
 * <pre>position:int64 slotSequence:int64 previousDistance:int32 isDelete:int8 key</pre>
 *
 * <p>{@code previousDistance} counts the records back to the previous one of the same slot. It is 0
 * if that record had already been truncated.
 */
public final class Outbox {
  private static final int SEQUENCE_OFFSET = 8;
  private static final int DISTANCE_OFFSET = 16;
  private static final int DELETE_OFFSET = 20;
  private static final int KEY_OFFSET = 21;
  private static final long NO_INDEX = -1;
  private static final int MAX_SEARCHED_RECORD_COUNT = 64;

  private final RecordQueue records = new RecordQueue();
  private final long[] slotCounts;
  private final long[] lastIndexBySlot = new long[Key.SLOT_COUNT];
  private final byte[] buffer = new byte[KEY_OFFSET + Limits.MAX_KEY_BYTES];
  private long truncatedThrough;

  public Outbox(long truncatedThrough, long[] slotCounts) {
    this.truncatedThrough = truncatedThrough;
    this.slotCounts = slotCounts;
    Arrays.fill(lastIndexBySlot, NO_INDEX);
  }

  public long getTruncatedThrough() {
    return truncatedThrough;
  }

  public long getByteCount() {
    return records.getByteCount();
  }

  public long getSlotCount(int slot) {
    return slotCounts[slot];
  }

  public long[] copySlotCounts() {
    return slotCounts.clone();
  }

  /**
   * Returns the records of whole positions after {@code position}: at most {@code maxRecordCount},
   * unless the first position alone has more.
   */
  public List<OutboxRecord> readRecords(long position, int maxRecordCount) {
    long start = records.findIndexAfter(position);
    long end = records.getEndIndex();
    if (end - start > Math.max(0, maxRecordCount)) {
      long firstExcludedPosition = records.getPosition(start + Math.max(0, maxRecordCount));
      end = records.findIndexAfter(Math.max(records.getPosition(start), firstExcludedPosition - 1));
    }
    var result = new ArrayList<OutboxRecord>((int) (end - start));
    for (long index = start; index < end; index++) {
      result.add(decodeRecord(index));
    }
    return result;
  }

  /**
   * Returns the records of {@code slot} in {@code (afterSequence, throughSequence]}, or null if one
   * of them was truncated. Requires {@code throughSequence <= getSlotCount(slot)}.
   */
  public @Nullable List<OutboxRecord> readSlotRecords(
      int slot, long afterSequence, long throughSequence) {
    var result = new ArrayList<OutboxRecord>();
    long index = lastIndexBySlot[slot];
    for (long sequence = slotCounts[slot];
        result.size() < throughSequence - afterSequence;
        sequence--) {
      if (index < records.getStartIndex()) {
        return null;
      }
      if (sequence <= throughSequence) {
        result.add(decodeRecord(index));
      }
      index = findPreviousIndex(index);
    }
    Collections.reverse(result);
    return result;
  }

  /**
   * Returns a position, at least {@code after}, that no record of a write to {@code key} exceeds.
   * The search ends early in a busy slot, and its result is then an upper bound.
   */
  public long findFence(Key key, long after) {
    long index = lastIndexBySlot[key.getSlot()];
    for (int count = 0; index >= records.getStartIndex(); count++) {
      long position = records.getPosition(index);
      if (position <= after
          || count == MAX_SEARCHED_RECORD_COUNT
          || decodeRecord(index).coversKey(key)) {
        return Math.max(after, position);
      }
      index = findPreviousIndex(index);
    }
    return Math.max(after, truncatedThrough);
  }

  /**
   * Returns the position to truncate through, so that the records through {@code expiredPosition}
   * go and at most {@code maxBytes} remain.
   *
   * @param maxRecordCount limits the work of one truncation; exceeded only to complete a position
   */
  public long planTruncation(long expiredPosition, long maxBytes, int maxRecordCount) {
    long position = truncatedThrough;
    long remainingBytes = records.getByteCount();
    long end = Math.min(records.getEndIndex(), records.getStartIndex() + maxRecordCount);
    for (long index = records.getStartIndex(); index < end; index++) {
      if (remainingBytes <= maxBytes && records.getPosition(index) > expiredPosition) {
        break;
      }
      position = records.getPosition(index);
      remainingBytes -= records.getLength(index);
    }
    return position;
  }

  /** Appends the record of a write and returns its slot sequence. */
  public long addRecord(long position, Key key, boolean isDelete) {
    int slot = key.getSlot();
    long sequence = ++slotCounts[slot];
    long previousIndex = lastIndexBySlot[slot];
    long index = records.getEndIndex();
    byte[] keyBytes = key.getBytes();
    Bytes.putLong(buffer, 0, position);
    Bytes.putLong(buffer, SEQUENCE_OFFSET, sequence);
    Bytes.putInt(
        buffer,
        DISTANCE_OFFSET,
        previousIndex < records.getStartIndex() ? 0 : Math.toIntExact(index - previousIndex));
    buffer[DELETE_OFFSET] = (byte) (isDelete ? 1 : 0);
    System.arraycopy(keyBytes, 0, buffer, KEY_OFFSET, keyBytes.length);
    records.addRecord(buffer, 0, KEY_OFFSET + keyBytes.length);
    lastIndexBySlot[slot] = index;
    return sequence;
  }

  /** Appends a record of a snapshot, whose slot counts already include it. */
  public void restoreRecord(byte[] source, int offset, int length) {
    long index = records.getEndIndex();
    records.addRecord(source, offset, length);
    lastIndexBySlot[decodeRecord(index).key().getSlot()] = index;
  }

  /** Removes the records through {@code position}, passing each delete to {@code deleteHandler}. */
  public void truncateThrough(long position, Consumer<OutboxRecord> deleteHandler) {
    long end = records.findIndexAfter(position);
    for (long index = records.getStartIndex(); index < end; index++) {
      if (records.getArray(index)[records.getOffset(index) + DELETE_OFFSET] != 0) {
        deleteHandler.accept(decodeRecord(index));
      }
    }
    records.removeBefore(end);
    truncatedThrough = position;
  }

  public RecordQueue createSnapshot() {
    return records.createSnapshot();
  }

  private long findPreviousIndex(long index) {
    int distance =
        Bytes.getInt(records.getArray(index), records.getOffset(index) + DISTANCE_OFFSET);
    return distance == 0 ? NO_INDEX : index - distance;
  }

  private OutboxRecord decodeRecord(long index) {
    byte[] array = records.getArray(index);
    int offset = records.getOffset(index);
    return new OutboxRecord(
        Bytes.getLong(array, offset),
        Key.wrap(Arrays.copyOfRange(array, offset + KEY_OFFSET, offset + records.getLength(index))),
        Bytes.getLong(array, offset + SEQUENCE_OFFSET));
  }
}
