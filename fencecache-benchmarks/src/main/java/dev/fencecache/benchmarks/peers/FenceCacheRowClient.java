package dev.fencecache.benchmarks.peers;

import dev.fencecache.benchmarks.harness.BenchmarkCluster;
import dev.fencecache.benchmarks.harness.Dataset;
import dev.fencecache.client.FenceCacheClient;
import dev.fencecache.client.ReadResult;
import dev.fencecache.client.internal.ClientInternals;
import dev.fencecache.core.metrics.MetricId;
import dev.fencecache.launcher.config.Deployment;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The fencecache Java client. */
final class FenceCacheRowClient implements RowClient<ReadResult> {
  /** What the near cache charges per entry beyond its key and value, with its tables. */
  private static final int NEAR_ENTRY_OVERHEAD_BYTES = 195;

  private final FenceCacheClient reader;
  private final FenceCacheClient writer;

  FenceCacheRowClient(Deployment deployment, Dataset rows, long localEntryCount) {

    reader =
        BenchmarkCluster.connectClient(
            deployment, localEntryCount * (rows.getRowBytes(0) + NEAR_ENTRY_OVERHEAD_BYTES));
    writer = BenchmarkCluster.connectClient(deployment, 0);
  }

  @Override
  public CompletableFuture<ReadResult> readRow(String key) {
    return reader.getAsync(key);
  }

  @Override
  public ReadResult readRowBlocking(String key) {
    return reader.get(key);
  }

  @Override
  public @Nullable ByteBuffer getValue(ReadResult result) {
    return result.getValueBuffer();
  }

  @Override
  public CompletableFuture<?> writeRow(String key, byte[] value) {
    return writer.commitValueAsync(key, value);
  }

  @Override
  public long getLocalHitCount() {
    return reader.getStatistics().nearCacheHitCount();
  }

  @Override
  public long getLocalEntryCount() {
    return (long)
        Objects.requireNonNull(
                ClientInternals.getMetrics(reader)
                    .getGauges()
                    .get(new MetricId("near_cache_entries", List.of())))
            .getAsDouble();
  }

  @Override
  public long getDatabaseReadCount() {
    return reader.getStatistics().databaseReadCount();
  }
}
