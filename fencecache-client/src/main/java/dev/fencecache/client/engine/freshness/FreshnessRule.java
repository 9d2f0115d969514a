package dev.fencecache.client.engine.freshness;

import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.runtime.Clock;
import org.jspecify.annotations.Nullable;

/**
 * The check that every answer passes as the last step before it is returned, whatever its source:
 *
 * <pre>answer.validThrough &gt;= max(stalenessFloor(now), sessionFloor(key))</pre>
 *
 * <p>Thread-safe.
 */
public final class FreshnessRule {

  private final Clock clock;
  private final Prober prober;

  public FreshnessRule(Clock clock, Prober prober) {
    this.clock = clock;
    this.prober = prober;
  }

  /**
   * Returns {@code answer} with its proven age and raises the session's floor, or returns null if
   * the answer fails the check.
   *
   * @param ownProbe the result of a probe sent after the call began, if there is one
   * @param earlierFloor at or after a session floor that the key had after the call began
   */
  public @Nullable FreshAnswer accept(
      SessionState session,
      Key key,
      Answer answer,
      ReadRequirement requirement,
      @Nullable LogPosition ownProbe,
      @Nullable LogPosition earlierFloor) {
    return accept(
        session,
        key,
        answer,
        requirement,
        ownProbe,
        earlierFloor,
        clock.readNanos(),
        clock.readWallMillis());
  }

  /** The same check, at a time that the caller has just read, within the call being answered. */
  public @Nullable FreshAnswer accept(
      SessionState session,
      Key key,
      Answer answer,
      ReadRequirement requirement,
      @Nullable LogPosition ownProbe,
      @Nullable LogPosition earlierFloor,
      long nowNanos,
      long nowWallMillis) {
    ProbeWindow window = prober.getWindow();
    LogPosition minimum = requirement.minimum();
    long ageNanos = computeSampleAgeNanos(window, answer, nowNanos, nowWallMillis);
    // The strict comparison keeps the clock out of a read with a staleness of zero.
    boolean fresh =
        ageNanos < requirement.getMaxSampleAgeNanos()
            || (ownProbe != null
                && isProvenThrough(answer, ownProbe)
                && ageNanos < ProbeWindow.MAX_SAMPLE_AGE_NANOS);
    return fresh
            && (minimum == null
                || (window.lineage.containsPosition(minimum)
                    && answer.validThrough() >= minimum.position()))
            && session.tryAccept(
                key, answer, window, earlierFloor != null && isProvenThrough(answer, earlierFloor))
        ? new FreshAnswer(answer, addClockError(ageNanos))
        : null;
  }

  /**
   * Returns {@code accepted} with its present age, or null if it no longer meets the staleness
   * floor.
   */
  public @Nullable FreshAnswer recheckStaleness(
      FreshAnswer accepted, long nowNanos, long nowWallMillis) {
    long ageNanos = computeAgeNanos(accepted.getAnswer(), nowNanos, nowWallMillis);
    return ageNanos < 0 ? null : new FreshAnswer(accepted.getAnswer(), ageNanos);
  }

  /** Returns the proven age of {@code answer}, or -1 if it does not meet the staleness floor. */
  public long computeAgeNanos(Answer answer, long nowNanos, long nowWallMillis) {
    long ageNanos = computeSampleAgeNanos(prober.getWindow(), answer, nowNanos, nowWallMillis);
    return ageNanos < ProbeWindow.MAX_SAMPLE_AGE_NANOS ? addClockError(ageNanos) : -1;
  }

  private static long computeSampleAgeNanos(
      ProbeWindow window, Answer answer, long nowNanos, long nowWallMillis) {
    // The window can hold a sample that was sent after the clocks were read.

    return answer.historyId() == window.historyId
        ? Math.max(0, window.computeAgeNanos(answer.validThrough(), nowNanos, nowWallMillis))
        : ProbeWindow.UNKNOWN_AGE;
  }

  private static boolean isProvenThrough(Answer answer, LogPosition floor) {
    return answer.historyId() == floor.historyId() && answer.validThrough() >= floor.position();
  }

  /** Allows for a clock that is 1% slow. */
  private static long addClockError(long ageNanos) {
    return ageNanos + ageNanos / 99 + 1;
  }
}
