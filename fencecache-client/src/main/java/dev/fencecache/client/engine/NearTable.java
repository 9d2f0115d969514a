package dev.fencecache.client.engine;

import dev.fencecache.core.data.Key;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * The near cache's entries, bounded in bytes: a chained hash table with CLOCK eviction. Once it is
 * full, a key is admitted only on its second recent miss, so a scan evicts nothing.
 *
 * <p>Only the event loop changes the table. Any thread may call {@link #findEntry}, which takes no
 * lock and writes nothing; journal/near-cache.md compares it with Caffeine.
 */
final class NearTable {
  private static final int BYTES_PER_BUCKET = 256;
  private static final int BUCKETS_PER_RECENT_MISS = 4;
  private static final int MIN_ENTRY_COUNT = 8;

  private final AtomicReferenceArray<@Nullable NearEntry> buckets;
  private final int[] recentMisses;
  private final List<NearEntry> evictionList = new ArrayList<>();
  private final long maxBytes;
  private long usedBytes;
  private int clockIndex;

  NearTable(long maxBytes) {
    int bucketCount =
        Integer.highestOneBit((int) Math.max(BUCKETS_PER_RECENT_MISS, maxBytes / BYTES_PER_BUCKET));
    this.maxBytes = maxBytes;
    buckets = new AtomicReferenceArray<>(bucketCount);
    recentMisses = new int[bucketCount / BUCKETS_PER_RECENT_MISS];
    usedBytes = (long) Integer.BYTES * (bucketCount + recentMisses.length);
  }

  long getUsedBytes() {
    return usedBytes;
  }

  int getEntryCount() {
    return evictionList.size();
  }

  @Nullable NearEntry getFirstInBucket(Key key) {
    return buckets.get(getBucketIndex(key.getHash()));
  }

  @Nullable NearEntry findEntry(Key key) {
    NearEntry entry = getFirstInBucket(key);
    while (entry != null && !entry.hasKey(key)) {
      entry = entry.nextInBucket;
    }
    return entry;
  }

  /** Records a miss, and returns whether an entry of {@code byteCount} should be added for it. */
  boolean tryAdmit(Key key, int byteCount) {
    if (byteCount > maxBytes / MIN_ENTRY_COUNT) {
      return false;
    }
    if (usedBytes + byteCount <= maxBytes) {
      return true;
    }
    int index = (int) key.getHash() & (recentMisses.length - 1);
    int fingerprint = (int) (key.getHash() >>> Integer.SIZE);
    boolean missedRecently = recentMisses[index] == fingerprint;
    recentMisses[index] = missedRecently ? 0 : fingerprint;
    return missedRecently;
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
      if (candidate.useCount-- <= 0) {
        removeEntry(candidate);
      }
    }
  }

  private void linkEntry(NearEntry entry) {
    int index = getBucketIndex(entry.keyHash);
    entry.nextInBucket = buckets.get(index);
    buckets.set(index, entry);
    usedBytes += entry.getByteCount();
  }

  private void unlinkEntry(NearEntry entry) {
    // A reader can still hold the entry, which no invalidation will find from now on.
    entry.detach();
    usedBytes -= entry.getByteCount();
    int index = getBucketIndex(entry.keyHash);
    if (buckets.compareAndSet(index, entry, entry.nextInBucket)) {
      return;
    }
    for (NearEntry other = buckets.get(index); other != null; other = other.nextInBucket) {
      if (entry.equals(other.nextInBucket)) {
        other.nextInBucket = entry.nextInBucket;
        return;
      }
    }
  }

  private int getBucketIndex(long keyHash) {
    return (int) keyHash & (buckets.length() - 1);
  }
}
