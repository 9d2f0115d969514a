package dev.fencecache.cli.importing;

import dev.fencecache.client.Transaction;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.Function;

/** Validates a whole file and then commits its rows in batches. Not thread-safe. */
final class Importer {
  // Small transactions keep the latency of other writers low during an import.
  private static final int BATCH_ROW_COUNT = 1000;
  private static final int BATCH_BYTES = 512 * 1024;
  private static final int MAX_PENDING_BATCH_COUNT = 4;
  private static final long PROGRESS_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

  private record Occurrence(long rowIndex, long lineNumber) {}

  private record Batch(long firstLineNumber, int rowCount, CompletableFuture<?> commit) {}

  private final RowSource source;
  private final PrintWriter progressOutput;
  private final Map<String, Occurrence> lastOccurrences = new HashMap<>();
  private final Deque<Batch> pendingBatches = new ArrayDeque<>();
  private final List<Row> bufferedRows = new ArrayList<>();
  private long bufferedBytes;
  private long rowIndex;
  private long committedRowCount;
  private long lastProgressNanos = System.nanoTime();

  Importer(RowSource source, PrintWriter progressOutput) {
    this.source = source;
    this.progressOutput = progressOutput;
  }

  /** Reads every row without committing, and returns the number of distinct keys. */
  int validateRows(boolean allowRepeatedKeys) throws IOException {
    source.readRows(
        row -> {
          Occurrence previous =
              lastOccurrences.put(row.key(), new Occurrence(rowIndex++, row.lineNumber()));
          if (previous != null && !allowRepeatedKeys) {
            throw new InputException(
                row.lineNumber(),
                "key="
                    + row.key()
                    + " also occurs on line "
                    + previous.lineNumber()
                    + "; with --keep-last, the last row of each key is imported");
          }
          if (isProgressDue()) {
            progressOutput.printf(Locale.ROOT, "Validated %,d rows%n", rowIndex);
          }
        });
    return lastOccurrences.size();
  }

  /** Passes the last row of each key to {@code consumer}. Requires {@link #validateRows}. */
  void readLastRows(Consumer<Row> consumer) throws IOException {
    rowIndex = 0;
    source.readRows(
        row -> {
          if (new Occurrence(rowIndex++, row.lineNumber()).equals(lastOccurrences.get(row.key()))) {
            consumer.accept(row);
          }
        });
  }

  /** Commits the rows of {@link #readLastRows}. */
  void commitRows(Function<Transaction, CompletableFuture<?>> committer) throws IOException {
    readLastRows(
        row -> {
          bufferedRows.add(row);
          bufferedBytes += row.value().length;
          if (bufferedRows.size() == BATCH_ROW_COUNT || bufferedBytes >= BATCH_BYTES) {
            sendBatch(committer);
          }
        });
    if (!bufferedRows.isEmpty()) {
      sendBatch(committer);
    }
    waitForBatches(0);
  }

  private void sendBatch(Function<Transaction, CompletableFuture<?>> committer) {
    waitForBatches(MAX_PENDING_BATCH_COUNT - 1);
    Transaction.Builder transaction = Transaction.builder();
    bufferedRows.forEach(row -> transaction.put(row.key(), row.value()));
    pendingBatches.add(
        new Batch(
            bufferedRows.getFirst().lineNumber(),
            bufferedRows.size(),
            committer.apply(transaction.build())));
    bufferedRows.clear();
    bufferedBytes = 0;
  }

  private void waitForBatches(int maxPendingCount) {
    while (pendingBatches.size() > maxPendingCount) {
      Batch batch = pendingBatches.remove();
      try {
        batch.commit().join();
      } catch (CompletionException e) {
        throw new IllegalStateException(
            "the import stopped at line %d, after %d committed rows, and can be run again: %s"
                .formatted(
                    batch.firstLineNumber(),
                    committedRowCount,
                    Objects.requireNonNullElse(e.getCause(), e).getMessage()),
            e);
      }
      committedRowCount += batch.rowCount();
      if (isProgressDue()) {
        progressOutput.printf(
            Locale.ROOT,
            "Committed %,d of %,d rows (%d%%)%n",
            committedRowCount,
            lastOccurrences.size(),
            100 * committedRowCount / lastOccurrences.size());
      }
    }
  }

  private boolean isProgressDue() {
    long nowNanos = System.nanoTime();
    if (nowNanos - lastProgressNanos < PROGRESS_INTERVAL_NANOS) {
      return false;
    }
    lastProgressNanos = nowNanos;
    return true;
  }
}
