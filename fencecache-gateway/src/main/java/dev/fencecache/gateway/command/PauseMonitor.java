package dev.fencecache.gateway.command;

import dev.fencecache.core.runtime.NodeContext;
import dev.fencecache.core.runtime.PauseDetector;
import java.time.Duration;

/**
 * Detects the pauses of a gateway that its callers may not have waited for. Confined to the event
 * loop.
 */
public final class PauseMonitor {
  private static final Duration TICK_INTERVAL = Duration.ofMillis(25);
  private static final Duration MIN_PAUSE = Duration.ofMillis(200);
  private static final Duration MIN_LONG_PAUSE = Duration.ofSeconds(3);

  final NodeContext context;
  final PauseDetector anyPause;
  final PauseDetector longPause;

  public PauseMonitor(NodeContext context) {
    this.context = context;
    anyPause = new PauseDetector(context, MIN_PAUSE, TICK_INTERVAL);
    longPause = new PauseDetector(context, MIN_LONG_PAUSE, TICK_INTERVAL);
  }

  /** Runs {@code action} once the event loop has read what waited in its sockets. */
  void runAfterBacklog(Runnable action) {
    context.schedule(
        2 * TICK_INTERVAL.toNanos(), () -> context.schedule(TICK_INTERVAL.toNanos(), action));
  }
}
