package dev.fencecache.postgres;

import java.time.Duration;

/**
 * Decides when the fallback origin serves. Each takeover loads the log from the primary and moves
 * the clients, so an origin that is intermittently late must not cause one at every delay. Time is
 * counted in probes, so that a pause of this process does not count.
 */
final class TakeoverPolicy {
  static final Duration PROBE_INTERVAL = Duration.ofMillis(100);

  private static final int MAX_UNANSWERED_COUNT = 10;

  /** A takeover is a repetition if fewer probes than this have followed the end of the last. */
  private static final int REPETITION_PROBE_COUNT = 600;

  /** A repetition lasts until the origin has not been late for this many probes. */
  private static final int STABLE_PROBE_COUNT = 200;

  private int unansweredCount;
  private long probeCountSinceDelay;
  private long probeCountSinceStepDown = REPETITION_PROBE_COUNT;
  private boolean isRepetition;

  /** Counts a probe, and returns whether the origin is late enough for a takeover. */
  boolean recordProbe() {
    probeCountSinceStepDown++;
    boolean isLate = ++unansweredCount > MAX_UNANSWERED_COUNT;
    probeCountSinceDelay = isLate ? 0 : probeCountSinceDelay + 1;
    return isLate;
  }

  void recordReply() {
    unansweredCount = 0;
  }

  void recordTakeover() {
    isRepetition = probeCountSinceStepDown < REPETITION_PROBE_COUNT;
    probeCountSinceDelay = 0;
  }

  /** Returns whether a reply ends the takeover. */
  boolean canStepDown() {
    return !isRepetition || probeCountSinceDelay >= STABLE_PROBE_COUNT;
  }

  void recordStepDown() {
    probeCountSinceStepDown = 0;
  }
}
