package dev.fencecache.postgres;

import dev.fencecache.core.runtime.NodeContext;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Limits the rounds that probes start while the primary has many writes. A round costs it about as
 * much as 20 written rows, and writers that observe their commits would otherwise keep rounds
 * running without a pause. Commits and reads start their own rounds. Confined to the event loop.
 */
final class ProbeThrottle {
  /** The interval between probes grows by 1 ms for this many written keys a second. */
  private static final long WRITES_PER_SECOND_PER_MILLISECOND = 2500;

  /** A shorter interval saves nothing, because the origin's batcher has this one. */
  private static final long MIN_INTERVAL_NANOS = Duration.ofMillis(2).toNanos();

  private static final long MAX_INTERVAL_NANOS = Duration.ofMillis(8).toNanos();
  private static final long WINDOW_NANOS = Duration.ofMillis(500).toNanos();

  private final NodeContext context;
  private List<Runnable> delayedProbes = new ArrayList<>();
  private long lastStartNanos;
  private long windowStartNanos;
  private long windowWriteCount;

  /** Follows from the write rate in the previous window. */
  private long intervalNanos;

  ProbeThrottle(NodeContext context) {
    this.context = context;
    windowStartNanos = context.getClock().readNanos();
    lastStartNanos = windowStartNanos - MAX_INTERVAL_NANOS;
  }

  void countWrites(int writeCount) {
    windowWriteCount += writeCount;
    updateInterval(context.getClock().readNanos());
  }

  /** Runs {@code probe} now, or once the interval has passed since the previous probes started. */
  void startProbe(Runnable probe) {
    delayedProbes.add(probe);
    if (delayedProbes.size() > 1) {
      return;
    }
    long nowNanos = context.getClock().readNanos();
    updateInterval(nowNanos);
    long delayNanos = lastStartNanos + intervalNanos - nowNanos;
    if (intervalNanos > MIN_INTERVAL_NANOS && delayNanos > 0) {
      context.schedule(delayNanos, this::runDelayedProbes);
    } else {
      runDelayedProbes();
    }
  }

  private void updateInterval(long nowNanos) {
    long elapsedNanos = nowNanos - windowStartNanos;
    if (elapsedNanos >= WINDOW_NANOS) {
      double writesPerSecond = windowWriteCount * 1e9 / elapsedNanos;
      intervalNanos =
          Math.min(
              MAX_INTERVAL_NANOS,
              (long) (1e6 * writesPerSecond / WRITES_PER_SECOND_PER_MILLISECOND));
      windowStartNanos = nowNanos;
      windowWriteCount = 0;
    }
  }

  private void runDelayedProbes() {
    lastStartNanos = context.getClock().readNanos();
    List<Runnable> probes = delayedProbes;
    delayedProbes = new ArrayList<>();
    probes.forEach(Runnable::run);
  }
}
