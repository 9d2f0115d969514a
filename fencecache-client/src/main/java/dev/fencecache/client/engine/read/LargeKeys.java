package dev.fencecache.client.engine.read;

import dev.fencecache.core.data.Key;
import org.jspecify.annotations.Nullable;

/**
 * Remembers which keys had large values. A key can be forgotten at any time. Confined to the event
 * loop, except that any thread may search it.
 */
public final class LargeKeys {
  private final int capacity;

  // Indexed by key hash. Null until the first large value.
  private int @Nullable [] fingerprints;

  /** {@code capacity} must be a power of two. */
  LargeKeys(int capacity) {
    this.capacity = capacity;
  }

  boolean containsKey(Key key) {
    int[] table = fingerprints;
    return table != null && table[getIndex(key)] == getFingerprint(key);
  }

  public void addKey(Key key) {
    if (fingerprints == null) {
      fingerprints = new int[capacity];
    }
    fingerprints[getIndex(key)] = getFingerprint(key);
  }

  void removeKey(Key key) {
    if (fingerprints != null) {
      fingerprints[getIndex(key)] = 0;
    }
  }

  private int getIndex(Key key) {
    return (int) key.getHash() & (capacity - 1);
  }

  private static int getFingerprint(Key key) {
    return (int) (key.getHash() >>> Integer.SIZE) | 1;
  }
}
