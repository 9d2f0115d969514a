package dev.fencecache.server.cache;

import dev.fencecache.core.data.Key;
import dev.fencecache.core.message.CacheMessage;
import dev.fencecache.core.metrics.Counter;
import dev.fencecache.core.metrics.Metrics;
import dev.fencecache.server.cache.feed.FeedSource;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The fences of the latest invalidations, in fixed memory, and each slot's {@code fenceFloor}.
 *
 * <p>Invariant: within a history, {@link #getFence} never falls. A fence is forgotten, oldest
 * first, only by raising its slot's floor to it. Keys with equal hashes share a fence, which can
 * only make it higher.
 */
final class FenceTable {
  private static final int NEXT_INDEX_OFFSET = 2 * Long.BYTES;
  private static final int FENCE_BYTES = NEXT_INDEX_OFFSET + Integer.BYTES;
  private static final int CELLS_PER_FENCE = 2;
  private static final int EMPTY_CELL = -1;
  private static final int NO_INDEX = -1;
  private static final long NO_FENCE = 0;
  private static final int FENCES_PER_BLOCK = 64;

  // A circular queue of (key hash, position, index of the slot's next element). A superseded
  // element has position NO_FENCE, and stays in its slot's list until it is overwritten.
  private final ByteBuffer queue;
  // A linear-probing table of queue indexes.
  private final ByteBuffer cells;
  private final int capacity;
  private final int cellCount;
  private final long[] fenceFloors = new long[Key.SLOT_COUNT];
  private final int[] oldestIndexes = new int[Key.SLOT_COUNT];
  private final int[] newestIndexes = new int[Key.SLOT_COUNT];

  // For each block of the queue, the value of highestPosition when it was last written.
  private final long[] blockPositions;
  private final Counter forgottenCounter;
  private long highestPosition;
  private long raisedCount;
  private int nextQueueIndex;
  private int fenceCount;

  FenceTable(MemorySegment memory, int capacity, Metrics metrics) {
    this.capacity = capacity;
    blockPositions = new long[Math.ceilDiv(capacity, FENCES_PER_BLOCK)];
    cellCount = capacity * CELLS_PER_FENCE;
    queue =
        memory
            .asSlice(0, (long) capacity * FENCE_BYTES)
            .fill((byte) NO_FENCE)
            .asByteBuffer()
            .order(ByteOrder.nativeOrder());
    cells =
        memory
            .asSlice(queue.capacity())
            .fill((byte) EMPTY_CELL)
            .asByteBuffer()
            .order(ByteOrder.nativeOrder());
    Arrays.fill(oldestIndexes, NO_INDEX);
    forgottenCounter = metrics.getCounter("forgotten_fences_total");
  }

  static long computeMemoryBytes(int capacity) {
    return (long) capacity * (FENCE_BYTES + CELLS_PER_FENCE * Integer.BYTES);
  }

  int getFenceCount() {
    return fenceCount;
  }

  long getRaisedCount() {
    return raisedCount;
  }

  long getFence(long keyHash) {
    int queueIndex = getCell(findCell(keyHash));
    long fenceFloor = fenceFloors[Key.computeSlot(keyHash)];
    return queueIndex == EMPTY_CELL ? fenceFloor : Math.max(fenceFloor, getPosition(queueIndex));
  }

  long getFenceFloor(int slot) {
    return fenceFloors[slot];
  }

  /** Returns the recorded fences of {@code slot}, oldest first. */
  List<CacheMessage.Fence> listFences(int slot) {
    var fences = new ArrayList<CacheMessage.Fence>();
    for (int index = oldestIndexes[slot]; index != NO_INDEX; index = getNextIndex(index)) {
      if (getPosition(index) != NO_FENCE) {
        fences.add(new CacheMessage.Fence(getKeyHash(index), getPosition(index)));
      }
    }
    return fences;
  }

  /** Visits the recorded fences above {@code after}. Returns false if {@code visitor} does. */
  boolean visitFencesAfter(long after, FeedSource.FenceVisitor visitor) {
    int index = nextQueueIndex;
    for (int count = 0; count < capacity; count++) {
      index = (index == 0 ? capacity : index) - 1;
      if (blockPositions[index / FENCES_PER_BLOCK] <= after) {
        break;
      }
      long position = getPosition(index);
      if (position > Math.max(after, NO_FENCE)
          && !visitor.visitFence(getKeyHash(index), position, raisedCount - count)) {
        return false;
      }
    }
    return true;
  }

  void raiseFence(long keyHash, long position) {
    if (position <= getFence(keyHash)) {
      return;
    }
    raisedCount++;
    int queueIndex = nextQueueIndex;
    nextQueueIndex = (queueIndex + 1) % capacity;
    highestPosition = Math.max(highestPosition, position);
    blockPositions[queueIndex / FENCES_PER_BLOCK] = highestPosition;
    if (getPosition(queueIndex) != NO_FENCE) {
      forgetFence(queueIndex);
    }
    int cellIndex = findCell(keyHash);
    if (getCell(cellIndex) == EMPTY_CELL) {
      fenceCount++;
    } else {
      setFence(getCell(cellIndex), keyHash, NO_FENCE);
    }
    moveToSlotList(queueIndex, Key.computeSlot(keyHash));
    setFence(queueIndex, keyHash, position);
    setCell(cellIndex, queueIndex);
  }

  void raiseFenceFloor(int slot, long position) {
    fenceFloors[slot] = Math.max(fenceFloors[slot], position);
  }

  /** Lowers every fence to at most {@code position}, because the writes after it were lost. */
  void rewindTo(long position) {
    Arrays.setAll(fenceFloors, slot -> Math.min(fenceFloors[slot], position));
    Arrays.setAll(blockPositions, block -> Math.min(blockPositions[block], position));
    highestPosition = Math.min(highestPosition, position);
    for (int index = 0; index < capacity; index++) {
      setFence(index, getKeyHash(index), Math.min(getPosition(index), position));
    }
  }

  long findHighestFence() {
    return Arrays.stream(fenceFloors).reduce(highestPosition, Math::max);
  }

  /** Makes the element that is about to be overwritten the newest of {@code slot}. */
  private void moveToSlotList(int queueIndex, int slot) {
    int oldSlot = Key.computeSlot(getKeyHash(queueIndex));
    // The oldest element of the queue is also the oldest of its slot, unless it was never used.
    if (oldestIndexes[oldSlot] == queueIndex) {
      oldestIndexes[oldSlot] = getNextIndex(queueIndex);
    }
    if (oldestIndexes[slot] == NO_INDEX) {
      oldestIndexes[slot] = queueIndex;
    } else {
      setNextIndex(newestIndexes[slot], queueIndex);
    }
    newestIndexes[slot] = queueIndex;
    setNextIndex(queueIndex, NO_INDEX);
  }

  private void forgetFence(int queueIndex) {
    long keyHash = getKeyHash(queueIndex);
    raiseFenceFloor(Key.computeSlot(keyHash), getPosition(queueIndex));
    fenceCount--;
    forgottenCounter.increment();
    int cellIndex = findCell(keyHash);
    setCell(cellIndex, EMPTY_CELL);
    // Reinserts the rest of the probe run, which the empty cell would otherwise hide.
    for (int index = (cellIndex + 1) % cellCount;
        getCell(index) != EMPTY_CELL;
        index = (index + 1) % cellCount) {
      int movedQueueIndex = getCell(index);
      setCell(index, EMPTY_CELL);
      setCell(findCell(getKeyHash(movedQueueIndex)), movedQueueIndex);
    }
  }

  /** Returns the cell of {@code keyHash}, or the empty cell at which it would be inserted. */
  private int findCell(long keyHash) {
    int cellIndex = (int) ((Integer.toUnsignedLong((int) keyHash) * cellCount) >>> Integer.SIZE);
    while (getCell(cellIndex) != EMPTY_CELL && getKeyHash(getCell(cellIndex)) != keyHash) {
      cellIndex = (cellIndex + 1) % cellCount;
    }
    return cellIndex;
  }

  private int getCell(int cellIndex) {
    return cells.getInt(cellIndex * Integer.BYTES);
  }

  private void setCell(int cellIndex, int queueIndex) {
    cells.putInt(cellIndex * Integer.BYTES, queueIndex);
  }

  private long getKeyHash(int queueIndex) {
    return queue.getLong(queueIndex * FENCE_BYTES);
  }

  private long getPosition(int queueIndex) {
    return queue.getLong(queueIndex * FENCE_BYTES + Long.BYTES);
  }

  private int getNextIndex(int queueIndex) {
    return queue.getInt(queueIndex * FENCE_BYTES + NEXT_INDEX_OFFSET);
  }

  private void setNextIndex(int queueIndex, int nextIndex) {
    queue.putInt(queueIndex * FENCE_BYTES + NEXT_INDEX_OFFSET, nextIndex);
  }

  private void setFence(int queueIndex, long keyHash, long position) {
    queue.putLong(queueIndex * FENCE_BYTES, keyHash);
    queue.putLong(queueIndex * FENCE_BYTES + Long.BYTES, position);
  }
}
