package dev.fencecache.core.runtime;

import java.time.Duration;

/**
 * A lower bound of another process's clock: the reading in its reply, plus the local time since
 * that reply arrived. Thread-safe.
 */
public final class RemoteClock {
  private final Clock clock;
  private final Duration maxSampleAge;

  // Guarded by this.
  private ClockReading sampledAt;
  private long offsetNanos;
  private boolean sampled;
  private boolean discarded;

  /**
   * {@code maxSampleAge} limits the error from a remote clock that steps or runs at another rate.
   */
  public RemoteClock(Clock clock, Duration maxSampleAge) {
    this.clock = clock;
    this.maxSampleAge = maxSampleAge;
    this.sampledAt = ClockReading.of(clock);
  }

  /** Records the reading in a reply that has just arrived. */
  public synchronized void recordSample(long remoteNanos) {
    sampledAt = ClockReading.of(clock);
    offsetNanos = remoteNanos - sampledAt.nanos();
    sampled = true;
    discarded = false;
  }

  public synchronized boolean hasRecentSample() {
    return sampled && !discarded && !sampledAt.isOlderThan(maxSampleAge, clock);
  }

  /** Makes {@link #hasRecentSample} false until the next sample. */
  public synchronized void discardSample() {
    discarded = true;
  }

  /** Returns a time that the remote clock reaches by {@code localNanos}. Requires a sample. */
  public synchronized long convertTime(long localNanos) {
    if (!sampled) {
      throw new IllegalStateException("the remote clock has not been sampled");
    }
    return localNanos + offsetNanos;
  }
}
