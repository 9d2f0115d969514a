package dev.fencecache.client.engine.freshness;

import dev.fencecache.core.data.Limits;
import dev.fencecache.core.data.LogPosition;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * What one read requires beyond its session's floors.
 *
 * @param primaryOnly whether the primary must answer, with no cache read or filled
 * @param timeoutNanos 0 for the client's timeout
 * @param minimum a further floor, from a probe, a verified token or an answer. Once its history has
 *     ended, every read that carries it fails with a {@code HistoryChangedException}
 */
public record ReadRequirement(
    long maxStalenessNanos, boolean primaryOnly, long timeoutNanos, @Nullable LogPosition minimum) {
  public static final long MAX_STALENESS_NANOS = Duration.ofSeconds(5).toNanos();

  public static final Duration MAX_TIMEOUT = Duration.ofHours(1);
  public static final ReadRequirement DEFAULT =
      new ReadRequirement(MAX_STALENESS_NANOS, /* primaryOnly= */ false, 0, null);

  public ReadRequirement {
    Limits.checkRange("max_staleness_nanos", maxStalenessNanos, 0, MAX_STALENESS_NANOS);
    Limits.checkRange("timeout_nanos", timeoutNanos, 0, MAX_TIMEOUT.toNanos());
  }

  public ReadRequirement withTimeout(long newTimeoutNanos) {
    return new ReadRequirement(maxStalenessNanos, primaryOnly, newTimeoutNanos, minimum);
  }

  /**
   * Returns the age of the oldest usable probe sample: 4.5 s for a staleness of 5 s. The rest
   * covers a clock that is 1% slow, and the time from the last check to the call's return.
   */
  public long getMaxSampleAgeNanos() {
    return maxStalenessNanos / 10 * 9;
  }
}
