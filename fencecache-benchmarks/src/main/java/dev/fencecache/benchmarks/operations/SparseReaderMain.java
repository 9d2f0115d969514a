package dev.fencecache.benchmarks.operations;

import dev.fencecache.benchmarks.harness.BenchmarkCluster;
import dev.fencecache.benchmarks.harness.Dataset;
import dev.fencecache.client.FenceCacheClient;
import dev.fencecache.core.runtime.Permission;
import dev.fencecache.launcher.config.Deployment;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/**
 * An application of {@link SparseReadsBenchmark}: reads random rows in an open loop, and checks
 * them.
 */
public final class SparseReaderMain {
  static final Dataset ROWS = new Dataset("row:", 50_000, _ -> 512);

  private SparseReaderMain() {}

  /**
   * Takes the configuration file, the reads per second, the window count and a window's
   * milliseconds. Prints a line once connected, and the latencies after each window.
   */
  public static void main(String[] arguments) throws IOException {
    double meanIntervalNanos = 1e9 / Integer.parseInt(arguments[1]);
    long windowNanos = TimeUnit.MILLISECONDS.toNanos(Long.parseLong(arguments[3]));
    try (FenceCacheClient client =
        Deployment.load(Path.of(arguments[0]))
            .createClientBuilder(Permission.READ)
            .nearCacheBytes(0)
            .connectTimeout(BenchmarkCluster.TIMEOUT)
            .build()) {
      var latencies = new Recorder(2);
      var failureCount = new AtomicLong();
      var random = new SplittableRandom();
      System.out.println("connected");
      long dueNanos = System.nanoTime();
      for (int window = Integer.parseInt(arguments[2]); window > 0; window--) {
        for (long endNanos = dueNanos + windowNanos; dueNanos - endNanos < 0; ) {
          dueNanos += (long) (random.nextExponential() * meanIntervalNanos);
          LockSupport.parkNanos(dueNanos - System.nanoTime());
          startRead(client, dueNanos, latencies, failureCount);
        }
        Histogram result = latencies.getIntervalHistogram();
        System.out.printf(
            "p50_us=%d p99_us=%d failure_count=%d%n",
            result.getValueAtPercentile(50) / 1000,
            result.getValueAtPercentile(99) / 1000,
            failureCount.getAndSet(0));
      }
      // The parent reads this process's CPU time before it closes the pipe.
      System.in.transferTo(OutputStream.nullOutputStream());
    }
  }

  private static void startRead(
      FenceCacheClient client, long dueNanos, Recorder latencies, AtomicLong failureCount) {
    int id = ROWS.drawUniformId();
    var _ =
        client
            .getAsync(ROWS.encodeKey(id))
            .thenAccept(
                result -> {
                  ROWS.checkValue(id, result.getValueBuffer());
                  latencies.recordValue(Math.max(0, System.nanoTime() - dueNanos));
                })
            .exceptionally(
                _ -> {
                  failureCount.incrementAndGet();
                  return null;
                });
  }
}
