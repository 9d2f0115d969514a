package dev.fencecache.store.group;

import dev.fencecache.core.runtime.Clock;
import java.util.concurrent.TimeUnit;

/**
 * Continues the log's elapsed time on the leader's monotonic clock. It never runs ahead of real
 * time, so a restart or an election can only lengthen the retention of request ids.
 */
final class LogClock {
  private final Clock clock;
  private long baseMillis;
  private long baseAtNanos;

  LogClock(Clock clock) {
    this.clock = clock;
    this.baseAtNanos = clock.readNanos();
  }

  /** Continues from the applied {@code elapsedMillis}, when this member starts to lead. */
  void startAt(long elapsedMillis) {
    baseMillis = elapsedMillis;
    baseAtNanos = clock.readNanos();
  }

  long readElapsedMillis() {
    return baseMillis + TimeUnit.NANOSECONDS.toMillis(clock.readNanos() - baseAtNanos);
  }
}
