package dev.fencecache.store.raft;

import dev.fencecache.core.runtime.Clock;
import java.time.Duration;

/**
 * Times a fixed calculation. Each step needs the previous one's result and no memory, so the
 * duration follows the processor's clock rate, and hardly the other threads' work. Not thread-safe.
 */
final class ProcessorBenchmark {
  /** The duration at about 1.4 GHz, with four cycles per step. */
  static final Duration REFERENCE_DURATION = Duration.ofNanos(70_000);

  private static final int STEP_COUNT = 25_000;
  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

  private final Clock clock;
  private long state = 1;

  ProcessorBenchmark(Clock clock) {
    this.clock = clock;
  }

  long measureNanos() {
    long startedAtNanos = clock.readNanos();
    long value = state;
    for (int step = 0; step < STEP_COUNT; step++) {
      value = value * MULTIPLIER + (value >>> 29);
    }
    state = value;
    return clock.readNanos() - startedAtNanos;
  }
}
