package dev.fencecache.client.engine;

import java.time.Duration;

/**
 * Decides when a call to a group of peers is slow, from a running estimate of the 90th percentile
 * of their latency. A fixed threshold would hedge every call on a network slower than it. Confined
 * to the event loop.
 */
final class LatencyEstimator {
  // The estimate is stable where one sample in ten exceeds it.
  private static final double INCREASE_FACTOR = 1.046;
  private static final double DECREASE_FACTOR = 0.995;
  private static final double SLOW_FACTOR = 1.5;
  private static final double MIN_ESTIMATE_NANOS = 1e5;
  private static final double MAX_ESTIMATE_NANOS = 4e8;

  private final long minSlowNanos;
  private double estimateNanos;

  LatencyEstimator(Duration minSlowLatency) {
    minSlowNanos = minSlowLatency.toNanos();
    estimateNanos = (double) minSlowNanos / SLOW_FACTOR;
  }

  void recordLatency(long latencyNanos) {
    estimateNanos =
        isInTail(latencyNanos)
            ? Math.min(MAX_ESTIMATE_NANOS, estimateNanos * INCREASE_FACTOR)
            : Math.max(MIN_ESTIMATE_NANOS, estimateNanos * DECREASE_FACTOR);
  }

  boolean isInTail(long latencyNanos) {
    return (double) latencyNanos > estimateNanos;
  }

  long getSlowNanos() {
    return Math.max(minSlowNanos, (long) (estimateNanos * SLOW_FACTOR));
  }
}
