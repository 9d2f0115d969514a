package dev.fencecache.gateway.connection;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Moves active connections to the event loops that a {@link LoopScaler} selects. Confined to one
 * event loop.
 */
public final class LoopBalancer {
  /** The interval at which {@link #balanceConnections} must be called. */
  public static final Duration INTERVAL = Duration.ofMillis(50);

  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private final ConnectionTotals totals;
  private final List<ConnectionRegistry> registries;
  private final LoopScaler scaler;
  private final long[] threadIds;
  private final long[] cpuNanos;
  private long sampledAtNanos = System.nanoTime();

  /** Balances the loops of {@code totals}, of which at least {@code minLoopCount} are in use. */
  public LoopBalancer(ConnectionTotals totals, int minLoopCount) {
    this.totals = totals;
    registries = List.copyOf(totals.getRegistries());
    scaler = new LoopScaler(minLoopCount, registries.size());
    threadIds =
        registries.stream()
            .mapToLong(
                registry ->
                    registry
                        .getEventLoop()
                        .submit(() -> Thread.currentThread().threadId())
                        .syncUninterruptibly()
                        .getNow())
            .toArray();
    cpuNanos = LongStream.of(threadIds).map(THREADS::getThreadCpuTime).toArray();
    totals.getMetrics().registerGauge("gateway_active_threads", totals::getActiveLoopCount);
  }

  public void balanceConnections() {
    scaler.addSample(measureUtilizations());
    totals.setActiveLoopCount(scaler.getLoopCount());
    int[] counts =
        registries.stream().mapToInt(ConnectionRegistry::takeActiveConnectionCount).toArray();
    int totalCount = IntStream.of(counts).sum();
    double[] surpluses = new double[counts.length];
    Arrays.setAll(surpluses, index -> counts[index] - scaler.computeShare(index, totalCount));
    while (true) {
      int source = 0;
      int target = 0;
      for (int index = 1; index < surpluses.length; index++) {
        source = surpluses[index] > surpluses[source] ? index : source;
        target = surpluses[index] < surpluses[target] ? index : target;
      }
      // Which connections are active varies between samples, and a small difference is noise.
      if (surpluses[source] - surpluses[target] <= 1 + counts[target] / 8.0) {
        return;
      }
      surpluses[source]--;
      surpluses[target]++;
      registries.get(source).requestMove(registries.get(target));
    }
  }

  private double[] measureUtilizations() {
    long nowNanos = System.nanoTime();
    double[] utilizations = new double[threadIds.length];
    for (int index = 0; index < threadIds.length; index++) {
      long nanos = THREADS.getThreadCpuTime(threadIds[index]);
      utilizations[index] =
          (double) (nanos - cpuNanos[index]) / Math.max(1, nowNanos - sampledAtNanos);
      cpuNanos[index] = nanos;
    }
    sampledAtNanos = nowNanos;
    return utilizations;
  }
}
