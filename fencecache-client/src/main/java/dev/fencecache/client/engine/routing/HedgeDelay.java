package dev.fencecache.client.engine.routing;

import java.time.Duration;

/**
 * The time after which a call to a group of peers is overdue, from a running estimate of the 90th
 * percentile of their latency. A fixed threshold would hedge every call on a network slower than
 * it. Confined to the event loop.
 */
public final class HedgeDelay {
  // The estimate is stable where one sample in ten exceeds it.
  private static final double INCREASE_FACTOR = 1.046;
  private static final double DECREASE_FACTOR = 0.995;
  private static final double SLOW_FACTOR = 1.5;
  private static final double MIN_ESTIMATE_NANOS = 1e5;
  private static final double MAX_ESTIMATE_NANOS = 4e8;

  // At high call rates only every nth latency is used, or the estimate would forget a burst of slow
  // calls before the next. Sampling by time instead would count a whole burst as one call.
  private static final long SAMPLE_INTERVAL_NANOS = Duration.ofMillis(2).toNanos();
  private static final long RATE_INTERVAL_NANOS = Duration.ofMillis(500).toNanos();

  private final long minSlowNanos;
  private double estimateNanos;
  private int samplingStride = 1;
  private int latencyCount;
  private long countedSinceNanos;

  HedgeDelay(Duration minSlowLatency) {
    minSlowNanos = minSlowLatency.toNanos();
    estimateNanos = (double) minSlowNanos / SLOW_FACTOR;
  }

  public void recordLatency(long latencyNanos, long nowNanos) {
    if (++latencyCount % samplingStride != 0) {
      return;
    }
    long elapsedNanos = Math.abs(nowNanos - countedSinceNanos);
    if (elapsedNanos > RATE_INTERVAL_NANOS) {
      samplingStride = 1 + (int) (latencyCount * SAMPLE_INTERVAL_NANOS / elapsedNanos);
      latencyCount = 0;
      countedSinceNanos = nowNanos;
    }
    estimateNanos =
        (double) latencyNanos > estimateNanos
            ? Math.min(MAX_ESTIMATE_NANOS, estimateNanos * INCREASE_FACTOR)
            : Math.max(MIN_ESTIMATE_NANOS, estimateNanos * DECREASE_FACTOR);
  }

  /** Returns the latency up to which peers count as equally fast. */
  long getNormalLatencyNanos() {
    return (long) ((double) getDelayNanos() / SLOW_FACTOR);
  }

  long getDelayNanos() {
    return Math.max(minSlowNanos, (long) (estimateNanos * SLOW_FACTOR));
  }
}
