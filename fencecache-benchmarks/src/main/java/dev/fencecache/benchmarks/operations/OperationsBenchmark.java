package dev.fencecache.benchmarks.operations;

import dev.fencecache.benchmarks.harness.BenchmarkCluster;
import dev.fencecache.benchmarks.harness.CpuLayout;
import dev.fencecache.benchmarks.harness.CpuMeter;
import dev.fencecache.benchmarks.harness.Dataset;
import dev.fencecache.client.FenceCacheClient;
import dev.fencecache.client.engine.near.NearCacheSettings;
import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.data.Limits;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;

/** Times each kind of call at several value sizes, and prints one line per measurement. */
public final class OperationsBenchmark {
  private static final String HEADER =
      "operation             bytes    keys/s   p50_us   p99_us | cpu_us/key: client    cache  gateway database";
  private static final int MAX_ROW_COUNT = 50_000;
  private static final int SMALL_VALUE_BYTES = 100;
  private static final int MIXED_ROW_COUNT = 16;

  /**
   * What to measure.
   *
   * @param tableBytes the size of the rows of each value size
   * @param duration the length of each measurement
   */
  public record Settings(
      List<Integer> valueSizes, long tableBytes, boolean tls, Duration duration) {}

  private final Settings settings;
  private final BenchmarkCluster cluster;
  private final FenceCacheClient client;
  private final Consumer<String> output;
  private final boolean warmup;

  private OperationsBenchmark(
      Settings settings,
      BenchmarkCluster cluster,
      FenceCacheClient client,
      Consumer<String> output,
      boolean warmup) {
    this.settings = settings;
    this.cluster = cluster;
    this.client = client;
    this.output = output;
    this.warmup = warmup;
  }

  /** Runs everything twice on a new cluster, and reports the second pass. */
  public static void runBenchmark(Settings settings, Consumer<String> output) {
    long memoryBytes = (128L << 20) + 5 * settings.tableBytes() * settings.valueSizes().size();
    try (var cluster = new BenchmarkCluster(new CpuLayout(), memoryBytes, settings.tls());
        FenceCacheClient client = BenchmarkCluster.connectClient(cluster.getDeployment(), 0)) {
      output.accept(HEADER);
      for (boolean warmup : List.of(true, false)) {
        var benchmark = new OperationsBenchmark(settings, cluster, client, output, warmup);
        settings.valueSizes().forEach(benchmark::measureValueSize);
        benchmark.measureInterference();
      }
    }
  }

  private void measureValueSize(int valueBytes) {
    int rowCount = Math.clamp(settings.tableBytes() / valueBytes, 1, MAX_ROW_COUNT);
    Dataset rows = commitRows("size", rowCount, valueBytes);
    var operations = new ClientOperations(client, rows);
    measureCalls(
        operations.createAsyncGet("get_async_miss", new AtomicInteger()::getAndIncrement),
        valueBytes,
        rowCount);
    cluster.readRows(rows);
    operations.listReads().forEach(read -> measureCalls(read, valueBytes));

    Dataset hotRows = rows.selectFirstRows(Math.ceilDiv(rowCount, 50));
    try (FenceCacheClient nearClient =
            BenchmarkCluster.connectClient(
                cluster.getDeployment(), NearCacheSettings.DEFAULTS.maxBytes());
        var gateway = new GatewayOperations(cluster.getDeployment())) {
      BenchmarkOperation nearGet = new ClientOperations(nearClient, hotRows).createGet("get_near");
      // A new client first has to fill its near cache and subscribe to invalidations.
      nearGet.repeatCalls(settings.duration().multipliedBy(2), Long.MAX_VALUE);
      measureCalls(nearGet, valueBytes);
      gateway.listReads(hotRows).forEach(read -> measureCalls(read, valueBytes));
    }
    operations.listCommits().forEach(commit -> measureCalls(commit, valueBytes));
  }

  /** Times small reads while another thread reads the largest values without a pause. */
  private void measureInterference() {
    Dataset smallRows = commitRows("mixed", MIXED_ROW_COUNT, SMALL_VALUE_BYTES);
    Dataset largeRows = commitRows("mixed", MIXED_ROW_COUNT, Limits.MAX_VALUE_BYTES);
    cluster.readRows(smallRows);
    cluster.readRows(largeRows);
    try (FenceCacheClient otherClient =
        BenchmarkCluster.connectClient(cluster.getDeployment(), 0)) {
      var smallReads = new ClientOperations(client, smallRows);
      var ownLargeReads = new ClientOperations(client, largeRows);
      measureCalls(smallReads.createGet("get_alone"), SMALL_VALUE_BYTES);
      measureBeside(
          smallReads.createGet("get_beside_1m"),
          new ClientOperations(otherClient, largeRows).createGet("get"));
      measureBeside(smallReads.createGet("get_beside_own_1m"), ownLargeReads.createGet("get"));
      measureBeside(
          smallReads.createGet("get_beside_own_4x1m"),
          ownLargeReads.createAsyncGet("get_async", largeRows::drawUniformId));
    }
  }

  private void measureBeside(BenchmarkOperation smallRead, BenchmarkOperation largeRead) {
    var background = largeRead.repeatInBackground(settings.duration());
    measureCalls(smallRead, SMALL_VALUE_BYTES);
    background.join();
  }

  private Dataset commitRows(String label, int rowCount, int valueBytes) {
    var rows =
        new Dataset((warmup ? "w" : "m") + label + valueBytes + ":", rowCount, _ -> valueBytes);
    cluster.commitUncachedRows(rows);
    return rows;
  }

  private void measureCalls(BenchmarkOperation operation, int valueBytes) {
    measureCalls(operation, valueBytes, Long.MAX_VALUE);
  }

  private void measureCalls(BenchmarkOperation operation, int valueBytes, long maxCallCount) {
    if (warmup) {
      operation.repeatCalls(settings.duration(), maxCallCount);
      return;
    }
    cluster.pinNodes(1);
    List<CpuMeter> meters =
        Stream.of(
                List.of(ProcessHandle.current()),
                cluster.listProcesses(Role.CACHE, Role.RELAY),
                cluster.listProcesses(Role.GATEWAY),
                cluster.listProcesses(Role.PRIMARY_GROUP))
            .map(CpuMeter::new)
            .toList();
    long startNanos = System.nanoTime();
    Histogram latencies = operation.repeatCalls(settings.duration(), maxCallCount);
    double keyCount = (double) (latencies.getTotalCount() * operation.keyCount());
    var line =
        new StringBuilder(
            String.format(
                Locale.ROOT,
                "%-19s %7d %9.0f %8.1f %8.1f |          ",
                operation.name(),
                valueBytes,
                keyCount * 1e9 / (double) (System.nanoTime() - startNanos),
                (double) latencies.getValueAtPercentile(50) / 1e3,
                (double) latencies.getValueAtPercentile(99) / 1e3));
    meters.forEach(
        meter -> line.append(String.format(Locale.ROOT, " %8.2f", meter.readMicros() / keyCount)));
    output.accept(line.toString());
  }
}
