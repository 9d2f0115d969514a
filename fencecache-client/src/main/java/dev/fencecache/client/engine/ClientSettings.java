package dev.fencecache.client.engine;

import dev.fencecache.client.engine.freshness.ReadRequirement;
import dev.fencecache.client.engine.near.NearCacheSettings;
import dev.fencecache.core.cluster.Location;
import dev.fencecache.core.data.Limits;
import java.time.Duration;

/**
 * A client's timing and limits. None of them affects safety.
 *
 * @param timeout how long a call may take
 * @param probeInterval the time between probes, and so the granularity of proven ages
 * @param minHedgeDelay the least time after which a read is sent to a second node
 * @param maxPendingReadCount keys being read beyond this count are refused
 * @param maxPendingCommitBytes commits in progress beyond this size are refused
 * @param maxSessionKeyCount a session with more key floors folds the lower half into its {@code
 *     baseFloor}
 * @param location where the client runs, unless it is a member with a location
 */
public record ClientSettings(
    Duration timeout,
    Duration probeInterval,
    Duration minHedgeDelay,
    int maxPendingReadCount,
    int maxPendingCommitBytes,
    int maxSessionKeyCount,
    NearCacheSettings nearCache,
    Location location) {

  public static final ClientSettings DEFAULTS =
      new ClientSettings(
          Duration.ofSeconds(3),
          Duration.ofMillis(100),
          Duration.ofMillis(3),
          65_536,
          64 << 20,
          262_144,
          NearCacheSettings.DEFAULTS,
          Location.UNKNOWN);

  public ClientSettings {
    checkTimeout(timeout);
    Limits.checkRange("probe_interval_ms", probeInterval.toMillis(), 1, 4000);
    Limits.checkRange("min_hedge_delay_ms", minHedgeDelay.toMillis(), 1, 1000);
    Limits.checkRange("max_pending_read_count", maxPendingReadCount, 1, Integer.MAX_VALUE);
    Limits.checkRange("max_pending_commit_bytes", maxPendingCommitBytes, 1, Integer.MAX_VALUE);
    Limits.checkRange("max_session_key_count", maxSessionKeyCount, 1, 1 << 24);
  }

  /** Throws {@link IllegalArgumentException} unless {@code timeout} is usable for a call. */
  public static void checkTimeout(Duration timeout) {
    if (timeout.isNegative()
        || timeout.isZero()
        || timeout.compareTo(ReadRequirement.MAX_TIMEOUT) > 0) {
      throw new IllegalArgumentException(
          "timeout=%s must be positive and at most %s"
              .formatted(timeout, ReadRequirement.MAX_TIMEOUT));
    }
  }

  public ClientSettings withTimeout(Duration timeout) {
    return new ClientSettings(
        timeout,
        probeInterval,
        minHedgeDelay,
        maxPendingReadCount,
        maxPendingCommitBytes,
        maxSessionKeyCount,
        nearCache,
        location);
  }

  public ClientSettings withProbeInterval(Duration probeInterval) {
    return new ClientSettings(
        timeout,
        probeInterval,
        minHedgeDelay,
        maxPendingReadCount,
        maxPendingCommitBytes,
        maxSessionKeyCount,
        nearCache,
        location);
  }

  public ClientSettings withMinHedgeDelay(Duration minHedgeDelay) {
    return new ClientSettings(
        timeout,
        probeInterval,
        minHedgeDelay,
        maxPendingReadCount,
        maxPendingCommitBytes,
        maxSessionKeyCount,
        nearCache,
        location);
  }

  public ClientSettings withNearCache(NearCacheSettings nearCache) {
    return new ClientSettings(
        timeout,
        probeInterval,
        minHedgeDelay,
        maxPendingReadCount,
        maxPendingCommitBytes,
        maxSessionKeyCount,
        nearCache,
        location);
  }

  public ClientSettings withLocation(Location location) {
    return new ClientSettings(
        timeout,
        probeInterval,
        minHedgeDelay,
        maxPendingReadCount,
        maxPendingCommitBytes,
        maxSessionKeyCount,
        nearCache,
        location);
  }

  public ClientSettings withLimits(
      int maxPendingReadCount, int maxPendingCommitBytes, int maxSessionKeyCount) {
    return new ClientSettings(
        timeout,
        probeInterval,
        minHedgeDelay,
        maxPendingReadCount,
        maxPendingCommitBytes,
        maxSessionKeyCount,
        nearCache,
        location);
  }
}
