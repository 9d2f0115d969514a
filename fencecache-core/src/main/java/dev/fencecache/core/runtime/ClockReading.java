package dev.fencecache.core.runtime;

import java.time.Duration;

/** Both clocks at one moment. The wall clock covers a suspend, and the other a backward step. */
public record ClockReading(long nanos, long wallMillis) {
  public static ClockReading of(Clock clock) {
    return new ClockReading(clock.readNanos(), clock.readWallMillis());
  }

  /** Returns whether either clock has advanced by more than {@code age}. */
  public boolean isOlderThan(Duration age, Clock clock) {
    return clock.readNanos() - nanos > age.toNanos()
        || clock.readWallMillis() - wallMillis > age.toMillis();
  }
}
