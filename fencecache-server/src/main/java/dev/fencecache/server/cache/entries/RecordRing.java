package dev.fencecache.server.cache.entries;

/**
 * A circular queue of exact-size records in one range of the store's memory. Records are appended
 * at the head and removed at the tail, so free space never fragments.
 */
final class RecordRing {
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

  /** Marks a record dead. Its memory is reused once the tail has passed it. */
  void freeRecord(long address) {
    records.setKind(address, Records.DEAD);
    liveBytes -= records.getSize(address);
  }

  long getTailAddress() {
    return tail;
  }

  /** Removes the oldest record, whose bytes stay readable until the next one is written. */
  void removeTail() {
    int size = records.getSize(tail);
    if (records.getKind(tail) != Records.DEAD) {
      liveBytes -= size;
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
