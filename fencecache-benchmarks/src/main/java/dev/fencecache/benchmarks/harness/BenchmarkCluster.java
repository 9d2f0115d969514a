package dev.fencecache.benchmarks.harness;

import dev.fencecache.client.FenceCacheClient;
import dev.fencecache.client.KeyResult;
import dev.fencecache.client.Transaction;
import dev.fencecache.client.exception.OverloadedException;
import dev.fencecache.client.internal.ClientInternals;
import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.Write;
import dev.fencecache.core.runtime.Permission;
import dev.fencecache.launcher.Lifetime;
import dev.fencecache.launcher.LocalCluster;
import dev.fencecache.launcher.config.ByteSize;
import dev.fencecache.launcher.config.ClusterConfig;
import dev.fencecache.launcher.config.Deployment;
import dev.fencecache.launcher.config.FileOperations;
import dev.fencecache.launcher.config.MemberConfig;
import dev.fencecache.launcher.config.Topology;
import dev.fencecache.launcher.process.Polling;
import dev.fencecache.transport.NettyRuntime;
import dev.fencecache.workload.database.DatabaseClient;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * By default a primary group, one relay, one cache node and one gateway. The database's read
 * capacity is unlimited.
 */
public final class BenchmarkCluster implements AutoCloseable {
  public static final Duration TIMEOUT = Duration.ofMinutes(1);

  private static final int RETRY_DELAY_MILLIS = 50;
  private static final int BATCH_BYTES = 512 * 1024;
  private static final int MAX_BATCH_ROW_COUNT = 500;
  private static final int CONCURRENT_BATCH_COUNT = 4;

  private final LocalCluster cluster;
  private final CpuLayout layout;
  private boolean closed;

  /** Starts a cluster in a temporary directory, which {@link #close} deletes. */
  public BenchmarkCluster(CpuLayout layout, long cacheMemoryBytes, boolean tls) {
    this(layout, cacheMemoryBytes, tls, 1);
  }

  public BenchmarkCluster(CpuLayout layout, long cacheMemoryBytes, boolean tls, int cacheThreads) {
    this(
        layout,
        new Topology(Topology.PRIMARY_GROUP_SIZE, 0, 1, 1, 1),
        cacheMemoryBytes,
        tls,
        cacheThreads);
  }

  /** With several cache nodes, each key has two copies. */
  public BenchmarkCluster(
      CpuLayout layout, Topology topology, long cacheMemoryBytes, boolean tls, int cacheThreads) {
    this(
        layout,
        topology,
        ClusterConfig.builder()
            .copyCount(Math.min(2, topology.cacheCount()))
            .primaryReadsPerS(100_000_000)
            .storeHeap(new ByteSize(Math.max(4L << 30, 2 * cacheMemoryBytes)))
            .cacheMemory(new ByteSize(cacheMemoryBytes))
            .cacheThreads(cacheThreads)
            // The peers of a comparison have no authentication either.
            .authentication(tls)
            .tls(tls));
  }

  /** Starts a cluster with exactly the settings of {@code config}. */
  public BenchmarkCluster(CpuLayout layout, Topology topology, ClusterConfig.Builder config) {
    this.layout = layout;
    cluster =
        LocalCluster.create(
            FileOperations.createTemporaryDirectory(), topology, config, Lifetime.OWNED);
    // An interrupted benchmark would otherwise leave gigabytes of log behind.
    Runtime.getRuntime().addShutdownHook(new Thread(this::close));
    try {
      cluster.startAll(TIMEOUT.multipliedBy(3));
    } catch (RuntimeException e) {
      close();
      throw e;
    }
  }

  /** Pins the database to its CPUs, and the other nodes to {@code serverCpuCount} CPUs. */
  public void pinNodes(int serverCpuCount) {
    listProcesses(Role.PRIMARY_GROUP)
        .forEach(process -> CpuAffinity.pinProcess(process, layout.getDatabaseCpus()));
    listProcesses(Role.RELAY, Role.CACHE, Role.GATEWAY)
        .forEach(process -> CpuAffinity.pinProcess(process, layout.getServerCpus(serverCpuCount)));
  }

  /** For a warm-up: compiler threads have the lowest priority and starve on a saturated CPU. */
  public void unpinNodes() {
    listProcesses(Role.values())
        .forEach(process -> CpuAffinity.pinProcess(process, layout.getAllCpus()));
  }

  public LocalCluster getLocalCluster() {
    return cluster;
  }

  public Deployment getDeployment() {
    return cluster.getDeployment();
  }

  public MemberConfig getMember(Role role) {
    return cluster.getConfig().getMembers(role).getFirst();
  }

  public List<ProcessHandle> listProcesses(Role... roles) {
    return Stream.of(roles)
        .flatMap(role -> cluster.getNodeIds(role).stream())
        .map(
            id ->
                cluster
                    .findProcess(id)
                    .orElseThrow(() -> new IllegalStateException("node_id=" + id + " exited")))
        .toList();
  }

  public static FenceCacheClient connectClient(Deployment deployment, long nearCacheBytes) {
    return deployment
        .createClientBuilder(Permission.COMMIT)
        .timeout(TIMEOUT)
        .connectTimeout(TIMEOUT)
        .nearCacheBytes(nearCacheBytes)
        .build();
  }

  /** Commits every row and returns the database's history id. */
  public long commitRows(Dataset rows) {
    try (FenceCacheClient client = connectClient(getDeployment(), 0)) {
      runBatches(
          rows,
          ids -> {
            Transaction.Builder transaction = Transaction.builder();
            ids.forEach(id -> transaction.put(rows.encodeKey(id), rows.createValue(id, 0)));
            return client.commitAsync(transaction.build());
          });
      return ClientInternals.getEngine(client).getHistoryId();
    }
  }

  /** Commits every row past the client library, which would also fill the cache node. */
  public void commitUncachedRows(Dataset rows) {
    try (var runtime =
        new NettyRuntime(
            "client-loader", getDeployment().createTransportSettings(Permission.COMMIT))) {
      var database = new DatabaseClient(runtime, cluster.getConfig().toMembership());
      runBatches(
          rows,
          ids ->
              database.commitWrites(
                  ids.stream()
                      .map(
                          id ->
                              new Write(
                                  Key.wrap(rows.encodeKey(id)),
                                  rows.createValue(id, 0),
                                  Write.ANY_VERSION))
                      .toList(),
                  TIMEOUT));
    }
  }

  /** Reads every row, so that each miss fills the cache node. Returns the database read count. */
  public long readRows(Dataset rows) {
    try (FenceCacheClient client = connectClient(getDeployment(), 0)) {
      runBatches(rows, ids -> readBatch(client, rows, ids));
      return client.getStatistics().databaseReadCount();
    }
  }

  /** Repeats {@link #readRows}, because a client bypasses a slow node without a fill. */
  public void fillCache(Dataset rows) {
    if (!Polling.waitUntil(TIMEOUT, () -> readRows(rows) == 0)) {
      throw new IllegalStateException("the cache lacks rows after timeout=" + TIMEOUT);
    }
  }

  public static void checkResults(Dataset rows, List<Integer> ids, List<KeyResult> results) {
    for (int index = 0; index < ids.size(); index++) {
      rows.checkValue(ids.get(index), results.get(index).getResult().getValueBuffer());
    }
  }

  @Override
  public synchronized void close() {
    if (closed) {
      return;
    }
    closed = true;
    cluster.close();
    FileOperations.deleteRecursively(cluster.getDirectory().root());
  }

  /** Retries a refusal, which a busy machine can cause while the table is being prepared. */
  private static CompletableFuture<Void> readBatch(
      FenceCacheClient client, Dataset rows, List<Integer> ids) {
    return client
        .getAllAsync(ids.stream().map(rows::formatKey).toList())
        .thenAccept(results -> checkResults(rows, ids, results))
        .exceptionallyComposeAsync(
            error ->
                error.getCause() instanceof OverloadedException
                    ? readBatch(client, rows, ids)
                    : CompletableFuture.failedFuture(error),
            CompletableFuture.delayedExecutor(RETRY_DELAY_MILLIS, TimeUnit.MILLISECONDS));
  }

  private static void runBatches(Dataset rows, Function<List<Integer>, CompletableFuture<?>> call) {
    var window = new InFlightWindow(CONCURRENT_BATCH_COUNT);
    int batchSize = Math.clamp(BATCH_BYTES / rows.getRowBytes(0), 1, MAX_BATCH_ROW_COUNT);
    for (int firstId = 0; firstId < rows.getRowCount(); firstId += batchSize) {
      List<Integer> ids =
          IntStream.range(firstId, Math.min(rows.getRowCount(), firstId + batchSize))
              .boxed()
              .toList();
      window.startCall(() -> call.apply(ids));
    }
    window.waitUntilEmpty();
  }
}
