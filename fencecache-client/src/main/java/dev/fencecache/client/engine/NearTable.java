package dev.fencecache.client.engine;

import dev.fencecache.core.data.Key;
import java.util.ArrayList;
import java.util.List;

/**
 * The near cache's entries, bounded in bytes by CLOCK eviction. A key's first recent miss makes a
 * speculative entry, which may take only free space or that of another. So a scan evicts nothing
 * that was read twice, and a new cache does not stay full of keys read once. Confined to the event
 * loop, except {@link #index}.
 */
final class NearTable {
  private static final int BYTES_PER_BUCKET = 256;
  private static final int BUCKETS_PER_RECENT_MISS = 4;
  private static final int MIN_ENTRY_COUNT = 8;

  final NearIndex index;

  private final int[] recentMisses;
  private final List<NearEntry> evictionList = new ArrayList<>();
  private final long maxBytes;
  private long usedBytes;
  private int clockIndex;
  // The search for speculative entries stops after one pass without success.
  private int searchIndex;
  private int remainingSearchCount;

  NearTable(long maxBytes) {
    int bucketCount =
        Integer.highestOneBit((int) Math.max(BUCKETS_PER_RECENT_MISS, maxBytes / BYTES_PER_BUCKET));
    this.maxBytes = maxBytes;
    index = new NearIndex(bucketCount);
    recentMisses = new int[bucketCount / BUCKETS_PER_RECENT_MISS];
    usedBytes = (long) Integer.BYTES * (bucketCount + recentMisses.length);
  }

  long getUsedBytes() {
    return usedBytes;
  }

  int getEntryCount() {
    return evictionList.size();
  }

  boolean isTooLarge(int byteCount) {
    return byteCount > maxBytes / MIN_ENTRY_COUNT;
  }

  /** Records a miss, and returns whether the key had another one recently. */
  boolean recordMiss(Key key) {
    int fingerprint = (int) (key.getHash() >>> Integer.SIZE);
    boolean missedRecently = recentMisses[getMissIndex(key)] == fingerprint;
    recentMisses[getMissIndex(key)] = missedRecently ? 0 : fingerprint;
    return missedRecently;
  }

  /** Returns whether {@code byteCount} fits, after evicting at most one speculative entry. */
  boolean tryFitSpeculativeEntry(int byteCount) {
    if (usedBytes + byteCount > maxBytes && remainingSearchCount > 0 && !evictionList.isEmpty()) {
      remainingSearchCount--;
      searchIndex = searchIndex + 1 < evictionList.size() ? searchIndex + 1 : 0;
      NearEntry candidate = evictionList.get(searchIndex);
      if (candidate.useCount == NearEntry.SPECULATIVE) {
        removeEntry(candidate);
      }
    }
    boolean fits = usedBytes + byteCount <= maxBytes;
    if (fits) {
      remainingSearchCount = evictionList.size();
    }
    return fits;
  }

  /** Adds an entry for a key that has none. */
  void addEntry(NearEntry entry) {
    entry.evictionIndex = evictionList.size();
    evictionList.add(entry);
    linkEntry(entry);
    evictExcessEntries();
  }

  void replaceEntry(NearEntry previous, NearEntry entry) {
    entry.useCount = previous.useCount;
    entry.evictionIndex = previous.evictionIndex;
    evictionList.set(entry.evictionIndex, entry);
    linkEntry(entry);
    unlinkEntry(previous);
    evictExcessEntries();
  }

  void removeEntry(NearEntry entry) {
    NearEntry last = evictionList.get(evictionList.size() - 1);
    last.evictionIndex = entry.evictionIndex;
    evictionList.set(last.evictionIndex, last);
    evictionList.remove(evictionList.size() - 1);
    unlinkEntry(entry);
  }

  void clear() {
    evictionList.forEach(this::unlinkEntry);
    evictionList.clear();
  }

  private void evictExcessEntries() {
    while (usedBytes > maxBytes && !evictionList.isEmpty()) {
      clockIndex = clockIndex + 1 < evictionList.size() ? clockIndex + 1 : 0;
      NearEntry candidate = evictionList.get(clockIndex);
      if (!candidate.trySpendUse()) {
        removeEntry(candidate);
      }
    }
  }

  private void linkEntry(NearEntry entry) {
    index.linkEntry(entry);
    usedBytes += entry.getByteCount();
  }

  private void unlinkEntry(NearEntry entry) {
    // A reader can still hold the entry, which no invalidation will find from now on.
    entry.detach();
    usedBytes -= entry.getByteCount();
    index.unlinkEntry(entry);
  }

  private int getMissIndex(Key key) {
    return (int) key.getHash() & (recentMisses.length - 1);
  }
}
