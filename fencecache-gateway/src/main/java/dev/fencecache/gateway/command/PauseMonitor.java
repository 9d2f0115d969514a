package dev.fencecache.gateway.command;

import dev.fencecache.core.runtime.NodeContext;
import dev.fencecache.core.runtime.PauseDetector;
import io.netty.util.NetUtil;
import java.time.Duration;

/**
 * Detects the pauses of a gateway that its callers may not have waited for. Confined to the event
 * loop.
 */
public final class PauseMonitor {
  private static final Duration TICK_INTERVAL = Duration.ofMillis(25);
  private static final Duration MIN_PAUSE = Duration.ofMillis(200);
  private static final Duration MIN_LONG_PAUSE = Duration.ofSeconds(3);

  /** The accept backlog counts as drained after {@link #MAX_SLOW_TICK_COUNT} ticks below this. */
  private static final int MIN_BACKLOG_ACCEPTS_PER_TICK = 32;

  private static final int MAX_SLOW_TICK_COUNT = 3;

  final NodeContext context;
  final PauseDetector anyPause;
  final PauseDetector longPause;

  // Each rises at least once while its detector reports a pause.
  long pauseSequence;
  long longPauseSequence;

  boolean acceptBacklogExpired;
  private int maxAcceptBacklogSize;
  private int acceptCountInTick;
  private int slowTickCount;

  public PauseMonitor(NodeContext context) {
    this.context = context;
    anyPause = new PauseDetector(context, MIN_PAUSE, TICK_INTERVAL);
    longPause = new PauseDetector(context, MIN_LONG_PAUSE, TICK_INTERVAL);
    context.scheduleRepeating(
        TICK_INTERVAL.toNanos(),
        () -> {
          pauseSequence += anyPause.hasJustResumed() ? 1 : 0;
          longPauseSequence += longPause.hasJustResumed() ? 1 : 0;
          updateAcceptBacklog();
        });
  }

  /** Counts a new connection, and returns whether it can have waited through a pause. */
  boolean recordAccept() {
    acceptCountInTick++;
    if (maxAcceptBacklogSize == 0) {
      return anyPause.hasJustResumed();
    }
    maxAcceptBacklogSize--;
    return true;
  }

  private void updateAcceptBacklog() {
    if (anyPause.hasJustResumed()) {
      maxAcceptBacklogSize = NetUtil.SOMAXCONN + 1;
      acceptBacklogExpired |= longPause.hasJustResumed();
    }
    slowTickCount =
        acceptCountInTick < MIN_BACKLOG_ACCEPTS_PER_TICK
            ? Math.min(MAX_SLOW_TICK_COUNT, slowTickCount + 1)
            : 0;
    acceptCountInTick = 0;
    if (slowTickCount == MAX_SLOW_TICK_COUNT && !anyPause.hasJustResumed()) {
      maxAcceptBacklogSize = 0;
    }
    acceptBacklogExpired &= maxAcceptBacklogSize > 0;
  }

  /** Runs {@code action} once the event loop has read what waited in its sockets. */
  void runAfterBacklog(Runnable action) {
    context.schedule(
        2 * TICK_INTERVAL.toNanos(), () -> context.schedule(TICK_INTERVAL.toNanos(), action));
  }
}
