package dev.fencecache.benchmarks.operations;

import dev.fencecache.benchmarks.harness.BenchmarkCluster;
import dev.fencecache.benchmarks.harness.CpuLayout;
import dev.fencecache.benchmarks.harness.Dataset;
import dev.fencecache.benchmarks.harness.InFlightWindow;
import dev.fencecache.client.FenceCacheClient;
import dev.fencecache.client.internal.ClientInternals;
import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.message.CacheMessage;
import dev.fencecache.core.message.ControlMessage;
import dev.fencecache.core.message.Message;
import dev.fencecache.core.runtime.Permission;
import dev.fencecache.launcher.LocalCluster;
import dev.fencecache.launcher.config.Topology;
import dev.fencecache.transport.NettyRuntime;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Kills and restarts one cache node after another while a client reads and writes at a fixed rate,
 * and measures the time from the start of each process to the client's first hit from it.
 */
public final class RestartBenchmark {
  public static final String HEADER =
      "first_reply_s first_hit_s refilled_s     reads over_10_ms database_reads";

  private static final int VALUE_BYTES = 1024;
  private static final int READS_PER_WRITE = 16;
  private static final long DEADLINE_NANOS = Duration.ofMillis(10).toNanos();

  /**
   * The cluster and its load.
   *
   * @param pause the mean time for which a node stays down, and a third of the time before a kill
   */
  public record Settings(
      int cacheCount, int rowCount, int readsPerS, boolean tls, int runCount, Duration pause) {}

  /** The times, from {@link System#nanoTime}, of the client's messages from a restarted node. */
  private record Restart(
      String nodeId,
      CompletableFuture<Long> firstReply,
      CompletableFuture<Long> firstHit,
      CompletableFuture<Long> refilled) {
    Restart(String nodeId) {
      this(nodeId, new CompletableFuture<>(), new CompletableFuture<>(), new CompletableFuture<>());
    }
  }

  private final Settings settings;
  private final Dataset rows;
  private final LongAdder lateReadCount = new LongAdder();
  private long usedHitCount;
  private volatile LongSupplier usedHitCounter = () -> 0;
  private volatile Restart restart = new Restart("");

  public RestartBenchmark(Settings settings) {
    this.settings = settings;
    rows = new Dataset("row:", settings.rowCount(), _ -> VALUE_BYTES);
  }

  /** Starts a cluster and prints one line per restart. */
  public void runBenchmark(Consumer<String> output) {
    var topology = new Topology(Topology.PRIMARY_GROUP_SIZE, 0, 1, settings.cacheCount(), 0);
    long memoryBytes =
        (16L << 20) + 3L * settings.rowCount() * rows.getRowBytes(0) / settings.cacheCount();
    try (var cluster =
            new BenchmarkCluster(new CpuLayout(), topology, memoryBytes, settings.tls(), 1);
        var runtime =
            new NettyRuntime(
                "client-benchmark",
                cluster.getDeployment().createTransportSettings(Permission.COMMIT));
        FenceCacheClient client =
            ClientInternals.setRuntime(
                    cluster.getDeployment().createClientBuilder(Permission.COMMIT),
                    new ObservedContext(runtime, this::recordMessage))
                .timeout(BenchmarkCluster.TIMEOUT)
                .nearCacheBytes(0)
                .build()) {
      usedHitCounter = ClientInternals.getEngine(client).getCounters().cacheHits::getCount;
      cluster.commitRows(rows);
      cluster.fillCache(rows);
      List<String> nodeIds = cluster.getLocalCluster().getNodeIds(Role.CACHE);
      for (int runIndex = 0; runIndex < settings.runCount(); runIndex++) {
        output.accept(
            restartNode(cluster.getLocalCluster(), nodeIds.get(runIndex % nodeIds.size()), client));
      }
    }
  }

  private String restartNode(LocalCluster cluster, String nodeId, FenceCacheClient client) {
    long pauseNanos = settings.pause().toNanos();
    runLoadUntil(client, createDelay(3 * pauseNanos));
    cluster.killNode(nodeId);
    // A random delay, because the result depends on the phase of the client's reconnection
    // attempts.
    runLoadUntil(
        client,
        createDelay(ThreadLocalRandom.current().nextLong(pauseNanos / 2, 3 * pauseNanos / 2)));

    var current = new Restart(nodeId);
    restart = current;
    lateReadCount.reset();
    long oldDatabaseReadCount = client.getStatistics().databaseReadCount();
    long startNanos = System.nanoTime();
    cluster.startNode(nodeId);
    long readCount =
        runLoadUntil(
            client,
            CompletableFuture.allOf(current.firstHit(), current.refilled())
                .orTimeout(2 * BenchmarkCluster.TIMEOUT.toSeconds(), TimeUnit.SECONDS));
    return String.format(
        Locale.ROOT,
        "%13.2f %11.2f %10.2f %9d %10d %14d",
        (double) (current.firstReply().join() - startNanos) / 1e9,
        (double) (current.firstHit().join() - startNanos) / 1e9,
        (double) (current.refilled().join() - startNanos) / 1e9,
        readCount,
        lateReadCount.sum(),
        client.getStatistics().databaseReadCount() - oldDatabaseReadCount);
  }

  private void recordMessage(Member sender, Message message) {
    // A hit that arrives after the other copy's answer to a hedge does not count.
    long oldHitCount = usedHitCount;
    usedHitCount = usedHitCounter.getAsLong();
    Restart current = restart;
    if (sender.id().equals(current.nodeId())) {
      long nowNanos = System.nanoTime();
      current.firstReply().complete(nowNanos);
      if (message instanceof CacheMessage.Hit && usedHitCount > oldHitCount) {
        current.firstHit().complete(nowNanos);
      } else if (message instanceof ControlMessage.CacheStatus status
          && status.copiedSlots() == null) {
        current.refilled().complete(nowNanos);
      }
    }
  }

  /** Reads and writes uniformly drawn rows in an open loop, and returns the read count. */
  private long runLoadUntil(FenceCacheClient client, CompletableFuture<?> end) {
    var window = new InFlightWindow(2 * settings.readsPerS());
    long startNanos = System.nanoTime();
    long readCount = 0;
    while (!end.isDone()) {
      long dueNanos = startNanos + ++readCount * 1_000_000_000L / settings.readsPerS();
      LockSupport.parkNanos(dueNanos - System.nanoTime());
      int id = rows.drawUniformId();
      window.waitForCapacity();
      window.addCall(
          client.getAsync(rows.formatKey(id)),
          result -> {
            lateReadCount.add(System.nanoTime() - dueNanos > DEADLINE_NANOS ? 1 : 0);
            rows.checkValue(id, result.getValueBuffer());
          });
      if (readCount % READS_PER_WRITE == 0) {
        int writtenId = rows.drawUniformId();
        window.startCall(
            () ->
                client.commitValueAsync(
                    rows.formatKey(writtenId), rows.createValue(writtenId, dueNanos)));
      }
    }
    window.waitUntilEmpty();
    end.join();
    return readCount;
  }

  private static CompletableFuture<?> createDelay(long delayNanos) {
    return new CompletableFuture<>().completeOnTimeout(true, delayNanos, TimeUnit.NANOSECONDS);
  }
}
