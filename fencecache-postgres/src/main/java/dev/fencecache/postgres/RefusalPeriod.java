package dev.fencecache.postgres;

import dev.fencecache.core.runtime.Clock;
import java.time.Duration;

/** Measures for how long refusals have followed each other. Confined to the event loop. */
final class RefusalPeriod {
  /** A gap of this length ends the period. A client's longest delay between retries is as long. */
  private static final long MIN_GAP_NANOS = Duration.ofSeconds(1).toNanos();

  private final Clock clock;
  private final long sustainedNanos;
  private long firstRefusalNanos;
  private long lastRefusalNanos;

  /** Refusals are sustained once they have lasted for {@code sustainedDuration}. */
  RefusalPeriod(Clock clock, Duration sustainedDuration) {
    this.clock = clock;
    sustainedNanos = sustainedDuration.toNanos();
    lastRefusalNanos = clock.readNanos() - MIN_GAP_NANOS;
  }

  /** Records a refusal, and returns whether they are sustained. */
  boolean recordRefusal() {
    long nowNanos = clock.readNanos();
    if (nowNanos - lastRefusalNanos >= MIN_GAP_NANOS) {
      firstRefusalNanos = nowNanos;
    }
    lastRefusalNanos = nowNanos;
    return nowNanos - firstRefusalNanos >= sustainedNanos;
  }
}
