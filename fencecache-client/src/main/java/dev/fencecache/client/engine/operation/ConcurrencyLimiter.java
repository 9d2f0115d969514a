package dev.fencecache.client.engine.operation;

import java.time.Duration;
import java.util.Arrays;

/**
 * Limits the operations in progress during a lasting overload, so that the admitted ones are fast
 * and the rest are refused at once. It judges by latency, so it does not matter whether the event
 * loop, the machine or the cache nodes are the bottleneck. Confined to the event loop.
 *
 * <p>There is no limit until a queue has kept growing. A burst, a pause, a slower network and
 * callers with a fixed concurrency all raise the latency too, but their queues stop growing by
 * themselves. Latency can also have causes that no limit removes. So the limit rises while the
 * throughput is below half, and it expires: refusals go on only if the queue then grows again. See
 * journal/load-shedding.md.
 */
final class ConcurrencyLimiter {
  static final int NO_LIMIT = Integer.MAX_VALUE;
  static final long LIMIT_DURATION_NANOS = Duration.ofSeconds(3).toNanos();

  private static final long MIN_INTERVAL_NANOS = Duration.ofMillis(20).toNanos();
  private static final int MIN_SAMPLE_COUNT = 8;
  private static final int MAX_SAMPLE_COUNT = 64;
  private static final int BASE_LATENCY_AGING_DIVISOR = 4096;

  // A queue exists while the median latency exceeds its base by this much, and until it has
  // shrunk to this share. A client that only stalls drains its queue each time.
  private static final long MIN_QUEUE_NANOS = Duration.ofMillis(20).toNanos();
  private static final double MAX_DRAINED_SHARE = 0.25;
  private static final long OVERLOAD_QUEUE_NANOS = Duration.ofMillis(200).toNanos();
  private static final int MIN_OVERLOAD_COUNT = 1024;
  private static final long GROWTH_STEP_NANOS = Duration.ofMillis(100).toNanos();
  private static final double MIN_GROWTH_FACTOR = 1.05;
  private static final int OVERLOAD_GROWTH_STEP_COUNT = 4;

  // Soon after a limit has expired, less evidence restores it.
  private static final long RELAPSE_NANOS = Duration.ofSeconds(2).toNanos();
  private static final int RELAPSE_GROWTH_STEP_COUNT = 2;

  private static final long TARGET_QUEUE_NANOS = Duration.ofMillis(4).toNanos();
  private static final int MIN_LIMIT = 64;
  private static final double MIN_THROUGHPUT_SHARE = 0.5;
  private static final double DECREASE_FACTOR = 0.85;
  private static final double INCREASE_FACTOR = 1.1;

  private final long[] latencies = new long[MAX_SAMPLE_COUNT];
  private int sampleCount;
  private int samplingStride = 1;
  private int finishedCount;
  private int peakCount;
  private boolean drained;
  private long intervalStartNanos;

  // The lowest median latency. It rises slowly, to follow a change of the network. It does not rise
  // during an overload, when every median includes a queue.
  private long baseLatencyNanos = Long.MAX_VALUE / 2;

  private int growthStepCount;
  private int grownCount;
  private long grownQueueNanos;
  private long grownAtNanos;
  private long knownRefusalCount;

  private int limit = NO_LIMIT;
  private long decreasedAtNanos;
  private long expiredAtNanos;

  // The throughput when the limit began, per nanosecond, and the counts from which it follows.
  private double saturatedRate;
  private long queueStartNanos;
  private long queueFinishedCount;

  ConcurrencyLimiter(long nowNanos) {
    intervalStartNanos = nowNanos;
    grownAtNanos = nowNanos;
    queueStartNanos = nowNanos;
    expiredAtNanos = nowNanos - RELAPSE_NANOS;
  }

  int getLimit() {
    return limit;
  }

  /** Counts a finished operation, and returns whether {@link #recordLatency} must follow. */
  boolean recordFinish(int unfinishedCount) {
    peakCount = Math.max(peakCount, unfinishedCount);
    drained |= unfinishedCount < MAX_DRAINED_SHARE * Math.max(peakCount, grownCount);
    return ++finishedCount % samplingStride == 0;
  }

  /** Updates the limit. {@code refusalCount} is the total of refused operations. */
  void recordLatency(long startedAtNanos, long nowNanos, long refusalCount) {
    // An operation from before a decrease does not show its effect.
    if (limit == NO_LIMIT || startedAtNanos - decreasedAtNanos >= 0) {
      latencies[sampleCount++ % MAX_SAMPLE_COUNT] = nowNanos - startedAtNanos;
    }
    if (sampleCount < MIN_SAMPLE_COUNT || nowNanos - intervalStartNanos < MIN_INTERVAL_NANOS) {
      return;
    }
    long elapsedNanos = nowNanos - intervalStartNanos;
    long medianNanos = computeMedianLatency();
    long agingNanos =
        limit != NO_LIMIT || hasExpiredRecently(nowNanos)
            ? 0
            : elapsedNanos / BASE_LATENCY_AGING_DIVISOR;
    baseLatencyNanos = Math.min(medianNanos, baseLatencyNanos + agingNanos);
    if (limit == NO_LIMIT) {
      detectOverload(medianNanos - baseLatencyNanos, refusalCount != knownRefusalCount, nowNanos);
    } else {
      adjustLimit(medianNanos - baseLatencyNanos, finishedCount / (double) elapsedNanos, nowNanos);
    }
    knownRefusalCount = refusalCount;
    samplingStride =
        1 + (int) (finishedCount * MIN_INTERVAL_NANOS / elapsedNanos / MAX_SAMPLE_COUNT);
    sampleCount = 0;
    finishedCount = 0;
    peakCount = 0;
    drained = false;
    intervalStartNanos = nowNanos;
  }

  /** Must be called {@link #LIMIT_DURATION_NANOS} after a limit has begun. */
  void expireLimit(long nowNanos) {
    limit = NO_LIMIT;
    expiredAtNanos = nowNanos;
    forgetQueue(nowNanos);
  }

  private boolean hasExpiredRecently(long nowNanos) {
    return nowNanos - expiredAtNanos < RELAPSE_NANOS;
  }

  private long computeMedianLatency() {
    int count = Math.min(sampleCount, MAX_SAMPLE_COUNT);
    Arrays.sort(latencies, 0, count);
    return latencies[count / 2];
  }

  /** A queue that has {@code overflowed} a fixed bound would otherwise have grown. */
  private void detectOverload(long queueNanos, boolean overflowed, long nowNanos) {
    if (queueNanos < MIN_QUEUE_NANOS || drained) {
      forgetQueue(nowNanos);
      return;
    }
    queueFinishedCount += finishedCount;
    // With a slow path, the count also rises when the load does, but the latency stays the same.
    boolean grown =
        peakCount > MIN_GROWTH_FACTOR * grownCount
            && queueNanos > grownQueueNanos + TARGET_QUEUE_NANOS;
    if (nowNanos - grownAtNanos < GROWTH_STEP_NANOS || !(overflowed || grown)) {
      return;
    }
    grownCount = Math.max(grownCount, peakCount);
    grownQueueNanos = Math.max(grownQueueNanos, queueNanos);
    grownAtNanos = nowNanos;
    growthStepCount++;
    boolean overloaded =
        hasExpiredRecently(nowNanos)
            ? growthStepCount >= RELAPSE_GROWTH_STEP_COUNT
            : growthStepCount >= OVERLOAD_GROWTH_STEP_COUNT
                && queueNanos >= OVERLOAD_QUEUE_NANOS
                && peakCount >= MIN_OVERLOAD_COUNT;
    if (overloaded) {
      saturatedRate = (double) queueFinishedCount / (double) (nowNanos - queueStartNanos);
      decreaseLimit(saturatedRate * (double) (baseLatencyNanos + TARGET_QUEUE_NANOS), nowNanos);
    }
  }

  private void forgetQueue(long nowNanos) {
    growthStepCount = 0;
    grownCount = 0;
    grownQueueNanos = 0;
    queueStartNanos = nowNanos;
    queueFinishedCount = 0;
  }

  private void adjustLimit(long queueNanos, double rate, long nowNanos) {
    if (queueNanos > TARGET_QUEUE_NANOS && rate > MIN_THROUGHPUT_SHARE * saturatedRate) {
      decreaseLimit(DECREASE_FACTOR * Math.min(limit, peakCount), nowNanos);
    } else {
      limit = (int) Math.min(NO_LIMIT - 1, Math.ceil(INCREASE_FACTOR * limit));
    }
  }

  private void decreaseLimit(double newLimit, long nowNanos) {
    limit = (int) Math.max(MIN_LIMIT, Math.min(NO_LIMIT - 1, newLimit));
    decreasedAtNanos = nowNanos;
  }
}
