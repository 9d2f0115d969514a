package dev.fencecache.client.engine.routing;

import dev.fencecache.core.metrics.Counter;
import dev.fencecache.core.metrics.Metrics;
import java.time.Duration;

/**
 * Chooses how long a read waits for others to the same cache node. Where many clients each send a
 * node single requests, its cost per packet saturates it, and a delay that shares packets is
 * shorter than the queue that it removes. The delay is 0 unless most replies have been queued for
 * half a second. Confined to the event loop.
 */
final class BatchDelayController {
  private static final long INTERVAL_NANOS = Duration.ofMillis(100).toNanos();
  private static final int MIN_REPLY_COUNT = 32;
  private static final int MAX_PING_SCORE = 4;

  // Both must be exceeded: a minority of slow replies is not congestion.
  private static final long MAX_MEDIAN_QUEUE_NANOS = 2_500_000;
  private static final long MAX_P90_QUEUE_NANOS = Duration.ofMillis(10).toNanos();

  /** The delay grows only while one more call joins a batch per this much waiting. */
  private static final long MAX_WAIT_PER_JOIN_NANOS = Duration.ofMillis(70).toNanos();

  private static final long INCREASE_NANOS = Duration.ofMillis(1).toNanos();
  private static final long DECREASE_NANOS = INCREASE_NANOS / 2;

  // The range below 0 absorbs pauses and bursts.
  private static final long MIN_LEVEL_NANOS = -5 * INCREASE_NANOS;
  private static final long MAX_LEVEL_NANOS = Duration.ofMillis(20).toNanos();

  private final Counter batchCounter;
  private long levelNanos = MIN_LEVEL_NANOS;
  private long intervalStartNanos;
  private int replyCount;
  private int overMedianLimitCount;
  private int overP90LimitCount;
  private int batchCount;
  private int joinCount;

  // Positive while most recent pings were queued.
  private int pingScore;

  BatchDelayController(Metrics metrics, long nowNanos) {
    batchCounter = metrics.getCounter("delayed_batches_total");
    intervalStartNanos = nowNanos;
  }

  long getDelayNanos() {
    return Math.max(0, levelNanos);
  }

  void recordBatch() {
    batchCount++;
    batchCounter.increment();
  }

  /** Records a call that would have needed a packet of its own without the delay. */
  void recordJoin() {
    joinCount++;
  }

  /** Records a reply that took {@code queueNanos} longer than its node's fastest. */
  void recordReply(long queueNanos, long nowNanos) {
    replyCount++;
    overMedianLimitCount += queueNanos > MAX_MEDIAN_QUEUE_NANOS ? 1 : 0;
    overP90LimitCount += queueNanos > MAX_P90_QUEUE_NANOS ? 1 : 0;
    if (nowNanos - intervalStartNanos >= INTERVAL_NANOS && replyCount >= MIN_REPLY_COUNT) {
      updateDelay(nowNanos);
    }
  }

  /**
   * Records the same for a ping, which slow calls trigger. Reads can also be slow because they wait
   * for fills, but a ping only because of a queue.
   */
  void recordPing(long queueNanos) {
    int change = queueNanos > MAX_MEDIAN_QUEUE_NANOS ? 1 : -1;
    pingScore = Math.max(-MAX_PING_SCORE, Math.min(MAX_PING_SCORE, pingScore + change));
  }

  private void updateDelay(long nowNanos) {
    boolean congested =
        pingScore > 0
            && overMedianLimitCount > replyCount / 2
            && overP90LimitCount > replyCount / 10;
    boolean effective = joinCount * MAX_WAIT_PER_JOIN_NANOS >= batchCount * getDelayNanos();
    long intervalCount = (nowNanos - intervalStartNanos) / INTERVAL_NANOS;
    levelNanos =
        congested && effective
            ? Math.min(MAX_LEVEL_NANOS, levelNanos + INCREASE_NANOS)
            : Math.max(MIN_LEVEL_NANOS, levelNanos - intervalCount * DECREASE_NANOS);
    intervalStartNanos = nowNanos;
    replyCount = 0;
    overMedianLimitCount = 0;
    overP90LimitCount = 0;
    batchCount = 0;
    joinCount = 0;
  }
}
