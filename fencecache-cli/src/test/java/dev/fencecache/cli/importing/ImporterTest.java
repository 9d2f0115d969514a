package dev.fencecache.cli.importing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.fencecache.client.Transaction;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ImporterTest {
  @ParameterizedTest
  @CsvSource({"10000, 10, true", "10001, 10, false", "16, 1048570, true", "16, 1048576, false"})
  void fitsInTransactionExactlyIfTheClientAcceptsIt(int rowCount, int valueBytes, boolean expected)
      throws IOException {
    RowSource source =
        consumer ->
            IntStream.rangeClosed(1, rowCount)
                .forEach(line -> consumer.accept(new Row(line, "k:" + line, new byte[valueBytes])));
    var importer = new Importer(source, new PrintWriter(new StringWriter()));
    Transaction.Builder transaction = Transaction.builder();
    importer.validateRows(false);
    importer.readLastRows(row -> transaction.put(row.key(), row.value()));

    assertThat(importer.fitsInTransaction()).isEqualTo(expected);
    assertThat(catchThrowable(transaction::build) == null).isEqualTo(expected);
  }

  @Test
  void reportsTheBatchesThatCommitAfterAFailedOne() throws IOException {
    RowSource source =
        consumer ->
            IntStream.rangeClosed(1, 6000)
                .forEach(line -> consumer.accept(new Row(line, "key:" + line, new byte[0])));
    var importer = new Importer(source, new PrintWriter(new StringWriter()));
    var batchCount = new AtomicInteger();
    importer.validateRows(false);

    assertThatThrownBy(
            () ->
                importer.commitBatches(
                    Importer.BatchLimit.DEFAULT,
                    _ ->
                        batchCount.incrementAndGet() == 2
                            ? CompletableFuture.failedFuture(new IllegalStateException("refused"))
                            : CompletableFuture.completedFuture(true),
                    2))
        .hasMessageContaining(
            "The 1000 rows before line 1001 are committed; lines 1001 to 2000 are not committed; lines 2001 to 3000 are committed; no later row");
    assertThat(batchCount).hasValue(3);
  }
}
