package dev.fencecache.core.runtime;

import java.time.Duration;

/**
 * Detects a pause of this process, through which a commit can have waited in a socket. Confined to
 * the event loop.
 */
public final class PauseDetector {

  /** Within this many ticks after a pause, the event loop has read its sockets' backlog. */
  private static final int DRAIN_TICK_COUNT = 3;

  private final Clock clock;
  private final Duration minPause;
  private ClockReading tickedAt;
  private int remainingTickCount;

  public PauseDetector(NodeContext context, Duration minPause, Duration tickInterval) {
    this.minPause = minPause;
    clock = context.getClock();
    tickedAt = ClockReading.of(clock);
    context.scheduleRepeating(tickInterval.toNanos(), this::recordTick);
  }

  /** Returns whether a request that is read now can have arrived before a long pause ended. */
  public boolean hasJustResumed() {
    return remainingTickCount > 0 || isTickOverdue();
  }

  private boolean isTickOverdue() {
    return tickedAt.isOlderThan(minPause, clock);
  }

  private void recordTick() {
    remainingTickCount = isTickOverdue() ? DRAIN_TICK_COUNT : Math.max(0, remainingTickCount - 1);
    tickedAt = ClockReading.of(clock);
  }
}
