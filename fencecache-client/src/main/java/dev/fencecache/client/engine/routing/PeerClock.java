package dev.fencecache.client.engine.routing;

import dev.fencecache.core.message.ControlMessage.Pong;
import dev.fencecache.core.runtime.Clock;
import dev.fencecache.core.runtime.ClockReading;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * A lower bound of a peer's monotonic clock, from its last {@link Pong}. Confined to the event
 * loop.
 */
public final class PeerClock {
  static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(30);

  /** Limits the error from clocks that run at different rates. */
  private static final Duration MAX_SAMPLE_AGE = SAMPLE_INTERVAL.plusSeconds(10);

  private final Clock clock;
  private @Nullable ClockReading sampledAt;
  private @Nullable Long offsetNanos;

  PeerClock(Clock clock) {
    this.clock = clock;
  }

  public boolean hasRecentSample() {
    return sampledAt != null && !sampledAt.isOlderThan(MAX_SAMPLE_AGE, clock);
  }

  /** Returns a time that the peer reaches by {@code localNanos}, or {@link Pong#NO_TIME}. */
  public long convertTime(long localNanos) {
    return offsetNanos == null ? Pong.NO_TIME : localNanos + offsetNanos;
  }

  public void discardSample() {
    sampledAt = null;
  }

  void recordSample(Pong pong) {
    sampledAt = ClockReading.of(clock);
    offsetNanos = pong.clockNanos() == Pong.NO_TIME ? null : pong.clockNanos() - clock.readNanos();
  }
}
