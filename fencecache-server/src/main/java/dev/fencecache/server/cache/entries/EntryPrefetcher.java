package dev.fencecache.server.cache.entries;

import dev.fencecache.core.data.Key;
import java.nio.ByteBuffer;

/**
 * Loads the entries of several keys into the CPU's cache. One read is a chain of dependent cache
 * misses: cell, header, value. Taking each step for all keys before the next lets them overlap. The
 * loads of a step have a loop of their own, because the CPU overlaps only those within a few
 * hundred instructions. It changes nothing in the store. Not thread-safe.
 */
public final class EntryPrefetcher {
  private static final int MAX_KEY_COUNT = 32;
  private static final int CACHE_LINE_BYTES = 64;

  /** Beyond this length the hardware prefetcher keeps up with the copy. */
  private static final int MAX_PREFETCH_BYTES = 1536;

  private final Records records;
  private final EntryIndex index;
  private final long[] keyHashes = new long[MAX_KEY_COUNT];
  private final long[] addresses = new long[MAX_KEY_COUNT];
  private final int[] firstOffsets = new int[MAX_KEY_COUNT];
  private final int[] lastOffsets = new int[MAX_KEY_COUNT];
  private final int[] lineOffsets = new int[MAX_KEY_COUNT * MAX_PREFETCH_BYTES / CACHE_LINE_BYTES];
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
    for (int keyIndex = 0; keyIndex < keyCount; keyIndex++) {
      long hash = keyHashes[keyIndex];
      addresses[keyIndex] =
          index.computeHomeAddress(Key.computeSlot(hash), EntryIndex.computeTag(hash));
    }
    loadAddresses(keyCount);
    int entryCount = 0;
    for (int keyIndex = 0; keyIndex < keyCount; keyIndex++) {
      long hash = keyHashes[keyIndex];
      int slot = Key.computeSlot(hash);
      int cellIndex = index.findCell(slot, EntryIndex.computeTag(hash), EntryIndex.NO_CELL);
      if (cellIndex != EntryIndex.NO_CELL) {
        addresses[entryCount++] = index.getAddress(slot, cellIndex);
      }
    }
    loadAddresses(entryCount);
    while (entryCount > 0) {
      entryCount = loadValues(entryCount);
    }
    keyCount = 0;
  }

  private void loadAddresses(int addressCount) {
    StoreMemory memory = records.memory();
    int sum = 0;
    for (int addressIndex = 0; addressIndex < addressCount; addressIndex++) {
      sum += memory.getByte(addresses[addressIndex]);
    }
    checksum += sum;
  }

  /**
   * Loads the entries in the first one's window, removes their addresses, and returns the rest's
   * count.
   */
  private int loadValues(int entryCount) {
    long firstAddress = addresses[0];
    int selectedCount = 0;
    int maxBytes = 0;
    for (int entryIndex = 0; entryIndex < entryCount; entryIndex++) {
      long address = addresses[entryIndex];
      if (records.memory().isInSameWindow(address, firstAddress)) {
        int byteCount = Math.min(records.getSize(address), MAX_PREFETCH_BYTES);
        maxBytes = Math.max(maxBytes, byteCount);
        firstOffsets[selectedCount] = records.memory().getOffset(address);
        lastOffsets[selectedCount] = firstOffsets[selectedCount] + byteCount - 1;
        selectedCount++;
      } else {
        addresses[entryIndex - selectedCount] = address;
      }
    }
    int lineCount = 0;
    for (int distance = CACHE_LINE_BYTES;
        distance < maxBytes + CACHE_LINE_BYTES;
        distance += CACHE_LINE_BYTES) {
      for (int entryIndex = 0; entryIndex < selectedCount; entryIndex++) {
        lineOffsets[lineCount++] =
            Math.min(firstOffsets[entryIndex] + distance, lastOffsets[entryIndex]);
      }
    }
    ByteBuffer window = records.memory().getWindow(firstAddress);
    int sum = 0;
    for (int lineIndex = 0; lineIndex < lineCount; lineIndex++) {
      sum += window.get(lineOffsets[lineIndex]);
    }
    checksum += sum;
    return entryCount - selectedCount;
  }
}
