package dev.fencecache.benchmarks.operations;

import dev.fencecache.benchmarks.harness.BenchmarkCluster;
import dev.fencecache.benchmarks.harness.Dataset;
import dev.fencecache.client.FenceCacheClient;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.IntSupplier;
import java.util.stream.Stream;

/** The Java client's calls on uniformly drawn rows. */
record ClientOperations(FenceCacheClient client, Dataset rows) {
  private static final int BATCH_KEY_COUNT = 20;
  private static final int MAX_KEYS_IN_FLIGHT = 128;
  private static final int MAX_BYTES_IN_FLIGHT = 5 << 20;

  BenchmarkOperation createGet(String name) {
    return BenchmarkOperation.ofBlocking(
        name,
        1,
        () -> {
          int id = rows.drawUniformId();
          rows.checkValue(id, client.get(rows.formatKey(id)).getValueBuffer());
        });
  }

  BenchmarkOperation createAsyncGet(String name, IntSupplier ids) {
    return new BenchmarkOperation(
        name,
        1,
        computeInFlightCount(1),
        () -> {
          int id = ids.getAsInt();
          return client
              .getAsync(rows.formatKey(id))
              .thenAccept(result -> rows.checkValue(id, result.getValueBuffer()));
        });
  }

  List<BenchmarkOperation> listReads() {
    return List.of(
        createGet("get"),
        createAsyncGet("get_async", rows::drawUniformId),
        BenchmarkOperation.ofBlocking(
            "get_all",
            BATCH_KEY_COUNT,
            () -> {
              List<Integer> ids = drawBatch();
              BenchmarkCluster.checkResults(rows, ids, client.getAll(formatKeys(ids)));
            }),
        new BenchmarkOperation(
            "get_all_async",
            BATCH_KEY_COUNT,
            computeInFlightCount(BATCH_KEY_COUNT),
            () -> {
              List<Integer> ids = drawBatch();
              return client
                  .getAllAsync(formatKeys(ids))
                  .thenAccept(results -> BenchmarkCluster.checkResults(rows, ids, results));
            }));
  }

  List<BenchmarkOperation> listCommits() {
    return List.of(
        BenchmarkOperation.ofBlocking(
            "commit",
            1,
            () -> {
              int id = rows.drawUniformId();
              client.commitValue(rows.formatKey(id), drawValue(id));
            }),
        createAsyncCommit());
  }

  BenchmarkOperation createAsyncCommit() {
    return new BenchmarkOperation(
        "commit_async",
        1,
        computeInFlightCount(1),
        () -> {
          int id = rows.drawUniformId();
          return client.commitValueAsync(rows.formatKey(id), drawValue(id));
        });
  }

  private int computeInFlightCount(int keyCount) {
    return Math.ceilDiv(
        Math.min(MAX_KEYS_IN_FLIGHT, MAX_BYTES_IN_FLIGHT / rows.getRowBytes(0)), keyCount);
  }

  private byte[] drawValue(int id) {
    return rows.createValue(id, ThreadLocalRandom.current().nextLong());
  }

  private List<Integer> drawBatch() {
    return Stream.generate(rows::drawUniformId).limit(BATCH_KEY_COUNT).toList();
  }

  private List<String> formatKeys(List<Integer> ids) {
    return ids.stream().map(rows::formatKey).toList();
  }
}
