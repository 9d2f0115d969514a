package dev.fencecache.cli.importing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ImporterTest {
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
                importer.commitRows(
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
