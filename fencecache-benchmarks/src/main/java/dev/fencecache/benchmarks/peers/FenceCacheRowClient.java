package dev.fencecache.benchmarks.peers;

import dev.fencecache.benchmarks.harness.BenchmarkCluster;
import dev.fencecache.benchmarks.harness.Dataset;
import dev.fencecache.client.FenceCacheClient;
import dev.fencecache.launcher.config.Deployment;
import java.util.concurrent.CompletableFuture;

/** The fencecache Java client. */
final class FenceCacheRowClient implements RowClient {
  /** What the near cache charges per entry beyond its key and value, with its tables. */
  private static final int NEAR_ENTRY_OVERHEAD_BYTES = 160;

  private final Dataset rows;
  private final FenceCacheClient reader;
  private final FenceCacheClient writer;

  FenceCacheRowClient(Deployment deployment, Dataset rows, long localEntryCount) {
    this.rows = rows;
    reader =
        BenchmarkCluster.connectClient(
            deployment, localEntryCount * (rows.getRowBytes(0) + NEAR_ENTRY_OVERHEAD_BYTES));
    writer = BenchmarkCluster.connectClient(deployment, 0);
  }

  @Override
  public CompletableFuture<?> readRow(int id) {
    return reader
        .getAsync(rows.formatKey(id))
        .thenAccept(result -> rows.checkValue(id, result.getValueBuffer()));
  }

  @Override
  public CompletableFuture<?> writeRow(int id, byte[] value) {
    return writer.commitValueAsync(rows.formatKey(id), value);
  }

  @Override
  public long getLocalHitCount() {
    return reader.getStatistics().nearCacheHitCount();
  }
}
