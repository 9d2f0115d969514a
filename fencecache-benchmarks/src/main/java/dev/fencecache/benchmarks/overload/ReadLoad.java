package dev.fencecache.benchmarks.overload;

import dev.fencecache.benchmarks.harness.BenchmarkCluster;
import dev.fencecache.benchmarks.harness.CpuMeter;
import dev.fencecache.benchmarks.harness.Dataset;
import dev.fencecache.benchmarks.harness.LoadThreads;
import dev.fencecache.client.FenceCacheClient;
import dev.fencecache.client.exception.OverloadedException;
import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.runtime.Permission;
import dev.fencecache.launcher.config.Deployment;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;
import org.jspecify.annotations.Nullable;

/** Reads uniformly drawn rows through clients with default settings, and checks each value. */
final class ReadLoad implements AutoCloseable {
  private static final long TICK_NANOS = 200_000;

  /**
   * The reads that ended during one phase.
   *
   * @param nodeAnswersPerSecond excludes the answers of near caches and of the database
   * @param failureCount includes {@code refusalCount}
   */
  record Result(
      double offeredPerSecond,
      double nodeAnswersPerSecond,
      double nodeBusyCores,
      long answerCount,
      long failureCount,
      long refusalCount,
      long answerP50Millis,
      long answerP99Millis,
      long refusalP99Millis,
      Map<String, LongAdder> failuresByMessage) {}

  private final Dataset rows;
  private final List<ProcessHandle> nodes;
  private final List<Caller> callers;
  private final LongAdder offeredCount = new LongAdder();
  private volatile Map<String, LongAdder> failuresByMessage = new ConcurrentHashMap<>();
  private volatile @Nullable RuntimeException valueError;

  ReadLoad(BenchmarkCluster cluster, Dataset rows, int clientCount) {
    Deployment deployment = cluster.getDeployment();
    nodes = cluster.listProcesses(Role.CACHE);
    this.rows = rows;
    callers =
        Stream.generate(() -> new Caller(deployment.createClientBuilder(Permission.READ).build()))
            .limit(clientCount)
            .toList();
  }

  /** Keeps {@code concurrency} reads in progress over all clients. */
  Result runClosedLoop(int concurrency, Duration duration) {
    return runPhase(
        duration, caller -> caller.runClosedLoop(concurrency / callers.size(), duration));
  }

  /** Starts reads at a fixed rate, whatever happens to earlier ones. */
  Result runOpenLoop(double readsPerSecond, Duration duration) {
    return runPhase(
        duration, caller -> caller.runOpenLoop(readsPerSecond / callers.size(), duration));
  }

  /** Throws if any answer so far had a wrong value. */
  void checkValues() {
    if (valueError != null) {
      throw valueError;
    }
  }

  @Override
  public void close() {
    callers.forEach(caller -> caller.client.close());
  }

  private Result runPhase(Duration duration, Consumer<Caller> task) {
    long previousHitCount = countNodeAnswers();
    var meter = new CpuMeter(nodes);
    var nextIndex = new AtomicInteger();
    LoadThreads.sumResults(
        callers.size(),
        () -> {
          task.accept(callers.get(nextIndex.getAndIncrement()));
          return 0;
        });
    long hitCount = countNodeAnswers() - previousHitCount;
    var answers = new Histogram(2);
    var refusals = new Histogram(2);
    for (Caller caller : callers) {
      answers.add(caller.answerMillis.getIntervalHistogram());
      refusals.add(caller.refusalMillis.getIntervalHistogram());
    }
    Map<String, LongAdder> failures = failuresByMessage;
    failuresByMessage = new ConcurrentHashMap<>();
    double seconds = (double) duration.toNanos() / 1e9;
    return new Result(
        Math.rint((double) offeredCount.sumThenReset() / seconds),
        Math.rint((double) hitCount / seconds),
        Math.rint(meter.readMicros() / 1e4 / seconds) / 100,
        answers.getTotalCount(),
        failures.values().stream().mapToLong(LongAdder::sum).sum(),
        refusals.getTotalCount(),
        answers.getValueAtPercentile(50),
        answers.getValueAtPercentile(99),
        refusals.getValueAtPercentile(99),
        failures);
  }

  private long countNodeAnswers() {
    return callers.stream()
        .mapToLong(caller -> caller.client.getStatistics().cacheHitCount())
        .sum();
  }

  private final class Caller {
    final FenceCacheClient client;
    final Recorder answerMillis = new Recorder(2);
    final Recorder refusalMillis = new Recorder(2);

    Caller(FenceCacheClient client) {
      this.client = client;
    }

    void runClosedLoop(int concurrency, Duration duration) {
      var permits = new Semaphore(concurrency);
      long endNanos = System.nanoTime() + duration.toNanos();
      while (System.nanoTime() - endNanos < 0) {
        permits.acquireUninterruptibly();
        startRead(System.nanoTime(), permits::release);
      }
    }

    void runOpenLoop(double readsPerSecond, Duration duration) {
      long startNanos = System.nanoTime();
      long endNanos = startNanos + duration.toNanos();
      long startedCount = 0;
      for (long nowNanos; (nowNanos = System.nanoTime()) - endNanos < 0; ) {
        long dueNanos = startNanos + (long) ((double) startedCount * 1e9 / readsPerSecond);
        if (dueNanos - nowNanos > 0) {
          LockSupport.parkNanos(TICK_NANOS);
        } else {
          startedCount++;
          startRead(dueNanos, () -> {});
        }
      }
    }

    private void startRead(long dueNanos, Runnable onEnd) {
      int id = rows.drawUniformId();
      offeredCount.increment();
      // Unlike whenComplete, handle wraps no failure in an exception with a stack trace.
      var _ =
          client
              .getAsync(rows.formatKey(id))
              .handle(
                  (result, error) -> {
                    long millis = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - dueNanos);
                    if (error == null) {
                      answerMillis.recordValue(millis);
                      try {
                        rows.checkValue(id, result.getValueBuffer());
                      } catch (RuntimeException e) {
                        valueError = e;
                      }
                    } else {
                      failuresByMessage
                          .computeIfAbsent(String.valueOf(error.getMessage()), _ -> new LongAdder())
                          .increment();
                      if (error instanceof OverloadedException) {
                        refusalMillis.recordValue(millis);
                      }
                    }
                    onEnd.run();
                    return null;
                  });
    }
  }
}
