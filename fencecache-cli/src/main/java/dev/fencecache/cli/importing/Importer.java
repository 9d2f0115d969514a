package dev.fencecache.cli.importing;

import dev.fencecache.client.Transaction;
import dev.fencecache.client.exception.CommitOutcomeUnknownException;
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
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Validates a whole file and then commits its rows in batches. Not thread-safe. */
final class Importer {
  // Small transactions keep the latency of other writers low during an import.
  private static final int BATCH_ROW_COUNT = 1000;
  private static final int BATCH_BYTES = 512 * 1024;

  private static final long PROGRESS_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

  private record Occurrence(long rowIndex, long lineNumber) {}

  private record Batch(
      long firstLineNumber, long lastLineNumber, int rowCount, CompletableFuture<?> commit) {}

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

  /** Passes the rows of {@link #readLastRows} to {@code consumer}, one transaction at a time. */
  void readBatches(Consumer<List<Row>> consumer) throws IOException {
    readLastRows(
        row -> {
          bufferedRows.add(row);
          bufferedBytes += row.value().length;
          if (bufferedRows.size() == BATCH_ROW_COUNT || bufferedBytes >= BATCH_BYTES) {
            consumer.accept(takeBufferedRows());
          }
        });
    if (!bufferedRows.isEmpty()) {
      consumer.accept(takeBufferedRows());
    }
  }

  /** Commits the batches of {@link #readBatches}, up to {@code maxPendingCount} at once. */
  void commitRows(Function<Transaction, CompletableFuture<?>> committer, int maxPendingCount)
      throws IOException {
    readBatches(
        rows -> {
          Transaction.Builder transaction = Transaction.builder();
          rows.forEach(row -> transaction.put(row.key(), row.value()));
          waitForBatches(maxPendingCount - 1);
          pendingBatches.add(
              new Batch(
                  rows.getFirst().lineNumber(),
                  rows.getLast().lineNumber(),
                  rows.size(),
                  committer.apply(transaction.build())));
        });
    waitForBatches(0);
  }

  private List<Row> takeBufferedRows() {
    List<Row> rows = List.copyOf(bufferedRows);
    bufferedRows.clear();
    bufferedBytes = 0;
    return rows;
  }

  /** Waits for the batches that were sent after {@code failedBatch}, and reports each outcome. */
  private IllegalStateException createFailure(Batch failedBatch, CompletionException error) {
    String outcomes =
        Stream.concat(Stream.of(failedBatch), pendingBatches.stream())
            .map(Importer::describeOutcome)
            .collect(Collectors.joining("; "));
    return new IllegalStateException(
        String.format(
            Locale.ROOT,
            "the import stopped, and can be run again: %s. The %d rows before line %d are committed; %s; no later row was sent",
            Objects.requireNonNullElse(error.getCause(), error).getMessage(),
            committedRowCount,
            failedBatch.firstLineNumber(),
            outcomes),
        error);
  }

  private static String describeOutcome(Batch batch) {
    String lines = "lines " + batch.firstLineNumber() + " to " + batch.lastLineNumber();
    try {
      batch.commit().join();
      return lines + " are committed";
    } catch (CompletionException e) {
      return lines
          + (e.getCause() instanceof CommitOutcomeUnknownException
              ? " may be committed"
              : " are not committed");
    }
  }

  private void waitForBatches(int maxPendingCount) {
    while (pendingBatches.size() > maxPendingCount) {
      Batch batch = pendingBatches.remove();
      try {
        batch.commit().join();
      } catch (CompletionException e) {
        throw createFailure(batch, e);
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
