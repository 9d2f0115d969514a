package dev.fencecache.client.engine;

import java.time.Duration;

/**
 * Decides how much longer near entries are reused while the invalidation stream lags. A lag sends
 * twice as many reads to the cache nodes, which keeps writes promptly visible. If that makes the
 * nodes late, visibility gives way; the freshness rule does not. Confined to the event loop.
 */
final class OverloadReuse {
  private static final long STEP_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long MAX_EXTENSION_NANOS = Duration.ofSeconds(3).toNanos();
  private static final int SLOW_DECREASES_PER_STEP = 8;

  // An interval between two updates is late if this many reads are late and over 1% are.
  private static final int MIN_LATE_COUNT = 50;
  private static final int READS_PER_LATE_READ = 100;

  private final long lateNanos;
  private long readCount;
  private long lateCount;
  private long extensionNanos;
  private boolean previouslyLate;

  OverloadReuse(Duration minHedgeDelay) {
    lateNanos = 2 * minHedgeDelay.toNanos();
  }

  void recordRemoteRead(long latencyNanos) {
    readCount++;
    lateCount += latencyNanos > lateNanos ? 1 : 0;
  }

  /** Returns the extension for the time until the next update, in nanoseconds. */
  long updateExtension(boolean streamLagging) {
    boolean late = lateCount >= Math.max(MIN_LATE_COUNT, readCount / READS_PER_LATE_READ);
    // One late interval can be a single pause.
    boolean overloaded = late && previouslyLate;
    previouslyLate = late;
    readCount = 0;
    lateCount = 0;
    long changeNanos =
        !streamLagging
            ? -STEP_NANOS
            : overloaded ? STEP_NANOS : -STEP_NANOS / SLOW_DECREASES_PER_STEP;
    extensionNanos = Math.max(0, Math.min(MAX_EXTENSION_NANOS, extensionNanos + changeNanos));
    return extensionNanos;
  }
}
