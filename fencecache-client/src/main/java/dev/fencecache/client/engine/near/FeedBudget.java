package dev.fencecache.client.engine.near;

import dev.fencecache.client.engine.operation.ClientCounters;
import dev.fencecache.core.message.FeedMessage.Demand;
import dev.fencecache.core.message.FeedMessage.HotEntry;
import dev.fencecache.core.message.FeedMessage.Segment;
import dev.fencecache.core.runtime.NodeContext;
import java.time.Duration;

/**
 * Decides whether the feed pays for this client, by comparing its traffic with the remote reads
 * that near hits save. Costs are in bytes of pushed values. Confined to the event loop.
 */
final class FeedBudget {

  static final Duration CHECK_INTERVAL = Duration.ofMillis(500);

  // The wake-ups and packets of one interval's frames.
  private static final int FIXED_COST_BYTES = 160 * 1024;
  private static final int FENCE_COST_BYTES = 24;
  // A client subscribes if this share of near hits would repay the frames alone.
  private static final double EXPECTED_HIT_SHARE = 0.25;
  // Up to this share of the reads count as saved if they failed or found an expired entry, so that
  // a fault does not end the subscription.
  private static final double FREE_READ_SHARE = 0.1;
  // A subscription ends after this many checks with a loss, less those with a gain in between.
  private static final int MAX_LOSS_COUNT = 20;
  private static final int MIN_PAUSE_CHECK_COUNT = 60;

  private final ClientCounters counters;
  private final NearCacheSettings settings;
  private final NodeContext context;
  private long checkedReadCount;
  private long checkedHitCount;
  private long checkedFailureCount;
  private double readsPerSecond;
  private long costBytes;
  private int lossCount;
  private int remainingPauseCount;

  // The possible hits of the last check of the previous subscription, or -1 if there was none.
  private long pausedHitCount = -1;
  private boolean subscribed;

  FeedBudget(ClientCounters counters, NearCacheSettings settings, NodeContext context) {
    this.counters = counters;
    this.settings = settings;
    this.context = context;
  }

  /** Counts failed reads too, or an overloaded client would unsubscribe and double its load. */
  long countReads() {
    return counters.countReads();
  }

  Demand computeDemand() {
    return new Demand(settings.maxBytes(), (long) (readsPerSecond * settings.feedBytesPerRead()));
  }

  void chargeSegment(Segment segment) {
    costBytes += (long) FENCE_COST_BYTES * segment.getFenceCount();
    for (HotEntry entry : segment.entries()) {
      costBytes += entry.computeCostBytes();
    }
  }

  /**
   * Called once per {@link #CHECK_INTERVAL}. Returns whether the client should be subscribed.
   *
   * @param refetchCount the interval's remote reads of keys that had a near entry
   */
  boolean checkGain(long refetchCount) {
    long readCount = countReads() - checkedReadCount;
    long hitCount = counters.nearCacheHits.getCount() - checkedHitCount;
    checkedReadCount += readCount;
    checkedHitCount += hitCount;
    long failureCount = counters.failedReads.getCount() - checkedFailureCount;
    checkedFailureCount += failureCount;
    long possibleHitCount = hitCount + refetchCount;
    // The estimate falls slowly, so that a pause in the reads does not stop the values.
    readsPerSecond =
        Math.max(
            0.9 * readsPerSecond, 1000.0 * (double) readCount / (double) CHECK_INTERVAL.toMillis());
    if (subscribed) {
      boolean repaid =
          isRepaid(
              (double) hitCount
                  + Math.min(
                      (double) (refetchCount + failureCount),
                      FREE_READ_SHARE * (double) readCount));
      lossCount = repaid ? Math.max(0, lossCount - 1) : lossCount + 1;
      if (lossCount == MAX_LOSS_COUNT) {
        subscribed = false;
        lossCount = 0;
        remainingPauseCount =
            context.getRandom().nextInt(MIN_PAUSE_CHECK_COUNT, 3 * MIN_PAUSE_CHECK_COUNT);
        pausedHitCount = possibleHitCount;
      }
    } else if (remainingPauseCount > 0 && possibleHitCount <= 2 * pausedHitCount) {
      remainingPauseCount--;
    } else {
      // Retries without a prospect of hits would keep the feed running on every node.
      subscribed =
          isRepaid(EXPECTED_HIT_SHARE * (double) readCount)
              && (pausedHitCount < 0 || isRepaid((double) possibleHitCount));
    }
    costBytes = 0;
    return subscribed;
  }

  private boolean isRepaid(double savedReadCount) {
    return savedReadCount * settings.feedBytesPerRead() >= (double) (FIXED_COST_BYTES + costBytes);
  }
}
