package dev.fencecache.server.cache;

import dev.fencecache.core.runtime.NodeContext;
import dev.fencecache.core.runtime.Timer;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Frees the entries of invalidated prefixes in short turns, between which reads and the stream
 * proceed. They answer no read meanwhile. Confined to the event loop.
 */
final class PrefixSweeper {
  // A turn takes about 1 ms.
  private static final int ENTRIES_PER_TURN = 4096;
  private static final long INTERVAL_NANOS = Duration.ofMillis(5).toNanos();

  private final NodeContext context;
  private final CacheState state;
  private @Nullable Timer timer;

  PrefixSweeper(NodeContext context, CacheState state) {
    this.context = context;
    this.state = state;
  }

  void scheduleTurn() {
    if (timer == null) {
      timer = context.schedule(INTERVAL_NANOS, this::runTurn);
    }
  }

  void close() {
    if (timer != null) {
      timer.cancel();
      timer = null;
    }
  }

  private void runTurn() {
    timer = null;
    if (!state.sweepPrefixes(ENTRIES_PER_TURN)) {
      scheduleTurn();
    }
  }
}
