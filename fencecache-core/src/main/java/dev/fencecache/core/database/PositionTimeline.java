package dev.fencecache.core.database;

import dev.fencecache.core.runtime.Clock;
import java.time.Duration;
import java.util.ArrayDeque;

/** Samples when this instance reached which position, on the local monotonic clock. */
public final class PositionTimeline {
  private static final int SAMPLES_PER_RETENTION = 750;

  private record Sample(long atNanos, long position) {}

  private final Clock clock;
  private final long retentionNanos;
  private final ArrayDeque<Sample> samples = new ArrayDeque<>();

  public PositionTimeline(Clock clock, Duration retention) {
    this.clock = clock;
    this.retentionNanos = retention.toNanos();
  }

  public void recordPosition(long position) {
    long nowNanos = clock.readNanos();
    long intervalNanos = Math.max(1, retentionNanos / SAMPLES_PER_RETENTION);
    if (!samples.isEmpty()
        && samples.getLast().atNanos / intervalNanos == nowNanos / intervalNanos) {
      samples.removeLast();
    }
    samples.addLast(new Sample(nowNanos, position));
    // The newest expired sample stays: it is the answer for an age equal to the retention.
    Sample oldest = samples.removeFirst();
    while (!samples.isEmpty() && nowNanos - samples.getFirst().atNanos >= retentionNanos) {
      oldest = samples.removeFirst();
    }
    samples.addFirst(oldest);
  }

  /** Returns the highest position sampled at least {@code age} ago, or 0. */
  public long findPosition(Duration age) {
    long cutoffNanos = clock.readNanos() - age.toNanos();
    long position = 0;
    for (Sample sample : samples) {
      if (sample.atNanos - cutoffNanos > 0) {
        break;
      }
      position = sample.position;
    }
    return position;
  }

  public void clear() {
    samples.clear();
  }
}
