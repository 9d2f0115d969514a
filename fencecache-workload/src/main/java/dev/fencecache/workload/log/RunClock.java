package dev.fencecache.workload.log;

import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.locks.LockSupport;

/**
 * Microseconds since the start of the run, on the monotonic clock that all processes of one machine
 * share. Steps of the wall clock after its creation do not affect it.
 */
public record RunClock(long startNanos) implements RunTime {
  public static RunClock startAt(Instant startTime) {
    return new RunClock(Duration.between(Instant.now(), startTime).toNanos() + System.nanoTime());
  }

  @Override
  public long readMicros() {
    return Math.floorDiv(System.nanoTime() - startNanos, 1000);
  }

  @Override
  public void sleepUntil(long timeMicros) {
    for (long now = readMicros(); now < timeMicros; now = readMicros()) {
      LockSupport.parkNanos((timeMicros - now) * 1000);
      if (Thread.currentThread().isInterrupted()) {
        throw new IllegalStateException(
            "the thread was interrupted while it waited for timeMicros=" + timeMicros);
      }
    }
  }
}
