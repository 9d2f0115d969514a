package dev.fencecache.postgres.failover;

import dev.fencecache.core.runtime.Clock;
import java.time.Duration;

/** A clock that only the test advances. */
final class ManualClock implements Clock {
  private long nanos;

  void advanceTime(Duration duration) {
    nanos += duration.toNanos();
  }

  @Override
  public long readNanos() {
    return nanos;
  }

  @Override
  public long readWallMillis() {
    return Duration.ofNanos(nanos).toMillis();
  }
}
