package dev.fencecache.store.raft;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Measures how a member would delay commits as the leader. No measure depends on the event loop's
 * load, which any other leader would have too. Thread-safe.
 */
final class DelayMonitor {
  /**
   * The delays in some period.
   *
   * @param stalledPercent the share of time in which the process does not run, or its sync is slow
   *     and both followers are ahead. If it is larger, the share that a slow processor loses
   * @param roundTripMillis the shortest round trip to any peer, or 0 if none has answered
   */
  record Delay(int stalledPercent, int roundTripMillis) {
    /** What a member reports that must not replace a slow leader. */
    static final Delay INELIGIBLE = new Delay(100, MAX_ROUND_TRIP_MILLIS);

    private boolean isStalled() {
      return stalledPercent >= MIN_SLOW_PERCENT;
    }

    private boolean isDistant() {
      return roundTripMillis >= MIN_SLOW_ROUND_TRIP_MILLIS;
    }

    /** Returns whether this is at most half of what makes {@code other} slow, and no worse else. */
    private boolean improvesOn(Delay other) {
      boolean halvesStalls = 2 * stalledPercent <= other.stalledPercent;
      boolean halvesRoundTrip = 2 * roundTripMillis <= other.roundTripMillis;
      return (other.isStalled()
              && halvesStalls
              && (!isDistant() || roundTripMillis <= 2 * other.roundTripMillis))
          || (other.isDistant() && halvesRoundTrip && !isStalled());
    }
  }

  static final Duration SAMPLE_INTERVAL = Duration.ofMillis(5);

  private static final long WINDOW_NANOS = Duration.ofMillis(500).toNanos();

  /** A leader is slow once its process was paused in this many successive windows. */
  private static final int PAUSED_WINDOW_COUNT = 3;

  /**
   * A successor must have been fast for this many. Slow syncs and round trips count only after as
   * many, because a burst of large commits causes them on the leader alone.
   */
  private static final int WINDOW_COUNT = 10;

  private static final int MIN_SLOW_PERCENT = 40;
  private static final int MIN_SLOW_ROUND_TRIP_MILLIS = 15;
  private static final int MAX_ROUND_TRIP_MILLIS = Short.MAX_VALUE;
  private static final long MAX_SYNC_LAG_NANOS = Duration.ofMillis(40).toNanos();
  private static final long NO_ROUND_TRIP = Long.MAX_VALUE;
  private static final long NO_BENCHMARK = Long.MAX_VALUE;

  /** Limits the transfers if leadership itself makes each member slow, as under a CPU quota. */
  private static final long INELIGIBILITY_NANOS = Duration.ofMinutes(5).toNanos();

  // The last windows, oldest first. A long pause extends one window.
  private final List<Delay> windows = new ArrayList<>();
  private long windowNanos;
  private long stalledNanos;
  private long pausedNanos;
  private long pausedWindowCount;
  private long roundTripNanos = NO_ROUND_TRIP;
  private long benchmarkNanos = NO_BENCHMARK;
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
    stalledNanos +=
        syncLagNanos > MAX_SYNC_LAG_NANOS ? elapsedNanos : elapsedNanos - SAMPLE_INTERVAL.toNanos();
    pausedNanos += elapsedNanos - SAMPLE_INTERVAL.toNanos();
    windowNanos += elapsedNanos;
    if (windowNanos < WINDOW_NANOS) {
      return false;
    }
    long roundTripMillis = roundTripNanos == NO_ROUND_TRIP ? 0 : roundTripNanos / 1_000_000;
    windows.add(
        new Delay(
            (int) Math.max(100 * stalledNanos / windowNanos, computeProcessorLossPercent()),
            Math.clamp(roundTripMillis, 0, MAX_ROUND_TRIP_MILLIS)));
    if (windows.size() > WINDOW_COUNT) {
      windows.removeFirst();
    }
    ineligibleNanos = Math.max(0, ineligibleNanos - windowNanos);
    pausedWindowCount =
        100 * pausedNanos / windowNanos >= MIN_SLOW_PERCENT ? pausedWindowCount + 1 : 0;
    pausedNanos = 0;
    windowNanos = 0;
    stalledNanos = 0;
    roundTripNanos = NO_ROUND_TRIP;
    benchmarkNanos = NO_BENCHMARK;
    return true;
  }

  /** Only a window's minimum counts, because a commit needs one follower and queues come and go. */
  synchronized void recordRoundTrip(long elapsedNanos) {
    roundTripNanos = Math.min(roundTripNanos, elapsedNanos);
  }

  /** Records one {@link ProcessorBenchmark}. A window's minimum is a run without preemption. */
  synchronized void recordBenchmark(long elapsedNanos) {
    benchmarkNanos = Math.min(benchmarkNanos, elapsedNanos);
  }

  /** Returns whether this member has been slow in each of the last windows. */
  synchronized boolean isSlow() {
    return pausedWindowCount >= PAUSED_WINDOW_COUNT
        || (windows.size() == WINDOW_COUNT
            && windows.stream().allMatch(delay -> delay.isStalled() || delay.isDistant()));
  }

  /** Records that this member has given up leadership because it was slow. */
  synchronized void recordResignation() {
    ineligibleNanos = INELIGIBILITY_NANOS;
  }

  /** Returns the worst recent value of each measure, or {@link Delay#INELIGIBLE}. */
  synchronized Delay computeReportedDelay() {
    return ineligibleNanos > 0 || windows.size() < WINDOW_COUNT
        ? Delay.INELIGIBLE
        : new Delay(
            windows.stream().mapToInt(Delay::stalledPercent).max().orElseThrow(),
            windows.stream().mapToInt(Delay::roundTripMillis).max().orElseThrow());
  }

  /** Returns whether a member that reports {@code delay} has at most half of this one's. */
  synchronized boolean isFasterSuccessor(Delay delay) {
    return isSlow() && listSlowWindows().stream().allMatch(delay::improvesOn);
  }

  private long computeProcessorLossPercent() {
    long referenceNanos = ProcessorBenchmark.REFERENCE_DURATION.toNanos();
    return benchmarkNanos == NO_BENCHMARK || benchmarkNanos <= referenceNanos
        ? 0
        : 100 * (benchmarkNanos - referenceNanos) / benchmarkNanos;
  }

  private List<Delay> listSlowWindows() {
    return pausedWindowCount >= PAUSED_WINDOW_COUNT
        ? windows.subList(windows.size() - PAUSED_WINDOW_COUNT, windows.size())
        : windows;
  }
}
