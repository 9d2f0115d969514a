package dev.fencecache.gateway.connection;

import dev.fencecache.transport.NettyRuntime;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Moves active connections to the event loops that a {@link LoopScaler} selects. Confined to one
 * event loop.
 */
public final class LoopBalancer {
  /** The interval at which {@link #balanceConnections} must be called. */
  public static final Duration INTERVAL = Duration.ofMillis(50);

  private final ConnectionTotals totals;
  private final List<ConnectionRegistry> registries;
  private final LoopScaler scaler;
  private final List<NettyRuntime> loops;
  private long sampledAtNanos = System.nanoTime();

  /**
   * Balances {@code loops}, which are those of {@code totals}, of which at least {@code
   * minLoopCount} are in use.
   */
  public LoopBalancer(ConnectionTotals totals, List<NettyRuntime> loops, int minLoopCount) {
    this.totals = totals;
    registries = List.copyOf(totals.getRegistries());
    scaler = new LoopScaler(minLoopCount, registries.size());
    this.loops = loops;
    loops.forEach(NettyRuntime::takeBusyNanos);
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
    double intervalNanos = (double) Math.max(1, nowNanos - sampledAtNanos);
    sampledAtNanos = nowNanos;
    return loops.stream()
        .mapToDouble(loop -> Math.min(1, loop.takeBusyNanos() / intervalNanos))
        .toArray();
  }
}
