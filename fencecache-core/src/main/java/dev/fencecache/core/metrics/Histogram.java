package dev.fencecache.core.metrics;

import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;

/** Counts durations in buckets whose upper bounds double from 125 µs to 4 s. Thread-safe. */
public final class Histogram {
  private static final long FIRST_BOUND_NANOS = 125_000;
  private static final int BOUND_COUNT = 16;

  // The last bucket has no bound.
  private final AtomicLongArray counts = new AtomicLongArray(BOUND_COUNT + 1);
  private final AtomicLong sumNanos = new AtomicLong();

  Histogram() {}

  /** Returns each bucket's inclusive upper bound. */
  public static double[] listBoundSeconds() {
    return IntStream.rangeClosed(0, BOUND_COUNT)
        .mapToDouble(
            index ->
                index == BOUND_COUNT
                    ? Double.POSITIVE_INFINITY
                    : (double) (FIRST_BOUND_NANOS << index) / 1e9)
        .toArray();
  }

  public void recordDuration(long nanos) {
    long multiple = Math.max(0, nanos - 1) / FIRST_BOUND_NANOS;
    counts.incrementAndGet(Math.min(BOUND_COUNT, Long.SIZE - Long.numberOfLeadingZeros(multiple)));
    sumNanos.addAndGet(nanos);
  }

  /** Returns each bucket's own count. */
  public long[] copyCounts() {
    return IntStream.range(0, counts.length()).mapToLong(counts::get).toArray();
  }

  public double getSumSeconds() {
    return (double) sumNanos.get() / 1e9;
  }
}
