package dev.fencecache.benchmarks.operations;

import dev.fencecache.benchmarks.harness.BenchmarkCluster;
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
import dev.fencecache.launcher.process.CpuScheduling;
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
 * Measures what a read costs when a cache node has many connections that are nearly idle, as in a
 * large cluster, and what it costs to open them all at once. Reads arrive independently, in an open
 * loop.
 */
public final class ConnectionsBenchmark implements ConnectionHandler {
  public static final String HEADER =
      "connect_ms node_us/connection   reads/s node_us/read client_us/read  p50_us  p99_us";

  private static final int RUN_COUNT = 3;
  private static final int WARMUP_READS_PER_S = 20_000;
  private static final int MAX_PENDING_COUNT = 10_000;
  private static final Dataset ROWS = new Dataset("row:", 20_000, _ -> 1024);

  // The mutable fields are confined to the runtime's event loop.
  private final NettyRuntime runtime;
  private final long historyId;
  private final List<Connection> connections = new ArrayList<>();
  private final Map<Long, Read> reads = new HashMap<>();
  private final Histogram latencies = new Histogram(3);
  private CompletableFuture<Void> completion = new CompletableFuture<>();
  private int pendingCount;
  private long lastCallId;

  private record Read(int rowId, long sentAtNanos) {}

  private ConnectionsBenchmark(NettyRuntime runtime, long historyId) {
    this.runtime = runtime;
    this.historyId = historyId;
  }

  /** Starts a cluster and prints one line per run. */
  public static void runBenchmark(
      int connectionCount, int readsPerS, boolean tls, Duration duration, Consumer<String> output) {
    var layout = new CpuLayout();
    try (var cluster = new BenchmarkCluster(layout, 128L << 20, tls);
        var runtime =
            new NettyRuntime(
                "client-benchmark",
                cluster.getDeployment().createTransportSettings(Permission.READ))) {
      var load = new ConnectionsBenchmark(runtime, cluster.commitRows(ROWS));
      cluster.fillCache(ROWS);
      Member member = cluster.getMember(Role.CACHE).toMember();
      List<ProcessHandle> node = cluster.listProcesses(Role.CACHE);
      for (int runIndex = -2; runIndex < RUN_COUNT; runIndex++) {
        var connectMeter = new CpuMeter(node);
        long startNanos = System.nanoTime();
        load.runStep(() -> load.reconnect(member, connectionCount));
        double connectMillis = (double) (System.nanoTime() - startNanos) / 1e6;
        double connectMicros = connectMeter.readMicros();
        // New connections make the JVMs recompile, which is not part of a read's cost.
        load.runReads(runIndex < 0 ? WARMUP_READS_PER_S : readsPerS, duration);
        if (runIndex < 0) {
          continue;
        }
        cluster.pinNodes(1);
        CpuScheduling.pinProcess(ProcessHandle.current(), layout.getClientCpus());
        var nodeMeter = new CpuMeter(node);
        var clientMeter = new CpuMeter(List.of(ProcessHandle.current()));
        Histogram result = load.runReads(readsPerS, duration);
        double readCount = (double) result.getTotalCount();
        output.accept(
            String.format(
                Locale.ROOT,
                "%10.0f %18.0f %9.0f %12.1f %14.1f %7d %7d",
                connectMillis,
                connectMicros / connectionCount,
                readCount * 1e9 / (double) duration.toNanos(),
                nodeMeter.readMicros() / readCount,
                clientMeter.readMicros() / readCount,
                result.getValueAtPercentile(50) / 1000,
                result.getValueAtPercentile(99) / 1000));
      }
    }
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

  private void reconnect(Member member, int connectionCount) {
    connections.forEach(Connection::close);
    connections.clear();
    pendingCount = connectionCount;
    while (connections.size() < connectionCount) {
      connections.add(runtime.connect(member, this));
    }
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
