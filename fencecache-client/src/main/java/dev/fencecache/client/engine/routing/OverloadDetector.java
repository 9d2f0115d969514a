package dev.fencecache.client.engine.routing;

/**
 * Decides when the reads that a {@link ReadWindow} holds are an overload, which waiting does not
 * end. The window must be full for most of the time, and the client's unanswered reads must keep
 * growing. After a burst or a pause they shrink, and callers with a fixed concurrency keep them
 * constant. Confined to the event loop.
 */
final class OverloadDetector {
  private static final int SAMPLES_PER_INTERVAL = 20;

  /** A node that is compiling, or whose host has steal time, can be slow for about a second. */
  private static final int MIN_GROWING_INTERVAL_COUNT = 7;

  private int sampleCount;
  private int fullSampleCount;
  private long minCount = Long.MAX_VALUE;
  private long maxCount;
  private long previousMaxCount;
  private long olderMaxCount;
  private int growingIntervalCount;

  boolean isOverloaded() {
    return growingIntervalCount >= MIN_GROWING_INTERVAL_COUNT;
  }

  /**
   * Records a sample, and returns whether it ends an interval.
   *
   * @param weight the number of samples that it stands for
   * @param full whether the window has held or refused a read since the previous sample
   * @param unansweredCount the reads in progress, plus all that were ever dropped for lack of
   *     capacity
   */
  boolean recordSample(int weight, boolean full, long unansweredCount) {
    fullSampleCount += full ? weight : 0;
    sampleCount += weight;
    minCount = Math.min(minCount, unansweredCount);
    maxCount = Math.max(maxCount, unansweredCount);
    if (sampleCount < SAMPLES_PER_INTERVAL) {
      return false;
    }
    // A count that only fluctuates does not stay above the peak of an earlier interval.
    boolean growing = (isOverloaded() ? maxCount : minCount) > olderMaxCount;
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
