package dev.fencecache.client.engine.near;

import java.util.Arrays;

/**
 * The near cache's fences, in a fixed array indexed by key hash. A cell has the fence of the key
 * that was written last, and one that all its other keys share. Confined to the event loop.
 *
 * <p>Invariant: {@link #getFence} never falls until {@link #clear}.
 */
final class NearFences {
  private static final int LAST_KEY_HASH = 0;
  private static final int LAST_KEY_FENCE = 1;
  private static final int SHARED_FENCE = 2;
  private static final int FIELD_COUNT = 3;

  private final long[] fields;
  private final int cellMask;

  /** {@code cellCount} must be a power of two. */
  NearFences(int cellCount) {
    fields = new long[cellCount * FIELD_COUNT];
    cellMask = cellCount - 1;
  }

  long getByteCount() {
    return (long) fields.length * Long.BYTES;
  }

  long getFence(long keyHash) {
    int offset = getOffset(keyHash);
    return fields[
        offset + (fields[offset + LAST_KEY_HASH] == keyHash ? LAST_KEY_FENCE : SHARED_FENCE)];
  }

  /** Loads the key's cell into the processor's cache; the result is arbitrary. */
  long loadCell(long keyHash) {
    return fields[getOffset(keyHash)];
  }

  void raiseFence(long keyHash, long position) {
    int offset = getOffset(keyHash);
    if (position <= getFence(keyHash)) {
      return;
    }
    if (fields[offset + LAST_KEY_HASH] != keyHash) {
      fields[offset + SHARED_FENCE] =
          Math.max(fields[offset + SHARED_FENCE], fields[offset + LAST_KEY_FENCE]);
      fields[offset + LAST_KEY_HASH] = keyHash;
    }
    fields[offset + LAST_KEY_FENCE] = position;
  }

  void clear() {
    Arrays.fill(fields, 0);
  }

  private int getOffset(long keyHash) {
    return ((int) keyHash & cellMask) * FIELD_COUNT;
  }
}
