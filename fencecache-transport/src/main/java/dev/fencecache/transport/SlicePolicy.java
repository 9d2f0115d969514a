package dev.fencecache.transport;

import java.time.Duration;

/**
 * Decides whether an event loop writes a large value in slices, between which it serves its other
 * connections. Slicing needs a copy and more system calls, so it applies only while there are small
 * reads to protect (journal/large-values.md). Confined to the event loop.
 */
final class SlicePolicy {
  static final int SLICE_BYTES = 64 * 1024;

  private static final long SMALL_HIT_WINDOW_NANOS = Duration.ofSeconds(1).toNanos();

  private boolean hasNewSmallHit;
  private long windowEndNanos;
  private boolean disabled;

  SlicePolicy(long nowNanos) {
    windowEndNanos = nowNanos;
  }

  /** For a paced loop, where each slice would wait for the next poll. */
  void disableSlicing() {
    disabled = true;
  }

  void recordSmallHit() {
    hasNewSmallHit = true;
  }

  boolean shouldSlice(int valueBytes, long nowNanos) {
    if (hasNewSmallHit) {
      hasNewSmallHit = false;
      windowEndNanos = nowNanos + SMALL_HIT_WINDOW_NANOS;
    }
    return !disabled && valueBytes > 2 * SLICE_BYTES && nowNanos - windowEndNanos < 0;
  }
}
