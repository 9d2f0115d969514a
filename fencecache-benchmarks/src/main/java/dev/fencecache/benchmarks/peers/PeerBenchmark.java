package dev.fencecache.benchmarks.peers;

import dev.fencecache.benchmarks.harness.BenchmarkCluster;
import dev.fencecache.benchmarks.harness.CpuMeter;
import dev.fencecache.benchmarks.harness.Dataset;
import dev.fencecache.core.cluster.Role;
import dev.fencecache.workload.peer.PeerProgram;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;

/** Compares fencecache with Valkey and memcached on equal CPUs, memory, page size and data. */
public final class PeerBenchmark {
  private static final int VALUE_BYTES = 1024;
  private static final int ROWS_PER_LOCAL_ENTRY = 10;
  private static final int MAX_GATEWAY_ROW_COUNT = 100_000;
  private static final long MIN_MEMORY_BYTES = 128L << 20;
  private static final int MAX_FILL_PASS_COUNT = 10;

  private final PeerSettings settings;
  private final Dataset rows;
  private final BenchmarkCluster cluster;
  private final Endpoint node;

  private PeerBenchmark(PeerSettings settings, BenchmarkCluster cluster) {
    this.settings = settings;
    this.cluster = cluster;
    rows = createRows(settings.rowCount());
    node = createNodeEndpoint(cluster, cluster.commitRows(rows));
  }

  /** Runs the selected comparisons. A wrong or missing answer ends them with an exception. */
  public static void runComparisons(PeerSettings settings, Consumer<Comparison> resultConsumer) {
    // A missing server must end the benchmark before the first comparison.
    for (PeerProgram program : PeerProgram.values()) {
      program.findOrInstallExecutable();
    }
    List<ComparisonKind> timedKinds =
        settings.kinds().stream()
            .filter(kind -> kind != ComparisonKind.ENTRY_OVERHEAD)
            .sorted()
            .toList();
    if (!timedKinds.isEmpty()) {
      try (var cluster =
          new BenchmarkCluster(settings.layout(), computeMemoryBytes(settings), false)) {
        var benchmark = new PeerBenchmark(settings, cluster);
        timedKinds.forEach(kind -> resultConsumer.accept(benchmark.compareSpeed(kind)));
      }
    }
    if (settings.kinds().contains(ComparisonKind.ENTRY_OVERHEAD)) {
      resultConsumer.accept(EntryOverhead.compareServers(settings));
    }
  }

  static Dataset createRows(int rowCount) {
    return new Dataset("row:", rowCount, _ -> VALUE_BYTES);
  }

  static Endpoint createNodeEndpoint(BenchmarkCluster cluster, long historyId) {
    return new Endpoint(
        Comparison.OUR_NAME,
        cluster.listProcesses(Role.CACHE).getFirst(),
        cluster.getMember(Role.CACHE).port(),
        null,
        new NodeProtocol(historyId));
  }

  private static long computeMemoryBytes(PeerSettings settings) {
    return Math.max(MIN_MEMORY_BYTES, 2L * VALUE_BYTES * settings.rowCount());
  }

  private Comparison compareSpeed(ComparisonKind kind) {
    cluster.unpinNodes();
    fillNode(cluster, node, rows);
    // A cache node's entries are on huge pages, and a gateway's heap is not.
    boolean hugePages = kind != ComparisonKind.GATEWAY_RESP;
    try (var valkey =
        new RunningPeer(
            PeerProgram.VALKEY,
            Transport.UNIX_SOCKET,
            computeMemoryBytes(settings),
            hugePages,
            settings)) {
      return switch (kind) {
        case CLIENT_NEAR_CACHE ->
            compareClients(kind, valkey, rows.getRowCount() / ROWS_PER_LOCAL_ENTRY, 0);
        case CLIENT_REMOTE -> compareClients(kind, valkey, 0, 0);
        case BLOCKING_CALLERS_1 -> compareClients(kind, valkey, 0, 1);
        case BLOCKING_CALLERS_200 -> compareClients(kind, valkey, 0, 200);
        case NODE_DEPTH_16 -> compareNodes(kind, valkey, 16);
        case NODE_DEPTH_1 -> compareNodes(kind, valkey, 1);
        case GATEWAY_RESP -> compareGateway(valkey);
        case ENTRY_OVERHEAD -> throw new IllegalArgumentException("kind=" + kind + " is not timed");
      };
    }
  }

  /** Repeats the reads because a client that finds the node slow bypasses it without a fill. */
  static void fillNode(BenchmarkCluster cluster, Endpoint node, Dataset rows) {
    for (int passCount = 0;
        node.findCachedIds(rows).cardinality() < rows.getRowCount();
        passCount++) {
      if (passCount == MAX_FILL_PASS_COUNT) {
        throw new IllegalStateException("the cache node lacks rows after pass_count=" + passCount);
      }
      cluster.readRows(rows);
    }
  }

  /** With a {@code blockingCallerCount} of 0, each library runs in its fastest mode. */
  private Comparison compareClients(
      ComparisonKind kind, RunningPeer valkey, int localEntryCount, int blockingCallerCount) {
    valkey.storeRows(rows);
    var applications = new ArrayList<ApplicationProcess>();
    try {
      var targets = new ArrayList<BenchmarkTarget>();
      for (ClientLibrary library : ClientLibrary.values()) {
        // Jedis's own client-side cache refuses to work with Valkey.
        if (localEntryCount > 0 && library == ClientLibrary.JEDIS) {
          continue;
        }
        boolean ours = library.label.startsWith(Comparison.OUR_NAME);
        if (blockingCallerCount > 0 && !ours && library != ClientLibrary.JEDIS) {
          continue;
        }
        String address =
            ours
                ? cluster.getDeployment().configFile().toString()
                : String.valueOf(
                    library.transport == Transport.UNIX_SOCKET
                        ? valkey.getEndpoint().socketFile()
                        : valkey.getEndpoint().port());
        var application =
            new ApplicationProcess(
                library, address, localEntryCount, blockingCallerCount, settings);
        applications.add(application);
        targets.add(
            ours
                ? application.createTarget(
                    cluster.listProcesses(Role.CACHE, Role.RELAY),
                    cluster.listProcesses(Role.PRIMARY_GROUP))
                : application.createTarget(List.of(valkey.getEndpoint().process()), List.of()));
      }
      targets.forEach(target -> target.warmUp(settings.warmupDuration()));
      BitSet applicationCpus = settings.layout().getClientCpus(settings.applicationCpuCount());
      applications.forEach(application -> application.pinProcess(applicationCpus));
      cluster.pinNodes(1);
      return Comparison.measureTargets(kind, targets, settings);
    } finally {
      applications.forEach(ApplicationProcess::close);
    }
  }

  private Comparison compareNodes(ComparisonKind kind, RunningPeer valkey, int depth) {
    try (var memcached =
            new RunningPeer(PeerProgram.MEMCACHED, computeMemoryBytes(settings), true, settings);
        var localMemcached =
            new RunningPeer(
                PeerProgram.MEMCACHED,
                Transport.UNIX_SOCKET,
                computeMemoryBytes(settings),
                true,
                settings)) {
      List.of(valkey, memcached, localMemcached).forEach(peer -> peer.storeRows(rows));
      return compareHitRates(
          kind,
          List.of(
              new HitLoad(node, Transport.TCP, rows),
              new HitLoad(valkey.getEndpoint(), Transport.UNIX_SOCKET, rows),
              new HitLoad(localMemcached.getEndpoint(), Transport.UNIX_SOCKET, rows),
              new HitLoad(valkey.getEndpoint(), Transport.TCP, rows),
              new HitLoad(memcached.getEndpoint(), Transport.TCP, rows)),
          depth);
    }
  }

  private Comparison compareGateway(RunningPeer valkey) {
    Dataset localRows = rows.selectFirstRows(Math.min(rows.getRowCount(), MAX_GATEWAY_ROW_COUNT));
    var gateway =
        new Endpoint(
            Comparison.OUR_NAME,
            cluster.listProcesses(Role.GATEWAY).getFirst(),
            Objects.requireNonNull(cluster.getMember(Role.GATEWAY).respPort()),
            null,
            TextProtocol.RESP);
    valkey.storeRows(localRows);
    return compareHitRates(
        ComparisonKind.GATEWAY_RESP,
        List.of(
            new HitLoad(gateway, Transport.TCP, localRows),
            new HitLoad(valkey.getEndpoint(), Transport.TCP, localRows)),
        16);
  }

  private Comparison compareHitRates(ComparisonKind kind, List<HitLoad> loads, int depth) {
    try {
      List<BenchmarkTarget> targets =
          loads.stream()
              .map(
                  load ->
                      new BenchmarkTarget(
                          load.getName(), duration -> measureHitRate(load, depth, duration)))
              .toList();
      targets.getFirst().warmUp(settings.warmupDuration());
      cluster.pinNodes(1);
      return Comparison.measureTargets(kind, targets, settings);
    } finally {
      loads.forEach(HitLoad::close);
    }
  }

  private BenchmarkTarget.Run measureHitRate(HitLoad load, int depth, Duration duration) {
    Endpoint endpoint = load.getEndpoint();
    var meter = new CpuMeter(List.of(endpoint.process()));
    long hitCount = load.runReads(depth, duration, settings.layout().getClientCpus());
    double cpuMicros = meter.readNonzeroMicros();
    return new BenchmarkTarget.Run(
        (double) hitCount * 1e6 / cpuMicros,
        Map.of(
            "busy_share",
            cpuMicros * 1e3 / (double) duration.toNanos(),
            "huge_page_share",
            endpoint.readHugePageShare()));
  }
}
