package dev.fencecache.client.engine.near;

/**
 * Decides whether a key replaces a near entry of about the same priority. That pays while
 * popularity changes, and otherwise only costs an eviction and a tenured value. So a sample of such
 * keys is always rejected and another always admitted, and the rest are admitted while the rejected
 * keys are read again more often than the victims. Confined to the event loop.
 */
final class AdmissionSampler {
  /** Why a key without an entry is observed. */
  enum Sample {
    NONE,
    REJECTED,
    EVICTED
  }

  private static final int SAMPLE_INTERVAL = 16;
  private static final float DECAY_FACTOR = 1 - 1f / 256;
  private static final float MIN_GAIN_FACTOR = 1.5f;

  // The hash codes of rejected keys, and the complements of evicted ones. There are few cells, so
  // that only a key that is read often is read again while it is observed.
  private final int[] cells;
  private int candidateIndex;

  // The decayed reads per byte of each sample's keys.
  private float rejectedScore;
  private float evictedScore;

  /** {@code cellCount} must be a power of two. */
  AdmissionSampler(int cellCount) {
    cells = new int[cellCount];
  }

  long getByteCount() {
    return (long) Integer.BYTES * cells.length;
  }

  /** Returns the sample that the next candidate, or its victim, joins. */
  Sample takeSample() {
    candidateIndex = (candidateIndex + 1) % SAMPLE_INTERVAL;
    return switch (candidateIndex) {
      case 0 -> Sample.REJECTED;
      case 1 -> Sample.EVICTED;
      default -> Sample.NONE;
    };
  }

  boolean isAdmitted(Sample sample) {
    return sample == Sample.NONE
        ? rejectedScore >= MIN_GAIN_FACTOR * evictedScore
        : sample == Sample.EVICTED;
  }

  /** Observes a key that has no entry, until another takes its cell. */
  void addKey(int keyHashCode, Sample sample) {
    if (sample != Sample.NONE) {
      cells[keyHashCode & (cells.length - 1)] =
          sample == Sample.REJECTED ? keyHashCode : ~keyHashCode;
    }
  }

  void recordMiss(int keyHashCode, int byteCount) {
    int index = keyHashCode & (cells.length - 1);
    boolean rejected = cells[index] == keyHashCode;
    if (rejected || cells[index] == ~keyHashCode) {
      cells[index] = 0;
      rejectedScore = rejectedScore * DECAY_FACTOR + (rejected ? 1f / byteCount : 0);
      evictedScore = evictedScore * DECAY_FACTOR + (rejected ? 0 : 1f / byteCount);
    }
  }
}
