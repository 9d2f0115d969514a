package dev.fencecache.client.engine.read;

import dev.fencecache.core.data.Key;
import org.jspecify.annotations.Nullable;

/**
 * Remembers which keys had large values, so that their reads go straight to the connection for
 * large values. A forgotten key costs one more round trip. Confined to the event loop.
 */
public final class LargeKeys {
  private static final int CAPACITY = 32_768;

  // Indexed by key hash. Null until the first large value.
  private int @Nullable [] fingerprints;

  boolean containsKey(Key key) {
    return fingerprints != null && fingerprints[getIndex(key)] == getFingerprint(key);
  }

  public void addKey(Key key) {
    if (fingerprints == null) {
      fingerprints = new int[CAPACITY];
    }
    fingerprints[getIndex(key)] = getFingerprint(key);
  }

  void removeKey(Key key) {
    if (fingerprints != null) {
      fingerprints[getIndex(key)] = 0;
    }
  }

  private static int getIndex(Key key) {
    return (int) key.getHash() & (CAPACITY - 1);
  }

  private static int getFingerprint(Key key) {
    return (int) (key.getHash() >>> Integer.SIZE) | 1;
  }
}
