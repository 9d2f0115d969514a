package dev.fencecache.benchmarks.operations;

import dev.fencecache.benchmarks.harness.BenchmarkCluster;
import dev.fencecache.benchmarks.harness.CpuAffinity;
import dev.fencecache.benchmarks.harness.CpuLayout;
import dev.fencecache.benchmarks.harness.CpuMeter;
import dev.fencecache.benchmarks.harness.Dataset;
import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.message.CacheMessage;
import dev.fencecache.core.message.Message;
import dev.fencecache.core.runtime.Connection;
import dev.fencecache.core.runtime.ConnectionHandler;
import dev.fencecache.core.runtime.Permission;
import dev.fencecache.transport.NettyRuntime;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.HdrHistogram.Histogram;

/**
 * Measures what a read costs when a cache node has many nearly idle connections, as in a large
 * cluster, and its latency while as many more open at once. Reads arrive independently, in an open
 * loop.
 */
public final class ConnectionsBenchmark implements ConnectionHandler {

  private static final int RUN_COUNT = 3;
  private static final int WARMUP_READS_PER_S = 20_000;
  private static final int MAX_PENDING_COUNT = 10_000;
  private static final Dataset ROWS = new Dataset("row:", 20_000, _ -> 1024);

  // The mutable fields are confined to the runtime's event loop.
  private final NettyRuntime runtime;
  private final BenchmarkCluster cluster;
  private final long historyId;
  private final List<Connection> connections = new ArrayList<>();
  private final Map<Long, Read> reads = new HashMap<>();
  private final Histogram latencies = new Histogram(3);
  private CompletableFuture<Void> completion = new CompletableFuture<>();
  private int pendingCount;
  private long lastCallId;

  private record Read(int rowId, long sentAtNanos) {}

  private ConnectionsBenchmark(NettyRuntime runtime, BenchmarkCluster cluster, long historyId) {
    this.cluster = cluster;
    this.runtime = runtime;
    this.historyId = historyId;
  }

  /** Starts a cluster and prints one line per run. */
  public static void runBenchmark(
      int connectionCount, int readsPerS, boolean tls, Duration duration, Consumer<String> output) {
    var layout = new CpuLayout();
    try (var cluster = new BenchmarkCluster(layout, 128L << 20, tls);
        var runtime = createRuntime(cluster);
        var stormRuntime = createRuntime(cluster)) {
      long historyId = cluster.commitRows(ROWS);
      cluster.fillCache(ROWS);
      var load = new ConnectionsBenchmark(runtime, cluster, historyId);
      load.openConnections(connectionCount);
      load.runReads(WARMUP_READS_PER_S, duration.multipliedBy(2));
      load.runReads(readsPerS, duration);
      cluster.pinNodes(1);
      CpuAffinity.pinProcess(ProcessHandle.current(), layout.getClientCpus());
      for (int runIndex = 0; runIndex < RUN_COUNT; runIndex++) {
        output.accept(load.measureReads(readsPerS, duration));
      }
      cluster.pinNodes(2);
      var storm = new ConnectionsBenchmark(stormRuntime, cluster, historyId);
      for (int runIndex = 0; runIndex < RUN_COUNT; runIndex++) {
        var stormDuration =
            CompletableFuture.supplyAsync(() -> storm.openConnections(connectionCount));
        Histogram result = load.runReads(readsPerS, duration.dividedBy(4));
        output.accept(
            "storm: connect_ms=" + stormDuration.join().toMillis() + " " + formatLatencies(result));
        stormRuntime.execute(storm::closeConnections);
        load.runReads(readsPerS, duration.dividedBy(8));
      }
    }
  }

  private static NettyRuntime createRuntime(BenchmarkCluster cluster) {
    return new NettyRuntime(
        "client-benchmark", cluster.getDeployment().createTransportSettings(Permission.READ));
  }

  private String measureReads(int readsPerS, Duration duration) {
    var nodeMeter = new CpuMeter(cluster.listProcesses(Role.CACHE));
    var clientMeter = new CpuMeter(List.of(ProcessHandle.current()));
    Histogram result = runReads(readsPerS, duration);
    double readCount = (double) Math.max(1, result.getTotalCount());
    return String.format(
        Locale.ROOT,
        "steady: reads_per_s=%.0f node_us=%.1f client_us=%.1f %s",
        readCount * 1e9 / (double) duration.toNanos(),
        nodeMeter.readMicros() / readCount,
        clientMeter.readMicros() / readCount,
        formatLatencies(result));
  }

  private static String formatLatencies(Histogram result) {
    return "p50_us="
        + result.getValueAtPercentile(50) / 1000
        + " p99_us="
        + result.getValueAtPercentile(99) / 1000;
  }

  @Override
  public void onOpen(Connection connection) {
    completeCall();
  }

  @Override
  public void onMessage(Connection connection, Message message) {
    if (!(message instanceof CacheMessage.Hit hit)) {
      completion.completeExceptionally(
          new IllegalStateException("reply=" + message + " is no hit"));
      return;
    }
    Read read = Objects.requireNonNull(reads.remove(hit.callId()));
    latencies.recordValue(System.nanoTime() - read.sentAtNanos());
    byte[] value = hit.answer().value();
    try {
      ROWS.checkValue(read.rowId(), value == null ? null : ByteBuffer.wrap(value));
      completeCall();
    } catch (IllegalStateException e) {
      completion.completeExceptionally(e);
    }
  }

  private Histogram runReads(int readsPerS, Duration duration) {
    runStep(
        () -> {
          latencies.reset();
          pendingCount++;
          long nowNanos = System.nanoTime();
          sendDueReads(nowNanos, nowNanos + duration.toNanos(), 1e9 / readsPerS);
        });
    return runtime.call(latencies::copy);
  }

  /** Runs {@code step} on the event loop, and waits until no call is pending. */
  private void runStep(Runnable step) {
    var future = new CompletableFuture<Void>();
    runtime.execute(
        () -> {
          completion = future;
          step.run();
        });
    future.orTimeout(2 * BenchmarkCluster.TIMEOUT.toSeconds(), TimeUnit.SECONDS).join();
  }

  private Duration openConnections(int connectionCount) {
    Member member = cluster.getMember(Role.CACHE).toMember();
    long startNanos = System.nanoTime();
    runStep(
        () -> {
          pendingCount = connectionCount;
          while (connections.size() < connectionCount) {
            connections.add(runtime.connect(member, this));
          }
        });
    return Duration.ofNanos(System.nanoTime() - startNanos);
  }

  private void closeConnections() {
    connections.forEach(Connection::close);
    connections.clear();
  }

  private void sendDueReads(long firstDueNanos, long endNanos, double meanIntervalNanos) {
    long nowNanos = System.nanoTime();
    long dueNanos = firstDueNanos;
    while (dueNanos - nowNanos <= 0 && pendingCount < MAX_PENDING_COUNT) {
      var read = new Read(ROWS.drawUniformId(), nowNanos);
      reads.put(++lastCallId, read);
      pendingCount++;
      connections
          .get(runtime.getRandom().nextInt(connections.size()))
          .send(
              new CacheMessage.Get(
                  lastCallId, Key.wrap(ROWS.encodeKey(read.rowId())), historyId, 1));
      dueNanos += (long) (runtime.getRandom().nextExponential() * meanIntervalNanos);
    }
    if (nowNanos - endNanos >= 0) {
      completeCall();
      return;
    }
    long nextDueNanos = dueNanos;
    runtime.schedule(
        Math.max(1, dueNanos - nowNanos),
        () -> sendDueReads(nextDueNanos, endNanos, meanIntervalNanos));
  }

  private void completeCall() {
    if (--pendingCount == 0) {
      completion.complete(null);
    }
  }
}
