package dev.fencecache.client.engine.routing;

import java.time.Duration;

/**
 * Decides when the reads that a {@link ReadWindow} holds are an overload, which waiting does not
 * end. The window must be full for most of the time, and the client's unanswered reads must keep
 * growing. After a burst or a pause they shrink, and callers with a fixed concurrency keep them
 * constant.
 *
 * <p>Refused callers can call again at once, so refusals cannot show that an overload lasts. A
 * periodic <em>trial</em> therefore suspends them, and ends the overload unless the count still
 * grows. Confined to the event loop.
 */
final class OverloadDetector {
  private static final int SAMPLES_PER_INTERVAL = 20;

  /** A node that is compiling, or whose host has steal time, can be slow for about a second. */
  private static final int MIN_GROWING_INTERVAL_COUNT = 7;

  /** All windows of a client start their trials together, at multiples of this. */
  private static final long TRIAL_PERIOD_NANOS = Duration.ofMillis(2500).toNanos();

  private static final int SAMPLES_PER_TRIAL = 30;

  private int sampleCount;
  private int fullSampleCount;
  private long minCount = Long.MAX_VALUE;
  private long maxCount;
  private long previousMaxCount;
  private long olderMaxCount;
  private int growingIntervalCount;
  private boolean overloaded;
  private long periodIndex;
  private int remainingTrialSampleCount;

  // The extremes of the first and the last third of a trial.
  private long firstTrialMaxCount;
  private long lastTrialMinCount;

  boolean isOverloaded() {
    return overloaded;
  }

  /** Returns whether the excess reads of an overload must wait for the result of a trial. */
  boolean isInTrial() {
    return overloaded && remainingTrialSampleCount > 0;
  }

  /**
   * Records a sample, and returns whether it ends an interval.
   *
   * @param weight the number of samples that it stands for
   * @param full whether the window has held or refused a read since the previous sample
   * @param delayed whether its oldest held read has waited long enough to justify refusals
   * @param unansweredCount the reads that wait for cache nodes, plus all that were ever dropped for
   *     lack of capacity
   */
  boolean recordSample(
      long nowNanos, int weight, boolean full, boolean delayed, long unansweredCount) {
    advanceTrial(nowNanos, weight, unansweredCount);
    boolean intervalEnded = advanceInterval(weight, full, unansweredCount);
    overloaded = growingIntervalCount >= MIN_GROWING_INTERVAL_COUNT && (overloaded || delayed);
    return intervalEnded;
  }

  private void advanceTrial(long nowNanos, int weight, long unansweredCount) {
    long previousPeriodIndex = periodIndex;
    periodIndex = Math.floorDiv(nowNanos, TRIAL_PERIOD_NANOS);
    if (!isInTrial()) {
      remainingTrialSampleCount =
          overloaded && periodIndex != previousPeriodIndex ? SAMPLES_PER_TRIAL : 0;
      firstTrialMaxCount = 0;
      lastTrialMinCount = Long.MAX_VALUE;
      return;
    }
    remainingTrialSampleCount -= weight;
    if (remainingTrialSampleCount >= 2 * SAMPLES_PER_TRIAL / 3) {
      firstTrialMaxCount = Math.max(firstTrialMaxCount, unansweredCount);
    } else if (remainingTrialSampleCount < SAMPLES_PER_TRIAL / 3) {
      lastTrialMinCount = Math.min(lastTrialMinCount, unansweredCount);
    }
    if (remainingTrialSampleCount <= 0 && lastTrialMinCount <= firstTrialMaxCount) {
      growingIntervalCount = 0;
    }
  }

  private boolean advanceInterval(int weight, boolean full, long unansweredCount) {
    fullSampleCount += full ? weight : 0;
    sampleCount += weight;
    minCount = Math.min(minCount, unansweredCount);
    maxCount = Math.max(maxCount, unansweredCount);
    if (sampleCount < SAMPLES_PER_INTERVAL) {
      return false;
    }
    // A count that only fluctuates does not stay above the peak of an earlier interval.
    boolean growing = (overloaded ? maxCount : minCount) > olderMaxCount;
    growingIntervalCount =
        growing && 2 * fullSampleCount > sampleCount
            ? Math.min(MIN_GROWING_INTERVAL_COUNT, growingIntervalCount + 1)
            : 0;
    olderMaxCount = previousMaxCount;
    previousMaxCount = maxCount;
    minCount = Long.MAX_VALUE;
    maxCount = 0;
    sampleCount = 0;
    fullSampleCount = 0;
    return true;
  }
}
