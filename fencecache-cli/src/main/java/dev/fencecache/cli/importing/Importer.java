package dev.fencecache.cli.importing;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.fencecache.client.exception.CommitOutcomeUnknownException;
import dev.fencecache.core.data.Limits;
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

/** Validates a whole file and then commits its rows. Not thread-safe. */
final class Importer {
  /** A batch ends at {@code rowCount} rows, or once its values have {@code valueBytes}. */
  record BatchLimit(int rowCount, int valueBytes) {
    /** Small transactions keep the latency of other writers low during an import. */
    static final BatchLimit DEFAULT = new BatchLimit(1000, 512 * 1024);

    static final BatchLimit NONE = new BatchLimit(Integer.MAX_VALUE, Integer.MAX_VALUE);
  }

  private static final long PROGRESS_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

  private record Occurrence(long rowIndex, long lineNumber, int byteCount) {
    Occurrence(long rowIndex, Row row) {
      this(rowIndex, row.lineNumber(), row.key().getBytes(UTF_8).length + row.value().length);
    }
  }

  private record Batch(
      long firstLineNumber, long lastLineNumber, int rowCount, CompletableFuture<?> commit) {}

  private final RowSource source;
  private final PrintWriter progressOutput;
  private final Map<String, Occurrence> lastOccurrences = new HashMap<>();
  private final Deque<Batch> pendingBatches = new ArrayDeque<>();
  private final List<Row> bufferedRows = new ArrayList<>();
  private long bufferedBytes;
  private long rowIndex;
  private long writtenRowCount;
  private long lastProgressNanos = System.nanoTime();

  Importer(RowSource source, PrintWriter progressOutput) {
    this.source = source;
    this.progressOutput = progressOutput;
  }

  /** Reads every row without committing, and returns the number of distinct keys. */
  int validateRows(boolean allowRepeatedKeys) throws IOException {
    source.readRows(
        row -> {
          Occurrence previous = lastOccurrences.put(row.key(), new Occurrence(rowIndex++, row));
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

  /** Returns whether the rows fit in one transaction of the API. Requires {@link #validateRows}. */
  boolean fitsInTransaction() {
    return lastOccurrences.size() <= Limits.MAX_TRANSACTION_ROW_COUNT
        && lastOccurrences.values().stream().mapToLong(Occurrence::byteCount).sum()
            <= Limits.MAX_TRANSACTION_BYTES;
  }

  /** Passes the last row of each key to {@code consumer}. Requires {@link #validateRows}. */
  void readLastRows(Consumer<Row> consumer) throws IOException {
    rowIndex = 0;
    source.readRows(
        row -> {
          if (new Occurrence(rowIndex++, row).equals(lastOccurrences.get(row.key()))) {
            consumer.accept(row);
          }
        });
  }

  /**
   * Passes the rows of one large transaction to {@code consumer} in chunks, and prints progress.
   */
  void readChunks(Consumer<List<Row>> consumer) throws IOException {
    writtenRowCount = 0;
    readBatches(
        BatchLimit.DEFAULT,
        rows -> {
          consumer.accept(rows);
          recordProgress("Wrote", rows.size());
        });
  }

  /** Passes the rows of {@link #readLastRows} to {@code consumer}, one batch at a time. */
  private void readBatches(BatchLimit limit, Consumer<List<Row>> consumer) throws IOException {
    readLastRows(
        row -> {
          bufferedRows.add(row);
          bufferedBytes += row.value().length;
          if (bufferedRows.size() == limit.rowCount() || bufferedBytes >= limit.valueBytes()) {
            consumer.accept(takeBufferedRows());
          }
        });
    if (!bufferedRows.isEmpty()) {
      consumer.accept(takeBufferedRows());
    }
  }

  /** Commits each batch in a transaction of its own, up to {@code maxPendingCount} at once. */
  void commitBatches(
      BatchLimit limit, Function<List<Row>, CompletableFuture<?>> committer, int maxPendingCount)
      throws IOException {
    readBatches(
        limit,
        rows -> {
          waitForBatches(maxPendingCount - 1);
          pendingBatches.add(
              new Batch(
                  rows.getFirst().lineNumber(),
                  rows.getLast().lineNumber(),
                  rows.size(),
                  committer.apply(rows)));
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
            writtenRowCount,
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
      Throwable cause = Objects.requireNonNullElse(e.getCause(), e);
      return lines
          + (cause instanceof CommitOutcomeUnknownException
                  || PostgresTarget.hasUnknownOutcome(cause)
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
      recordProgress("Committed", batch.rowCount());
    }
  }

  private void recordProgress(String verb, int rowCount) {
    writtenRowCount += rowCount;
    if (isProgressDue()) {
      progressOutput.printf(
          Locale.ROOT,
          "%s %,d of %,d rows (%d%%)%n",
          verb,
          writtenRowCount,
          lastOccurrences.size(),
          100 * writtenRowCount / lastOccurrences.size());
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
