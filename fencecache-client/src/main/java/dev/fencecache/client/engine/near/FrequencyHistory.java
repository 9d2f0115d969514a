package dev.fencecache.client.engine.near;

/**
 * The approximate read frequencies of keys that have no near entry. Each key has one cell, which a
 * later key can overwrite. Confined to the event loop.
 */
final class FrequencyHistory {
  private static final int LEVEL_MASK = 0xF;
  private static final float FREQUENCY_PER_LEVEL = 0.25f;

  // The high bits are those of the key's hash code, and the low bits its level; 0 is a free cell.
  private final char[] cells;

  /** {@code cellCount} must be a power of two. */
  FrequencyHistory(int cellCount) {
    cells = new char[cellCount];
  }

  long getByteCount() {
    return (long) cells.length * Character.BYTES;
  }

  void putFrequency(int keyHashCode, float frequency) {
    int level = Math.max(1, Math.min(LEVEL_MASK, (int) (frequency / FREQUENCY_PER_LEVEL)));
    cells[keyHashCode & (cells.length - 1)] = (char) (computeFingerprint(keyHashCode) | level);
  }

  /** Removes and returns the key's frequency, or returns 0 if none is recorded. */
  float takeFrequency(int keyHashCode) {
    int index = keyHashCode & (cells.length - 1);
    int cell = cells[index];
    if ((cell & ~LEVEL_MASK) != computeFingerprint(keyHashCode)) {
      return 0;
    }
    cells[index] = 0;
    return (cell & LEVEL_MASK) * FREQUENCY_PER_LEVEL;
  }

  private static int computeFingerprint(int keyHashCode) {
    return (keyHashCode >>> Character.SIZE) & ~LEVEL_MASK;
  }
}
