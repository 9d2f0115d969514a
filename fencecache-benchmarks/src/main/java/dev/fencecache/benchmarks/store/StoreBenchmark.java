package dev.fencecache.benchmarks.store;

import dev.fencecache.client.FenceCacheClient;
import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.runtime.InjectedFaults;
import dev.fencecache.core.runtime.Permission;
import dev.fencecache.launcher.LocalCluster;
import dev.fencecache.launcher.config.ByteSize;
import dev.fencecache.launcher.config.ClusterConfig;
import dev.fencecache.launcher.process.Polling;
import dev.fencecache.server.admin.NodeStatus;
import java.io.File;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.HdrHistogram.Histogram;

/** Measures commits through the client on a local primary group with replicas and no caches. */
public final class StoreBenchmark {
  private static final Duration START_TIMEOUT = Duration.ofMinutes(5);
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration RESTART_DELAY = Duration.ofSeconds(5);
  private static final String HEADER =
      "writes/s  failed  p50_ms  p99_ms p999_ms  max_ms | cpu_us/write: leader followers replicas | member_rss_mb replica_rss_mb disk_mb term";

  /** What happens to the leader halfway through each interval after the first. */
  public enum Fault {
    NONE,
    KILL,
    PAUSE,
    STOP,
    /** Kills the leader only once, and starts it again 5 s later under load. */
    RESTART
  }

  /**
   * The size of the cluster, its data and the load.
   *
   * @param linkDelay if positive, each node has its own loopback address and delays what it sends,
   *     as on separate machines
   */
  public record Settings(
      int replicaCount,
      ByteSize storeHeap,
      List<String> jvmOptions,
      boolean tls,
      Duration linkDelay,
      RowGenerator rows,
      int writesPerSecond,
      Duration interval,
      int intervalCount,
      Fault fault) {}

  private final Settings settings;
  private final LocalCluster cluster;
  private final CommitLoad load;
  private final Consumer<String> output;

  private StoreBenchmark(
      Settings settings, LocalCluster cluster, CommitLoad load, Consumer<String> output) {
    this.settings = settings;
    this.cluster = cluster;
    this.load = load;
    this.output = output;
  }

  /** Runs the benchmark in a new cluster in {@code dataDirectory}, with one line per interval. */
  public static void runBenchmark(Settings settings, Path dataDirectory, Consumer<String> output) {
    ClusterConfig.Builder config =
        ClusterConfig.builder()
            .storeHeap(settings.storeHeap())
            .tls(settings.tls())
            .faultInjection(true)
            .jvmOptions(
                Map.of(
                    Role.PRIMARY_GROUP,
                    settings.jvmOptions(),
                    Role.REPLICA,
                    settings.jvmOptions()));
    try (var store =
        new StoreCluster(
            dataDirectory, settings.replicaCount(), config, !settings.linkDelay().isZero())) {
      LocalCluster cluster = store.getCluster();
      var delay =
          new InjectedFaults(
              Set.of(), settings.linkDelay().toMillis(), 0, 0, InjectedFaults.UNTHROTTLED);
      cluster.getNodeIds().forEach(id -> cluster.setFaults(id, delay));
      cluster.startAll(START_TIMEOUT);
      try (FenceCacheClient client =
          cluster
              .getDeployment()
              .createClientBuilder(Permission.COMMIT)
              .timeout(REQUEST_TIMEOUT)
              .build()) {
        new StoreBenchmark(settings, cluster, new CommitLoad(client, settings.rows()), output)
            .measureIntervals();
      }
    }
  }

  private void measureIntervals() {
    printDuration("Loaded " + settings.rows().rowCount() + " rows", load::loadRows);
    output.accept(HEADER);
    CompletableFuture<Void> restart = CompletableFuture.completedFuture(null);
    boolean restartsOnce = settings.fault() == Fault.RESTART;
    for (int index = 0; index < settings.intervalCount(); index++) {
      if (restartsOnce && index == 1) {
        restart = scheduleFault(Fault.RESTART, cluster.findLeader().orElseThrow());
      }
      measureInterval(index == 0 || restartsOnce ? Fault.NONE : settings.fault());
    }
    restart.join();
  }

  private CompletableFuture<Void> scheduleFault(Fault fault, String leaderId) {
    return CompletableFuture.runAsync(
        () -> injectFault(fault, leaderId),
        CompletableFuture.delayedExecutor(settings.interval().toNanos() / 2, TimeUnit.NANOSECONDS));
  }

  private void measureInterval(Fault fault) {
    String leaderId = cluster.findLeader().orElseThrow();
    Map<String, NodeStatus> before = cluster.fetchStatuses(REQUEST_TIMEOUT);
    CompletableFuture<Void> injection = scheduleFault(fault, leaderId);
    CommitLoad.Result result = load.commitRows(settings.writesPerSecond(), settings.interval());
    injection.join();
    if (fault == Fault.PAUSE) {
      cluster.resumeNode(leaderId);
    }
    printRow(result, leaderId, before, cluster.fetchStatuses(REQUEST_TIMEOUT));
    if (fault != Fault.NONE) {
      restartNode(leaderId);
    }
  }

  private void restartNode(String nodeId) {
    cluster.startNode(nodeId);
    printDuration(
        nodeId + " caught up", () -> cluster.waitUntilServing(List.of(nodeId), START_TIMEOUT));
  }

  private void injectFault(Fault fault, String leaderId) {
    switch (fault) {
      case NONE -> {}
      case KILL -> cluster.killNode(leaderId);
      case PAUSE -> cluster.pauseNode(leaderId);
      case STOP -> cluster.stopNode(leaderId);
      case RESTART -> {
        cluster.killNode(leaderId);
        Polling.sleep(RESTART_DELAY);
        restartNode(leaderId);
      }
    }
  }

  private void printRow(
      CommitLoad.Result result,
      String leaderId,
      Map<String, NodeStatus> before,
      Map<String, NodeStatus> after) {
    Histogram latencies = result.latencyNanos();
    double writeCount = (double) latencies.getTotalCount();
    double leaderMicros = sumCpuMicros(before, after, node -> node.id().equals(leaderId));
    double groupMicros = sumCpuMicros(before, after, node -> node.role() == Role.PRIMARY_GROUP);
    output.accept(
        String.format(
            Locale.ROOT,
            "%8.0f %7d %7.1f %7.1f %7.1f %7.1f | %20.1f %9.1f %8.1f | %13d %14d %7d %4.0f",
            writeCount * 1e9 / (double) result.elapsedNanos(),
            result.failedCount(),
            (double) latencies.getValueAtPercentile(50) / 1e6,
            (double) latencies.getValueAtPercentile(99) / 1e6,
            (double) latencies.getValueAtPercentile(99.9) / 1e6,
            (double) latencies.getMaxValue() / 1e6,
            leaderMicros / writeCount,
            (groupMicros - leaderMicros) / writeCount,
            sumCpuMicros(before, after, node -> node.role() == Role.REPLICA) / writeCount,
            findMaxResidentBytes(after, Role.PRIMARY_GROUP) / 1_000_000,
            findMaxResidentBytes(after, Role.REPLICA) / 1_000_000,
            sumFileBytes(cluster.getDirectory().getNodeDirectory(leaderId).toFile()) / 1_000_000,
            after.values().stream()
                .filter(node -> node.role() == Role.PRIMARY_GROUP)
                .mapToDouble(node -> node.getMetric("raft_term"))
                .max()
                .orElse(0)));
  }

  private void printDuration(String label, Runnable action) {
    long startNanos = System.nanoTime();
    action.run();
    output.accept(
        String.format(
            Locale.ROOT, "%s in %.1f s", label, (double) (System.nanoTime() - startNanos) / 1e9));
  }

  private static double sumCpuMicros(
      Map<String, NodeStatus> before,
      Map<String, NodeStatus> after,
      Predicate<NodeStatus> selector) {
    long cpuNanos = 0;
    for (NodeStatus node : after.values()) {
      if (selector.test(node)) {
        cpuNanos += node.cpuNanos() - before.getOrDefault(node.id(), node).cpuNanos();
      }
    }
    return (double) cpuNanos / 1e3;
  }

  private static long findMaxResidentBytes(Map<String, NodeStatus> statuses, Role role) {
    return statuses.values().stream()
        .filter(node -> node.role() == role)
        .mapToLong(NodeStatus::residentBytes)
        .max()
        .orElse(0);
  }

  /** Unlike {@code Files.walk}, tolerates files that the node deletes meanwhile. */
  private static long sumFileBytes(File file) {
    File[] children = file.listFiles();
    return children == null
        ? file.length()
        : Arrays.stream(children).mapToLong(StoreBenchmark::sumFileBytes).sum();
  }
}
