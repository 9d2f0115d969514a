package dev.fencecache.core.flow;

import java.time.Duration;

/**
 * Decides whether requests may be delayed so that they share work. That costs independent callers a
 * little latency, but callers that wait for each reply would lose throughput. So the detector
 * measures the arrival rate without the delay, and allows the delay for as long as the rate stays
 * there. Not thread-safe.
 *
 * <p>It alternates between a measurement and a trial. After each trial that fails, the next
 * measurement is twice as long, so a closed loop is almost never delayed. After each that succeeds,
 * the next trial is, so one measurement that was too low costs little.
 */
public final class OpenLoopDetector {

  private static final int MIN_MEASURED_COUNT = 512;
  private static final long MIN_MEASUREMENT_NANOS = Duration.ofMillis(25).toNanos();
  private static final int MAX_MEASUREMENT_FACTOR = 256;
  private static final int MAX_TRIAL_INTERVAL_COUNT = 32;
  // A trial fails if an interval lacks this share of the arrivals, beyond their random variation.
  private static final double MAX_LOSS_SHARE = 0.1;
  private static final double STANDARD_DEVIATION_COUNT = 3;

  private final double minArrivalsPerNanosecond;
  private double arrivalsPerNanosecond;
  private long intervalNanos;
  private long intervalStartNanos;
  private long arrivalCount;
  private int measurementFactor = 1;
  private int trialIntervalCount = 1;
  // 0 during a measurement.
  private int remainingIntervalCount;

  /** Below {@code minArrivalsPerSecond}, a delay would collect too few requests. */
  public OpenLoopDetector(double minArrivalsPerSecond, long nowNanos) {
    minArrivalsPerNanosecond = minArrivalsPerSecond / 1e9;
    intervalStartNanos = nowNanos;
  }

  public boolean isDelayAllowed() {
    return remainingIntervalCount > 0;
  }

  /** Counts the arrivals since the previous call, of which there can be none. */
  public void recordArrivals(int count, long nowNanos) {
    arrivalCount += count;
    long elapsedNanos = nowNanos - intervalStartNanos;
    if (isDelayAllowed()) {
      continueTrial(elapsedNanos, nowNanos);
    } else {
      continueMeasurement(elapsedNanos, nowNanos);
    }
  }

  /** Ends the delay, because the caller has seen that the arrivals wait for it. */
  public void failTrial(long nowNanos) {
    if (isDelayAllowed()) {
      boolean failedAtOnce = remainingIntervalCount == trialIntervalCount;
      trialIntervalCount = failedAtOnce ? 1 : trialIntervalCount;
      measurementFactor =
          failedAtOnce ? Math.min(MAX_MEASUREMENT_FACTOR, 2 * measurementFactor) : 1;
      remainingIntervalCount = 0;
      startInterval(nowNanos);
    }
  }

  private void continueMeasurement(long elapsedNanos, long nowNanos) {
    if (arrivalCount < (long) MIN_MEASURED_COUNT * measurementFactor
        || elapsedNanos < MIN_MEASUREMENT_NANOS * measurementFactor) {
      return;
    }
    arrivalsPerNanosecond = (double) arrivalCount / (double) elapsedNanos;
    if (arrivalsPerNanosecond >= minArrivalsPerNanosecond) {
      intervalNanos = elapsedNanos / measurementFactor;
      remainingIntervalCount = trialIntervalCount;
    }
    startInterval(nowNanos);
  }

  private void continueTrial(long elapsedNanos, long nowNanos) {
    double expectedCount = arrivalsPerNanosecond * (double) elapsedNanos;
    // Requests arrive in bursts, so the first moments of an interval prove nothing.
    double toleratedCount =
        MAX_LOSS_SHARE * expectedCount
            + STANDARD_DEVIATION_COUNT * Math.sqrt(arrivalsPerNanosecond * (double) intervalNanos);
    if (expectedCount - (double) arrivalCount > toleratedCount) {
      failTrial(nowNanos);
    } else if ((double) arrivalCount
            - arrivalsPerNanosecond * (double) Math.max(elapsedNanos, intervalNanos)
        > toleratedCount) {
      // The measurement included a pause, or the load has risen, so it cannot show a loss.
      remainingIntervalCount = 0;
      startInterval(nowNanos);
    } else if (elapsedNanos >= intervalNanos) {
      if (--remainingIntervalCount == 0) {
        measurementFactor = 1;
        trialIntervalCount = Math.min(MAX_TRIAL_INTERVAL_COUNT, 2 * trialIntervalCount);
      }
      startInterval(nowNanos);
    }
  }

  private void startInterval(long nowNanos) {
    intervalStartNanos = nowNanos;
    arrivalCount = 0;
  }
}
