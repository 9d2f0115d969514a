package dev.fencecache.benchmarks.overload;

import dev.fencecache.benchmarks.harness.BenchmarkCluster;
import dev.fencecache.benchmarks.harness.CpuAffinity;
import dev.fencecache.benchmarks.harness.CpuLayout;
import dev.fencecache.benchmarks.harness.Dataset;
import dev.fencecache.core.cluster.Role;
import dev.fencecache.launcher.config.ByteSize;
import dev.fencecache.launcher.config.ClusterConfig;
import dev.fencecache.launcher.config.Topology;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;

/**
 * Pins the cache nodes to one CPU, measures their capacity with a fixed concurrency, and then
 * offers multiples of it. Half of the capacity follows each overload. The capacity is the highest
 * rate that the nodes have answered in any phase.
 *
 * @param duration the length of each overload
 */
public record NodeOverloadBenchmark(
    int nodeCount, int clientCount, int valueBytes, Duration duration) {
  // Many times the default size of a near cache.
  private static final int TABLE_BYTES = 320 << 20;
  private static final int MAX_ROW_COUNT = 300_000;
  private static final List<Integer> CONCURRENCIES = List.of(256, 1024, 4096);
  private static final Duration WARM_UP_DURATION = Duration.ofSeconds(15);
  private static final Duration CAPACITY_DURATION = Duration.ofSeconds(5);
  private static final Duration RECOVERY_DURATION = Duration.ofSeconds(5);

  /** Prints each phase as it ends, and then a summary. */
  public void runBenchmark(List<Integer> loadFactors, Consumer<String> output) {
    var layout = new CpuLayout();
    var rows =
        new Dataset("row:", Math.min(MAX_ROW_COUNT, TABLE_BYTES / valueBytes), _ -> valueBytes);
    try (var cluster =
        new BenchmarkCluster(
            layout,
            new Topology(Topology.PRIMARY_GROUP_SIZE, 0, 1, nodeCount, 0),
            ClusterConfig.builder()
                .copyCount(Math.min(2, nodeCount))
                .storeHeap(new ByteSize(4L << 30))
                .cacheMemory(new ByteSize(2L * TABLE_BYTES))
                .cacheThreads(1)
                .authentication(true)
                .tls(true))) {
      cluster.commitRows(rows);
      cluster.readRows(rows);
      try (var load = new ReadLoad(cluster, rows, clientCount)) {
        output.accept("warm-up " + load.runClosedLoop(CONCURRENCIES.getFirst(), WARM_UP_DURATION));
        pinProcesses(cluster, layout);
        double capacity = 0;
        for (int concurrency : CONCURRENCIES) {
          ReadLoad.Result result = load.runClosedLoop(concurrency, CAPACITY_DURATION);
          output.accept("concurrency=" + concurrency + " " + result);
          capacity = Math.max(capacity, result.nodeAnswersPerSecond());
        }
        var runs = new ArrayList<OverloadRun>();
        for (int factor : loadFactors) {
          runs.add(runOverload(load, capacity, factor, output));
          capacity = Math.max(capacity, runs.getLast().findMaxAnswersPerSecond());
        }
        load.checkValues();
        output.accept(String.format(Locale.ROOT, "capacity=%.0f/s wrong_values=0", capacity));
        for (OverloadRun run : runs) {
          output.accept(run.formatSummary(capacity));
        }
      }
    }
  }

  private OverloadRun runOverload(
      ReadLoad load, double capacity, int factor, Consumer<String> output) {
    ReadLoad.Result overload = load.runOpenLoop(factor * capacity, duration);
    ReadLoad.Result recovery = load.runOpenLoop(capacity / 2, RECOVERY_DURATION);
    ReadLoad.Result recovered = load.runOpenLoop(capacity / 2, RECOVERY_DURATION);
    output.accept("load=" + factor + "x " + overload);
    output.accept("recovery " + recovery);
    output.accept("recovered " + recovered);
    return new OverloadRun(factor, overload, recovery, recovered);
  }

  private record OverloadRun(
      int factor, ReadLoad.Result overload, ReadLoad.Result recovery, ReadLoad.Result recovered) {
    double findMaxAnswersPerSecond() {
      return Math.max(
          overload.nodeAnswersPerSecond(),
          Math.max(recovery.nodeAnswersPerSecond(), recovered.nodeAnswersPerSecond()));
    }

    String formatSummary(double capacity) {
      return String.format(
          Locale.ROOT,
          "load=%dx offered=%.1fx answered=%.0f%% p50_ms=%d p99_ms=%d refusal_p99_ms=%d timeouts=%d"
              + " failed_first_5s=%d failed_after_5s=%d",
          factor,
          overload.offeredPerSecond() / capacity,
          100 * overload.nodeAnswersPerSecond() / capacity,
          overload.answerP50Millis(),
          overload.answerP99Millis(),
          overload.refusalP99Millis(),
          overload.failureCount() - overload.refusalCount(),
          recovery.failureCount(),
          recovered.failureCount());
    }
  }

  private static void pinProcesses(BenchmarkCluster cluster, CpuLayout layout) {
    BitSet nodeCpus = layout.getServerCpus(1);
    BitSet otherCpus = layout.getAllCpus();
    otherCpus.andNot(nodeCpus);
    cluster.listProcesses(Role.CACHE).forEach(process -> CpuAffinity.pinProcess(process, nodeCpus));
    cluster
        .listProcesses(Role.PRIMARY_GROUP, Role.RELAY)
        .forEach(process -> CpuAffinity.pinProcess(process, otherCpus));
    CpuAffinity.pinProcess(ProcessHandle.current(), otherCpus);
  }
}
