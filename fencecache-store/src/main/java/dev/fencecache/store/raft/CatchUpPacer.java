package dev.fencecache.store.raft;

import dev.fencecache.core.runtime.Clock;
import java.time.Duration;

/**
 * Limits what a leader sends to a follower that is catching up, while that could be delaying
 * commits. The limit stays above the log's growth, so the follower does catch up. When nothing
 * commits, the group may be waiting for this follower, and there is no limit. Thread-safe.
 */
final class CatchUpPacer {
  private static final long SLOW_COMMIT_NANOS = Duration.ofMillis(30).toNanos();
  private static final long LIMIT_DURATION_NANOS = Duration.ofMillis(500).toNanos();
  private static final double BYTES_PER_COMMITTED_BYTE = 1.1;
  private static final int EXTRA_BYTES_PER_SECOND = 6_000_000;
  private static final int BURST_BYTES = 500_000;

  private final Clock clock;
  private long limitedUntilNanos;
  private long refilledAtNanos;
  private double allowanceBytes;

  CatchUpPacer(Clock clock) {
    this.clock = clock;
    this.refilledAtNanos = clock.readNanos();
    this.limitedUntilNanos = refilledAtNanos;
  }

  synchronized void recordCommit(int byteCount, long latencyNanos) {
    allowanceBytes += BYTES_PER_COMMITTED_BYTE * byteCount;
    if (latencyNanos > SLOW_COMMIT_NANOS) {
      limitedUntilNanos = clock.readNanos() + LIMIT_DURATION_NANOS;
    }
  }

  synchronized void recordSend(int byteCount) {
    allowanceBytes -= byteCount;
  }

  synchronized boolean canSend() {
    long nowNanos = clock.readNanos();
    double extraBytes = (double) (nowNanos - refilledAtNanos) / 1e9 * EXTRA_BYTES_PER_SECOND;
    refilledAtNanos = nowNanos;
    allowanceBytes =
        nowNanos - limitedUntilNanos >= 0 ? 0 : Math.min(BURST_BYTES, allowanceBytes + extraBytes);
    return allowanceBytes >= 0;
  }
}
