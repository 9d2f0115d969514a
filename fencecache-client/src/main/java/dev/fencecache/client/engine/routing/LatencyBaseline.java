package dev.fencecache.client.engine.routing;

import dev.fencecache.core.runtime.Clock;
import java.time.Duration;
import java.util.List;

/**
 * Tells the slow or distant peers of a group from the others. It compares a peer with the group's
 * fastest quarter, and not with the group's calls: where a tenth of those go to slow peers, their
 * latency would count as normal. Confined to the event loop.
 */
final class LatencyBaseline {
  private static final long UPDATE_INTERVAL_NANOS = Duration.ofMillis(50).toNanos();

  private final Clock clock;
  private final long marginNanos;
  private List<Peer> peers = List.of();
  private long limitNanos;
  private long updatedAtNanos;

  LatencyBaseline(Clock clock, Duration minHedgeDelay) {
    this.clock = clock;
    marginNanos = 2 * minHedgeDelay.toNanos();
    updatedAtNanos = clock.readNanos() - UPDATE_INTERVAL_NANOS;
  }

  void setPeers(List<Peer> peers) {
    this.peers = peers;
  }

  boolean isOutlier(long sustainedLatencyNanos) {
    return sustainedLatencyNanos > marginNanos && sustainedLatencyNanos > computeLimitNanos();
  }

  /** Returns the highest sustained latency of a peer that is no outlier. */
  long computeLimitNanos() {
    long nowNanos = clock.readNanos();
    if (nowNanos - updatedAtNanos >= UPDATE_INTERVAL_NANOS) {
      updatedAtNanos = nowNanos;
      // A peer without a sample counts as fast, so that it gets the reads which measure it.
      long[] latencies =
          peers.stream()
              .filter(Peer::isAvailable)
              .mapToLong(Peer::getSustainedLatencyNanos)
              .sorted()
              .toArray();
      limitNanos =
          latencies.length == 0
              ? Long.MAX_VALUE
              : 2 * latencies[(latencies.length - 1) / 4] + marginNanos;
    }
    return limitNanos;
  }
}
