package dev.fencecache.server.cache.entries;

import java.util.Arrays;

/**
 * A circular queue of exact-size records in one range of the store's memory. Records are appended
 * at the head and removed at the tail, so free space never fragments. A record can also take the
 * place of a dead one of its size, which saves the compaction that appending it would cause.
 */
final class RecordRing {
  private static final int SIZE_CLASS_COUNT = 4096;
  private static final long NO_RECORD = -1;

  // For each size modulo its length, the dead record of that size that was freed last.
  private final long[] deadAddresses = new long[SIZE_CLASS_COUNT];
  private final Records records;
  private final long startAddress;
  private final long endAddress;

  // The records occupy [tail, head), or when wrapped [tail, wrapAddress) and [startAddress, head).
  private long head;
  private long tail;
  private long wrapAddress;
  private boolean wrapped;
  private long liveBytes;

  RecordRing(Records records, long startAddress, long endAddress) {
    this.records = records;
    this.startAddress = startAddress;
    this.endAddress = endAddress;
    head = startAddress;
    tail = startAddress;
    Arrays.fill(deadAddresses, NO_RECORD);
  }

  long getCapacityBytes() {
    return endAddress - startAddress;
  }

  /** Returns the size of the records that are not dead. */
  long getLiveBytes() {
    return liveBytes;
  }

  /** Returns the size of the largest record that can be appended now. */
  long getAppendableBytes() {
    return wrapped ? tail - head : Math.max(endAddress - head, tail - startAddress);
  }

  boolean isEmpty() {
    return !wrapped && head == tail;
  }

  boolean containsAddress(long address) {
    return address >= startAddress && address < endAddress;
  }

  /** Returns the address for a record of at most {@link #getAppendableBytes} bytes. */
  long appendRecord(int size) {
    if (!wrapped && endAddress - head < size) {
      wrapped = true;
      wrapAddress = head;
      head = startAddress;
    }
    long address = head;
    head += size;
    liveBytes += size;
    return address;
  }

  /**
   * Returns the address of a dead record of exactly {@code size} bytes for reuse, or a negative
   * number.
   */
  long reuseRecord(int size) {
    long address = deadAddresses[size % SIZE_CLASS_COUNT];
    if (address == NO_RECORD || records.getSize(address) != size) {
      return NO_RECORD;
    }
    deadAddresses[size % SIZE_CLASS_COUNT] = NO_RECORD;
    liveBytes += size;
    return address;
  }

  /** Marks a record dead. Its memory is reused once the tail has passed it. */
  void freeRecord(long address) {
    records.setKind(address, Records.DEAD);
    int size = records.getSize(address);
    liveBytes -= size;
    deadAddresses[size % SIZE_CLASS_COUNT] = address;
  }

  long getTailAddress() {
    return tail;
  }

  /** Removes the oldest record, whose bytes stay readable until the next one is written. */
  void removeTail() {
    int size = records.getSize(tail);
    if (records.getKind(tail) != Records.DEAD) {
      liveBytes -= size;
    } else if (deadAddresses[size % SIZE_CLASS_COUNT] == tail) {
      deadAddresses[size % SIZE_CLASS_COUNT] = NO_RECORD;
    }
    tail += size;
    if (wrapped && tail == wrapAddress) {
      wrapped = false;
      tail = startAddress;
    } else if (isEmpty()) {
      head = startAddress;
      tail = startAddress;
    }
  }
}
