package dev.fencecache.core.runtime;

import java.time.Duration;
import java.util.concurrent.TimeUnit;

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

  public ClockReading plusNanos(long durationNanos) {
    return new ClockReading(
        nanos + durationNanos, wallMillis + TimeUnit.NANOSECONDS.toMillis(durationNanos));
  }

  /** Returns whether both clocks are ahead. A deadline has passed once either clock reaches it. */
  public boolean isAfter(ClockReading other) {
    return nanos - other.nanos > 0 && wallMillis > other.wallMillis;
  }

  /** Returns the earlier value of each clock. */
  public ClockReading limitTo(ClockReading other) {
    return new ClockReading(
        nanos + Math.min(0, other.nanos - nanos), Math.min(wallMillis, other.wallMillis));
  }

  /** Returns {@code other}, unless this reading is after it. */
  public ClockReading extendTo(ClockReading other) {
    return isAfter(other) ? this : other;
  }
}
