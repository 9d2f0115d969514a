package dev.fencecache.gateway.shared;

import dev.fencecache.core.runtime.Clock;
import java.util.concurrent.TimeUnit;

/**
 * An instant on both clocks, which has passed once either clock has reached it. The wall clock
 * covers a suspend, and the monotonic clock a backward step.
 */
record Deadline(long nanos, long wallMillis) {
  static Deadline readClocks(Clock clock) {
    return new Deadline(clock.readNanos(), clock.readWallMillis());
  }

  Deadline plusNanos(long durationNanos) {
    return new Deadline(
        nanos + durationNanos, wallMillis + TimeUnit.NANOSECONDS.toMillis(durationNanos));
  }

  boolean isAfter(Deadline other) {
    return nanos - other.nanos > 0 && wallMillis > other.wallMillis;
  }

  Deadline limitTo(Deadline other) {
    return new Deadline(
        nanos + Math.min(0, other.nanos - nanos), Math.min(wallMillis, other.wallMillis));
  }

  Deadline extendTo(Deadline other) {
    return isAfter(other) ? this : other;
  }
}
