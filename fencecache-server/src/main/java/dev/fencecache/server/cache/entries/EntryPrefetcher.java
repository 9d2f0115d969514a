package dev.fencecache.server.cache.entries;

import dev.fencecache.core.data.Key;

/**
 * Loads the entries of several keys into the CPU's cache. One read is a chain of dependent cache
 * misses: cell, header, value. Taking each step for all keys before the next lets them overlap. It
 * changes nothing in the store. Not thread-safe.
 */
public final class EntryPrefetcher {
  private static final int MAX_KEY_COUNT = 32;

  /** Beyond this length the hardware prefetcher keeps up with the copy. */
  private static final int MAX_PREFETCH_BYTES = 1536;

  private final Records records;
  private final EntryIndex index;
  private final long[] keyHashes = new long[MAX_KEY_COUNT];
  private final long[] addresses = new long[MAX_KEY_COUNT];
  private int keyCount;

  /** Keeps the compiler from removing the loads. */
  long checksum;

  EntryPrefetcher(Records records, EntryIndex index) {
    this.records = records;
    this.index = index;
  }

  /** Adds a key for the next {@link #loadEntries}, unless the batch is full. */
  public void addKey(Key key) {
    if (keyCount < MAX_KEY_COUNT) {
      keyHashes[keyCount++] = key.getHash();
    }
  }

  public void loadEntries() {
    long sum = 0;
    for (int keyIndex = 0; keyIndex < keyCount; keyIndex++) {
      long hash = keyHashes[keyIndex];
      sum += index.readHomeCell(Key.computeSlot(hash), EntryIndex.computeTag(hash));
    }
    int entryCount = 0;
    for (int keyIndex = 0; keyIndex < keyCount; keyIndex++) {
      long hash = keyHashes[keyIndex];
      int slot = Key.computeSlot(hash);
      int cellIndex = index.findCell(slot, EntryIndex.computeTag(hash), EntryIndex.NO_CELL);
      if (cellIndex != EntryIndex.NO_CELL) {
        long address = index.getAddress(slot, cellIndex);
        addresses[entryCount++] = address;
        sum += records.getSize(address);
      }
    }
    for (int entryIndex = 0; entryIndex < entryCount; entryIndex++) {
      long address = addresses[entryIndex];
      int byteCount = Math.min(records.getSize(address), MAX_PREFETCH_BYTES);
      sum += records.memory().loadCacheLines(address, byteCount);
    }
    checksum = sum;
    keyCount = 0;
  }
}
