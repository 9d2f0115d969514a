package dev.fencecache.benchmarks.operations;

import dev.fencecache.benchmarks.harness.BenchmarkCluster;
import dev.fencecache.benchmarks.harness.CpuAffinity;
import dev.fencecache.benchmarks.harness.CpuLayout;
import dev.fencecache.benchmarks.harness.CpuMeter;
import dev.fencecache.benchmarks.harness.Dataset;
import dev.fencecache.benchmarks.peers.HitLoad;
import dev.fencecache.client.FenceCacheClient;
import dev.fencecache.core.cluster.Role;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;

/**
 * Saturates one cache node that has a given number of cores with hits, while a client commits other
 * rows, whose fills and invalidations exclude all readers.
 */
public final class CoresBenchmark {
  public static final String HEADER = "cores depth    hits/s  writes/s busy_cores";

  private static final List<Integer> DEPTHS = List.of(16, 1);
  private static final int MAX_CLIENT_CPU_COUNT = 16;
  private static final int WARMUP_RUN_COUNT = 3;
  private static final int RUN_COUNT = 3;
  private static final int READ_ROWS_PER_WRITTEN_ROW = 10;

  private CoresBenchmark() {}

  /** Starts a cluster and prints one line per run. */
  public static void runBenchmark(
      int coreCount, int valueBytes, int rowCount, Duration duration, Consumer<String> output) {
    var layout = new CpuLayout();
    var rows = new Dataset("row:", rowCount, _ -> valueBytes);
    var writtenRows =
        new Dataset("written:", Math.ceilDiv(rowCount, READ_ROWS_PER_WRITTEN_ROW), _ -> valueBytes);
    long memoryBytes = (128L << 20) + 2L * rowCount * (rows.getRowBytes(0) + 64);
    try (var cluster = new BenchmarkCluster(layout, memoryBytes, false, coreCount);
        FenceCacheClient writer = BenchmarkCluster.connectClient(cluster.getDeployment(), 0);
        var load = HitLoad.connectToFilledNode(cluster, rows)) {
      BenchmarkOperation commit = new ClientOperations(writer, writtenRows).createAsyncCommit();
      BitSet clientCpus = selectClientCpus(layout, coreCount);
      for (int runIndex = -WARMUP_RUN_COUNT; runIndex < RUN_COUNT; runIndex++) {
        if (runIndex == 0) {
          pinProcesses(cluster, layout, coreCount, clientCpus);
        }
        for (int depth : DEPTHS) {
          var meter = new CpuMeter(cluster.listProcesses(Role.CACHE));
          long startNanos = System.nanoTime();
          var commits = commit.repeatInBackground(duration);
          long hitCount = load.runReads(depth, duration, clientCpus);
          double seconds = (double) (System.nanoTime() - startNanos) / 1e9;
          double busyCores = meter.readMicros() / 1e6 / seconds;
          long commitCount = commits.join().getTotalCount();
          if (runIndex >= 0) {
            output.accept(
                String.format(
                    Locale.ROOT,
                    "%5d %5d %9.0f %9.0f %10.2f",
                    coreCount,
                    depth,
                    (double) hitCount / seconds,
                    (double) commitCount / seconds,
                    busyCores));
          }
        }
      }
    }
  }

  /** Leaves a third of the CPUs that the node does not use to the database. */
  private static BitSet selectClientCpus(CpuLayout layout, int coreCount) {
    int freeCount = layout.getAllCpus().cardinality() - coreCount;
    var cpus = new BitSet();
    layout.getAllCpus().stream()
        .limit(Math.clamp(freeCount - freeCount / 3L, 1, MAX_CLIENT_CPU_COUNT))
        .forEach(cpus::set);
    return cpus;
  }

  private static void pinProcesses(
      BenchmarkCluster cluster, CpuLayout layout, int coreCount, BitSet clientCpus) {
    BitSet nodeCpus = layout.getServerCpus(coreCount);
    cluster.listProcesses(Role.CACHE).forEach(process -> CpuAffinity.pinProcess(process, nodeCpus));
    BitSet otherCpus = layout.getAllCpus();
    otherCpus.andNot(nodeCpus);
    otherCpus.andNot(clientCpus);
    if (!otherCpus.isEmpty()) {
      cluster
          .listProcesses(Role.PRIMARY_GROUP, Role.RELAY, Role.GATEWAY)
          .forEach(process -> CpuAffinity.pinProcess(process, otherCpus));
    }
  }
}
