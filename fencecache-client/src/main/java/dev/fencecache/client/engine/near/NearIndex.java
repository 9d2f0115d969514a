package dev.fencecache.client.engine.near;

import dev.fencecache.core.data.Key;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import org.jspecify.annotations.Nullable;

/**
 * A chained hash table of near entries. Only the event loop changes it. Any thread may search it,
 * which takes no lock and writes nothing; journal/near-cache.md compares it with Caffeine.
 *
 * <p>A search mostly waits for memory. So a bucket also has a tag that rules out most absent keys,
 * and the arrays of its first entry, which can then be loaded in parallel with that entry. A search
 * that overlaps a change can miss an entry, but never finds a wrong one.
 *
 * <p>It has no mutable field, whose writes would remove it from the readers' CPU caches.
 */
final class NearIndex {
  private static final VarHandle REFERENCE = MethodHandles.arrayElementVarHandle(Object[].class);

  // The references of a bucket.
  private static final int FIRST_KEY = 1;
  private static final int FIRST_VALUE = 2;
  private static final int REFERENCES_PER_BUCKET = 3;

  // A tag is the fingerprint of the first entry, and this bit if there are further entries.
  private static final int CHAINED = 1;

  private final @Nullable Object[] references;
  private final byte[] tags;

  /** {@code bucketCount} must be a power of two. */
  NearIndex(int bucketCount) {
    references = new Object[bucketCount * REFERENCES_PER_BUCKET];
    tags = new byte[bucketCount];
  }

  long getByteCount() {
    return (long) Integer.BYTES * references.length + tags.length;
  }

  @Nullable NearEntry getFirstInBucket(int keyHashCode) {
    return (NearEntry) REFERENCE.getAcquire(references, getOffset(keyHashCode));
  }

  /** Like {@link #getFirstInBucket}, but usually null if no entry has {@code keyHashCode}. */
  @Nullable NearEntry findFirstCandidate(int keyHashCode) {
    Object first = REFERENCE.getAcquire(references, getOffset(keyHashCode));
    int tag = tags[getBucketIndex(keyHashCode)];
    return (tag & CHAINED) != 0 || tag == computeFingerprint(keyHashCode)
        ? (NearEntry) first
        : null;
  }

  /** Loads the bucket and its tag into the processor's cache; the result is arbitrary. */
  int loadBucket(int keyHashCode) {
    return tags[getBucketIndex(keyHashCode)]
        + (references[getOffset(keyHashCode) + FIRST_KEY] == null ? 0 : 1);
  }

  /** The same for the bucket's first entry and the headers of its arrays. */
  int loadFirstEntry(int keyHashCode) {
    int offset = getOffset(keyHashCode);
    return (references[offset] instanceof NearEntry entry ? entry.loadFields() : 0)
        + (references[offset + FIRST_KEY] instanceof byte[] keyBytes ? keyBytes.length : 0)
        + (references[offset + FIRST_VALUE] instanceof byte[] value ? value.length : 0);
  }

  /** Loads the key's entry with its arrays into the processor's cache; the result is arbitrary. */
  int prefetchEntry(Key key) {
    int offset = getOffset(key.hashCode());
    Object keyBytes = references[offset + FIRST_KEY];
    Object value = references[offset + FIRST_VALUE];
    NearEntry entry = findFirstCandidate(key.hashCode());
    if ((tags[getBucketIndex(key.hashCode())] & ~CHAINED) != computeFingerprint(key.hashCode())) {
      while (entry != null && entry.keyHashCode != key.hashCode()) {
        entry = entry.nextInBucket;
      }
      return entry == null
          ? 0
          : entry.loadArrayHeaders() + entry.loadStream() + entry.loadValueStart();
    }
    return (entry == null ? 0 : entry.loadFields() + entry.loadStream())
        + (keyBytes == null ? 0 : ((byte[]) keyBytes).length)
        + NearEntry.loadStart((byte[]) value);
  }

  @Nullable NearEntry findEntry(Key key) {
    NearEntry entry = findFirstCandidate(key.hashCode());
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
      REFERENCE.setRelease(references, getOffset(keyHashCode), newTarget);
    } else {
      predecessor.nextInBucket = newTarget;
    }
    updateHints(keyHashCode);
  }

  private void updateHints(int keyHashCode) {
    NearEntry first = getFirstInBucket(keyHashCode);
    references[getOffset(keyHashCode) + FIRST_KEY] = first == null ? null : first.keyBytes;
    references[getOffset(keyHashCode) + FIRST_VALUE] = first == null ? null : first.value;
    tags[getBucketIndex(keyHashCode)] =
        (byte)
            (first == null
                ? 0
                : computeFingerprint(first.keyHashCode)
                    | (first.nextInBucket == null ? 0 : CHAINED));
  }

  private static int computeFingerprint(int keyHashCode) {
    return (keyHashCode >> (Integer.SIZE - Byte.SIZE)) & ~CHAINED;
  }

  private int getOffset(int keyHashCode) {
    return getBucketIndex(keyHashCode) * REFERENCES_PER_BUCKET;
  }

  private int getBucketIndex(int keyHashCode) {
    return keyHashCode & (tags.length - 1);
  }
}
