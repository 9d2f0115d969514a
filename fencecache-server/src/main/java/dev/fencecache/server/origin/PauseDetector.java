package dev.fencecache.server.origin;

import dev.fencecache.core.data.Limits;
import dev.fencecache.core.runtime.Clock;
import dev.fencecache.core.runtime.ClockReading;
import dev.fencecache.core.runtime.NodeContext;
import java.time.Duration;

/**
 * Detects a long pause of this process. A commit that waited in a socket meanwhile may repeat one
 * whose request id the database has forgotten. Confined to the event loop.
 */
final class PauseDetector {
  private static final Duration TICK_INTERVAL = Duration.ofMillis(500);

  /** Within this many ticks after a pause, the event loop has read its sockets' backlog. */
  private static final int DRAIN_TICK_COUNT = 3;

  private final Clock clock;
  private ClockReading tickedAt;
  private int remainingTickCount;

  PauseDetector(NodeContext context) {
    clock = context.getClock();
    tickedAt = ClockReading.of(clock);
    context.scheduleRepeating(TICK_INTERVAL.toNanos(), this::recordTick);
  }

  /** Returns whether a request that is read now can have arrived before a long pause ended. */
  boolean hasJustResumed() {
    return remainingTickCount > 0 || isTickOverdue();
  }

  private boolean isTickOverdue() {
    return tickedAt.isOlderThan(Limits.MAX_COMMIT_ATTEMPT_AGE, clock);
  }

  private void recordTick() {
    remainingTickCount = isTickOverdue() ? DRAIN_TICK_COUNT : Math.max(0, remainingTickCount - 1);
    tickedAt = ClockReading.of(clock);
  }
}
