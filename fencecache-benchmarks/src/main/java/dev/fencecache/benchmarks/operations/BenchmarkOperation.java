package dev.fencecache.benchmarks.operations;

import dev.fencecache.benchmarks.harness.InFlightWindow;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;

/**
 * A call that one thread repeats as fast as it can.
 *
 * @param keyCount the keys in one call
 * @param inFlightCount the limit on calls in progress; 1 for a blocking call
 * @param call starts one call, which verifies its answers
 */
record BenchmarkOperation(
    String name, int keyCount, int inFlightCount, Supplier<CompletableFuture<?>> call) {
  private static final CompletableFuture<?> COMPLETED = CompletableFuture.completedFuture(true);

  static BenchmarkOperation ofBlocking(String name, int keyCount, Runnable call) {
    return new BenchmarkOperation(
        name,
        keyCount,
        1,
        () -> {
          call.run();
          return COMPLETED;
        });
  }

  /** Runs {@link #repeatCalls} on a new thread. */
  CompletableFuture<Histogram> repeatInBackground(Duration duration) {
    return CompletableFuture.supplyAsync(
        () -> repeatCalls(duration, Long.MAX_VALUE), Thread.ofPlatform().daemon()::start);
  }

  /** Returns the latencies, in nanoseconds, of the calls started within {@code duration}. */
  Histogram repeatCalls(Duration duration, long maxCallCount) {
    var latencies = new ConcurrentHistogram(3);
    var window = new InFlightWindow(inFlightCount);
    long startNanos = System.nanoTime();
    long callCount = 0;
    do {
      window.startCall(
          () -> {
            long callNanos = System.nanoTime();
            return call.get().thenRun(() -> latencies.recordValue(System.nanoTime() - callNanos));
          });
    } while (++callCount < maxCallCount && System.nanoTime() - startNanos < duration.toNanos());
    window.waitUntilEmpty();
    return latencies;
  }
}
