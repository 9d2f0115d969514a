package dev.fencecache.store.raft;

import dev.fencecache.core.runtime.Clock;
import java.time.Duration;

/**
 * Limits what a leader sends to a follower that is catching up. The limit is the log's growth plus
 * a rate that rises while commits are fast and halves while they stay slow, so the follower does
 * catch up. When nothing commits, the group may be waiting for this follower, and there is no
 * limit. Thread-safe.
 */
final class CatchUpPacer {
  private static final long SLOW_COMMIT_NANOS = Duration.ofMillis(35).toNanos();
  private static final long LIMIT_DURATION_NANOS = Duration.ofMillis(200).toNanos();

  /** Commits that are all slow for this long indicate a standing queue, and not jitter. */
  private static final long SLOW_PERIOD_NANOS = Duration.ofMillis(60).toNanos();

  private static final double BYTES_PER_COMMITTED_BYTE = 1.1;
  private static final int MIN_EXTRA_BYTES_PER_SECOND = 6_000_000;
  private static final int MAX_EXTRA_BYTES_PER_SECOND = 1_000_000_000;
  private static final double DOUBLING_SECONDS = 0.4;
  private static final double BURST_SECONDS = 0.01;
  private static final int MIN_BURST_BYTES = 500_000;

  /** Covers the group commits in flight, which can all complete before the next send. */
  private static final int MAX_COMMIT_BURST_BYTES = 12_000_000;

  private final Clock clock;
  private long limitedUntilNanos;
  private long refilledAtNanos;
  private long slowSinceNanos;
  private boolean slow;
  private double extraBytesPerSecond = MIN_EXTRA_BYTES_PER_SECOND;
  private double allowanceBytes;

  CatchUpPacer(Clock clock) {
    this.clock = clock;
    this.refilledAtNanos = clock.readNanos();
    this.limitedUntilNanos = refilledAtNanos;
  }

  synchronized void recordCommit(int byteCount, long latencyNanos) {
    long nowNanos = clock.readNanos();
    allowanceBytes =
        Math.min(allowanceBytes, MAX_COMMIT_BURST_BYTES) + BYTES_PER_COMMITTED_BYTE * byteCount;
    limitedUntilNanos = nowNanos + LIMIT_DURATION_NANOS;
    if (!slow) {
      slowSinceNanos = nowNanos;
    }
    slow = latencyNanos > SLOW_COMMIT_NANOS;
    if (slow && nowNanos - slowSinceNanos >= SLOW_PERIOD_NANOS) {
      extraBytesPerSecond = Math.max(MIN_EXTRA_BYTES_PER_SECOND, extraBytesPerSecond / 2);
      slowSinceNanos = nowNanos;
    }
  }

  synchronized void recordSend(int byteCount) {
    allowanceBytes -= byteCount;
  }

  synchronized boolean canSend() {
    long nowNanos = clock.readNanos();
    double elapsedSeconds =
        (double) Math.min(nowNanos - refilledAtNanos, LIMIT_DURATION_NANOS) / 1e9;
    refilledAtNanos = nowNanos;
    boolean wasLimiting = allowanceBytes < 0;
    if (nowNanos - limitedUntilNanos >= 0) {
      allowanceBytes = 0;
    } else if (allowanceBytes < computeBurstBytes()) {
      allowanceBytes =
          Math.min(computeBurstBytes(), allowanceBytes + elapsedSeconds * extraBytesPerSecond);
    }
    if (wasLimiting && !slow) {
      extraBytesPerSecond =
          Math.min(
              MAX_EXTRA_BYTES_PER_SECOND,
              extraBytesPerSecond * Math.pow(2, elapsedSeconds / DOUBLING_SECONDS));
    }
    return allowanceBytes >= 0;
  }

  private double computeBurstBytes() {
    return Math.max(MIN_BURST_BYTES, BURST_SECONDS * extraBytesPerSecond);
  }
}
