package dev.fencecache.store.raft;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;

/**
 * Measures the share of time in which a member delays commits: its process does not run, or its
 * sync is slow and both followers are ahead. Neither depends on the event loop's load, which any
 * other leader would have too. Thread-safe.
 */
final class DelayMonitor {
  static final Duration SAMPLE_INTERVAL = Duration.ofMillis(5);
  static final int INELIGIBLE_PERCENT = 100;

  private static final long WINDOW_NANOS = Duration.ofSeconds(1).toNanos();
  private static final int WINDOW_COUNT = 5;
  private static final int MIN_SLOW_PERCENT = 40;
  private static final long MAX_SYNC_LAG_NANOS = Duration.ofMillis(40).toNanos();

  /** Limits the transfers if leadership itself makes each member slow, as under a CPU quota. */
  private static final long INELIGIBILITY_NANOS = Duration.ofMinutes(5).toNanos();

  // The delayed share of each of the last windows. A long pause extends one window.
  private final Deque<Integer> delayedPercents = new ArrayDeque<>();
  private long windowNanos;
  private long delayedNanos;
  private long syncLagNanos;
  private long ineligibleNanos;

  /**
   * Records one sleep of {@link #SAMPLE_INTERVAL} that took {@code elapsedNanos}.
   *
   * @param isSyncLagging whether both followers are ahead, and no sync has ended during the sleep
   * @return whether the sample has ended a window
   */
  synchronized boolean recordSample(long elapsedNanos, boolean isSyncLagging) {
    syncLagNanos = isSyncLagging ? syncLagNanos + elapsedNanos : 0;
    delayedNanos +=
        syncLagNanos > MAX_SYNC_LAG_NANOS ? elapsedNanos : elapsedNanos - SAMPLE_INTERVAL.toNanos();
    windowNanos += elapsedNanos;
    if (windowNanos < WINDOW_NANOS) {
      return false;
    }
    delayedPercents.addLast((int) (100 * delayedNanos / windowNanos));
    if (delayedPercents.size() > WINDOW_COUNT) {
      delayedPercents.removeFirst();
    }
    ineligibleNanos = Math.max(0, ineligibleNanos - windowNanos);
    windowNanos = 0;
    delayedNanos = 0;
    return true;
  }

  /** Returns whether this member has been slow in each of the last windows. */
  synchronized boolean isSlow() {
    return delayedPercents.size() == WINDOW_COUNT
        && delayedPercents.stream().allMatch(percent -> percent >= MIN_SLOW_PERCENT);
  }

  /** Records that this member has given up leadership because it was slow. */
  synchronized void recordResignation() {
    ineligibleNanos = INELIGIBILITY_NANOS;
  }

  /** Returns the delayed share of the worst recent window, or {@link #INELIGIBLE_PERCENT}. */
  synchronized int computeReportedPercent() {
    return ineligibleNanos > 0 || delayedPercents.size() < WINDOW_COUNT
        ? INELIGIBLE_PERCENT
        : Collections.max(delayedPercents);
  }

  /** Returns whether a member that reports {@code percent} has at most half of this one's delay. */
  synchronized boolean isFasterSuccessor(int percent) {
    return delayedPercents.stream().allMatch(ownPercent -> 2 * percent <= ownPercent);
  }
}
