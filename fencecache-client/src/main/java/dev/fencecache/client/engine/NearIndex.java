package dev.fencecache.client.engine;

import dev.fencecache.core.data.Key;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import org.jspecify.annotations.Nullable;

/**
 * A chained hash table of near entries. Only the event loop changes it. Any thread may search it,
 * which takes no lock and writes nothing; journal/near-cache.md compares it with Caffeine.
 *
 * <p>It has no mutable field, whose writes would remove it from the readers' CPU caches.
 */
final class NearIndex {
  private static final VarHandle BUCKET = MethodHandles.arrayElementVarHandle(NearEntry[].class);

  private final @Nullable NearEntry[] buckets;

  /** {@code bucketCount} must be a power of two. */
  NearIndex(int bucketCount) {
    buckets = new NearEntry[bucketCount];
  }

  int getBucketCount() {
    return buckets.length;
  }

  @Nullable NearEntry getFirstInBucket(int keyHashCode) {
    return (NearEntry) BUCKET.getVolatile(buckets, getBucketIndex(keyHashCode));
  }

  /** Loads the key's entry with its arrays into the processor's cache; the result is arbitrary. */
  int prefetchEntry(Key key) {
    NearEntry entry = getFirstInBucket(key.hashCode());
    while (entry != null && entry.keyHashCode != key.hashCode()) {
      entry = entry.nextInBucket;
    }
    return entry == null ? 0 : entry.loadArrayHeaders() + entry.loadValueStart();
  }

  @Nullable NearEntry findEntry(Key key) {
    NearEntry entry = getFirstInBucket(key.hashCode());
    while (entry != null && !entry.hasKey(key)) {
      entry = entry.nextInBucket;
    }
    return entry;
  }

  /** Appends {@code entry} to its bucket, so that the long-lived, popular entries come first. */
  void linkEntry(NearEntry entry) {
    replaceLink(entry.keyHashCode, null, entry);
  }

  void replaceEntry(NearEntry previous, NearEntry entry) {
    entry.nextInBucket = previous.nextInBucket;
    replaceLink(entry.keyHashCode, previous, entry);
  }

  void unlinkEntry(NearEntry entry) {
    replaceLink(entry.keyHashCode, entry, entry.nextInBucket);
  }

  private void replaceLink(
      int keyHashCode, @Nullable NearEntry oldTarget, @Nullable NearEntry newTarget) {
    NearEntry predecessor = null;
    for (NearEntry entry = getFirstInBucket(keyHashCode);
        entry != null && !entry.equals(oldTarget);
        entry = entry.nextInBucket) {
      predecessor = entry;
    }
    if (predecessor == null) {
      BUCKET.setVolatile(buckets, getBucketIndex(keyHashCode), newTarget);
    } else {
      predecessor.nextInBucket = newTarget;
    }
  }

  private int getBucketIndex(int keyHashCode) {
    return keyHashCode & (buckets.length - 1);
  }
}
