package dev.fencecache.core.outbox;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * A FIFO queue of byte records, addressed by an index that keeps rising. Records are packed in
 * chunks, so that millions of them cost the collector a few thousand objects. Each record starts
 * with a position, and positions never decrease.
 */
public final class RecordQueue {
  private static final int CHUNK_SHIFT = 10;
  private static final int RECORDS_PER_CHUNK = 1 << CHUNK_SHIFT;

  /** Record {@code i} occupies {@code [offsets[i], offsets[i + 1])}. Append-only. */
  private record Chunk(byte[] data, int[] offsets) {}

  private final List<Chunk> chunks = new ArrayList<>();
  private long startIndex;
  private long endIndex;
  private long byteCount;

  /** The queue of which this is a snapshot, or else this queue. */
  private RecordQueue source = this;

  public long getStartIndex() {
    return startIndex;
  }

  /** Returns the index of the next record to be added. */
  public long getEndIndex() {
    return endIndex;
  }

  public long getByteCount() {
    return byteCount;
  }

  public void addRecord(byte[] source, int offset, int length) {
    int indexInChunk = computeIndexInChunk(endIndex);
    if (indexInChunk == 0) {
      int capacity =
          chunks.isEmpty() ? 0 : chunks.get(chunks.size() - 1).offsets[RECORDS_PER_CHUNK] * 33 / 32;
      chunks.add(new Chunk(new byte[capacity], new int[RECORDS_PER_CHUNK + 1]));
    }
    Chunk chunk = chunks.get(chunks.size() - 1);
    int start = chunk.offsets[indexInChunk];
    if (start + length > chunk.data.length) {
      chunk = new Chunk(Arrays.copyOf(chunk.data, (start + length) * 3 / 2), chunk.offsets);
      chunks.set(chunks.size() - 1, chunk);
    }
    System.arraycopy(source, offset, chunk.data, start, length);
    chunk.offsets[indexInChunk + 1] = start + length;
    endIndex++;
    byteCount += length;
  }

  /** Removes the records whose index is below {@code index}. */
  public void removeBefore(long index) {
    for (long removed = startIndex; removed < index; removed++) {
      byteCount -= getLength(removed);
    }
    chunks.subList(0, computeChunkIndex(index)).clear();
    startIndex = index;
  }

  /** Returns the index of the first record after {@code position}, or the end index. */
  public long findIndexAfter(long position) {
    long low = startIndex;
    long high = endIndex;
    while (low < high) {
      long middle = (low + high) >>> 1;
      if (getPosition(middle) <= position) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  public long getPosition(long index) {
    return Bytes.getLong(getArray(index), getOffset(index));
  }

  /** Returns the array that holds the record, at {@link #getOffset}. */
  public byte[] getArray(long index) {
    return chunks.get(computeChunkIndex(index)).data;
  }

  public int getOffset(long index) {
    return chunks.get(computeChunkIndex(index)).offsets[computeIndexInChunk(index)];
  }

  public int getLength(long index) {
    int[] offsets = chunks.get(computeChunkIndex(index)).offsets;
    int indexInChunk = computeIndexInChunk(index);
    return offsets[indexInChunk + 1] - offsets[indexInChunk];
  }

  /** Returns a read-only snapshot of the current records, which later changes do not affect. */
  public RecordQueue createSnapshot() {
    var snapshot = new RecordQueue();
    snapshot.chunks.addAll(chunks);
    snapshot.startIndex = startIndex;
    snapshot.endIndex = endIndex;
    snapshot.source = this;
    snapshot.byteCount = byteCount;
    return snapshot;
  }

  /** Returns the approximate size of this snapshot's records that its source has since removed. */
  public long estimateRetainedBytes() {
    long recordCount = Math.min(source.startIndex, endIndex) - startIndex;
    return recordCount <= 0 ? 0 : byteCount / (endIndex - startIndex) * recordCount;
  }

  private int computeChunkIndex(long index) {
    return (int) ((index >>> CHUNK_SHIFT) - (startIndex >>> CHUNK_SHIFT));
  }

  private static int computeIndexInChunk(long index) {
    return (int) (index & (RECORDS_PER_CHUNK - 1));
  }
}
