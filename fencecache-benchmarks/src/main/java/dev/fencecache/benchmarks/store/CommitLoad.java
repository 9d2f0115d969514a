package dev.fencecache.benchmarks.store;

import dev.fencecache.client.FenceCacheClient;
import dev.fencecache.client.Transaction;
import dev.fencecache.core.data.Limits;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.Recorder;

/** Generates the commits of a {@link StoreBenchmark}. Not thread-safe. */
final class CommitLoad {
  private static final int BULK_TRANSACTION_BYTES = 1024 * 1024;
  private static final int BULK_TRANSACTIONS_IN_FLIGHT = 8;

  /** The latency of each acknowledged commit, from its scheduled start. */
  record Result(Histogram latencyNanos, long failedCount, long elapsedNanos) {}

  private final FenceCacheClient client;
  private final RowGenerator rows;
  private final SplittableRandom random = new SplittableRandom();

  CommitLoad(FenceCacheClient client, RowGenerator rows) {
    this.client = client;
    this.rows = rows;
  }

  /** Writes every row once, in large transactions. */
  void loadRows() {
    int rowsPerTransaction =
        Math.min(BULK_TRANSACTION_BYTES / rows.meanValueBytes(), Limits.MAX_TRANSACTION_ROW_COUNT);
    Queue<CompletableFuture<?>> commits = new ArrayDeque<>();
    for (int id = 0; id < rows.rowCount(); ) {
      Transaction.Builder transaction = Transaction.builder();
      for (int count = 0; count < rowsPerTransaction && id < rows.rowCount(); count++, id++) {
        transaction.put(rows.formatKey(id), rows.createValue(id, random));
      }
      commits.add(client.commitAsync(transaction.build()));
      if (commits.size() == BULK_TRANSACTIONS_IN_FLIGHT) {
        commits.remove().join();
      }
    }
    commits.forEach(CompletableFuture::join);
  }

  /** Commits single random rows in an open loop, and waits for the outcome of each. */
  Result commitRows(int writesPerSecond, Duration duration) {
    int writeCount = Math.toIntExact(writesPerSecond * duration.toSeconds());
    var recorder = new Recorder(3);
    var completions = new Semaphore(0);
    long startNanos = System.nanoTime();
    for (int index = 0; index < writeCount; index++) {
      long scheduledNanos = startNanos + index * 1_000_000_000L / writesPerSecond;
      while (System.nanoTime() - scheduledNanos < 0) {
        LockSupport.parkNanos(scheduledNanos - System.nanoTime());
      }
      int id = random.nextInt(rows.rowCount());
      var _ =
          client
              .commitValueAsync(rows.formatKey(id), rows.createValue(id, random))
              .whenComplete(
                  (result, error) -> {
                    if (error == null) {
                      recorder.recordValue(System.nanoTime() - scheduledNanos);
                    }
                    completions.release();
                  });
    }
    completions.acquireUninterruptibly(writeCount);
    Histogram latencies = recorder.getIntervalHistogram();
    return new Result(
        latencies, writeCount - latencies.getTotalCount(), System.nanoTime() - startNanos);
  }
}
