package dev.fencecache.core.flow;

import java.time.Duration;

/**
 * Decides whether requests may be delayed so that they share work. That costs independent callers a
 * little latency, but callers that wait for each reply would lose throughput. So the detector
 * measures the arrival rate without the delay, and allows the delay for as long as the rate stays
 * there. Not thread-safe.
 *
 * <p>It alternates between a measurement and a trial. A trial that succeeds doubles the next one,
 * and one that fails halves it. Once trials are shortest, each failure doubles the next
 * measurement, so a closed loop is almost never delayed. A machine that is short of CPU needs the
 * delay most, and it stalls independent callers too. They catch up afterwards, so longer trials
 * wait for that.
 */
public final class OpenLoopDetector {

  private static final int MIN_MEASURED_COUNT = 512;
  private static final long MIN_MEASUREMENT_NANOS = Duration.ofMillis(25).toNanos();
  private static final int MAX_MEASUREMENT_FACTOR = 256;
  private static final int MAX_TRIAL_INTERVAL_COUNT = 32;
  // A trial fails if an interval lacks this share of the arrivals, beyond their random variation.
  private static final double MAX_LOSS_SHARE = 0.1;
  private static final double STANDARD_DEVIATION_COUNT = 3;

  // From this length on, a trial tolerates a stall of one interval.
  private static final int TOLERANT_TRIAL_INTERVAL_COUNT = 4;

  private final double minArrivalsPerNanosecond;
  private double arrivalsPerNanosecond;
  private long intervalNanos;
  private long intervalStartNanos;
  private long arrivalCount;

  // The arrivals that the trial's earlier intervals had beyond the tolerated share, or lacked.
  private double surplusCount;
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
      measurementFactor =
          trialIntervalCount == 1 ? Math.min(MAX_MEASUREMENT_FACTOR, 2 * measurementFactor) : 1;
      trialIntervalCount = Math.max(1, trialIntervalCount / 2);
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
      surplusCount = 0;
    }
    startInterval(nowNanos);
  }

  private void continueTrial(long elapsedNanos, long nowNanos) {
    double expectedCount = arrivalsPerNanosecond * (double) elapsedNanos;
    double intervalCount = arrivalsPerNanosecond * (double) intervalNanos;
    double lossCount = MAX_LOSS_SHARE * expectedCount;
    // Requests arrive in bursts, so the first moments of an interval prove nothing.
    double variationCount = STANDARD_DEVIATION_COUNT * Math.sqrt(intervalCount);
    double toleratedCount =
        lossCount
            + variationCount
            + intervalCount
                * Math.min(1, (trialIntervalCount - 1.0) / (TOLERANT_TRIAL_INTERVAL_COUNT - 1));
    double observedCount = surplusCount + (double) arrivalCount;
    if (expectedCount - observedCount > toleratedCount) {
      failTrial(nowNanos);
    } else if (observedCount - Math.max(expectedCount, intervalCount)
        > intervalCount + toleratedCount) {
      // The measurement included a pause, or the load has risen, so it cannot show a loss.
      remainingIntervalCount = 0;
      startInterval(nowNanos);
    } else if (elapsedNanos >= intervalNanos) {
      surplusCount = observedCount - expectedCount;
      surplusCount -= Math.max(-lossCount, Math.min(lossCount, surplusCount));
      if (remainingIntervalCount == 1 && surplusCount < -variationCount) {
        failTrial(nowNanos);
        return;
      }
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
