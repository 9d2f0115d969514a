package dev.fencecache.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.database.ReadLimit;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Reads whose values exceed the byte limit of a query. */
class LargeReadIT extends PostgresFixture {
  private static final int BODY_BYTES = 1_000_000;

  private TestOrigin origin;

  @BeforeEach
  void installAndStart() throws SQLException {
    runSql(
        """
        CREATE TABLE document (id integer PRIMARY KEY, body text);
        INSERT INTO document VALUES (-1, 'small'), (0, repeat('x', %s));
        INSERT INTO document SELECT generate_series(1, 1024), body FROM document WHERE id = 0
        """
            .formatted(BODY_BYTES));
    installTable("document");
    installTable("product");
    origin = startPrimaryOrigin();
  }

  @Test
  void stopsReadingAtReplyLimit() {
    assertThatThrownBy(startRead(listKeys(0, 20))::join)
        .hasMessageContaining(ReadLimit.ERROR.detail());
  }

  @Test
  void answersReadOfSeveralTablesUpToReplyLimit() {
    List<Answer> answers =
        startRead(Stream.concat(listKeys(0, 16).stream(), Stream.of(Key.of("product:1"))).toList())
            .join();

    assertThat(answers.subList(0, 16)).allMatch(answer -> answer.value().length > BODY_BYTES);
    assertThat(answers.getLast().value()).asString().contains("\"price\":10");
  }

  @Test
  void reportsOversizedRows() throws SQLException {
    runSql("UPDATE document SET body = body || body WHERE id BETWEEN 0 AND 19");

    assertThatThrownBy(startRead(listKeys(0, 20))::join).hasMessageContaining("value_bytes=");
  }

  @Test
  void answersSmallReadBeforeMostEarlierLargeOnes() {
    var largeReads = new ArrayList<CompletableFuture<?>>();
    var completedCount = new CompletableFuture<Long>();

    origin.runWhilePaused(
        () -> {
          for (int index = 0; index < 64; index++) {
            largeReads.add(startRead(listKeys(16 * index, 16)).thenRun(() -> {}));
          }
          var _ =
              origin
                  .startRead("document:-1")
                  .handle(
                      (_, failure) ->
                          failure != null
                              ? completedCount.completeExceptionally(failure)
                              : completedCount.complete(
                                  largeReads.stream()
                                      .filter(read -> read.state() == Future.State.SUCCESS)
                                      .count()));
        });

    assertThat(completedCount.join()).isLessThan(largeReads.size() / 2);
  }

  private static List<Key> listKeys(int firstId, int keyCount) {
    return IntStream.range(firstId, firstId + keyCount)
        .mapToObj(id -> Key.of("document:" + id))
        .toList();
  }

  private CompletableFuture<List<Answer>> startRead(List<Key> keys) {
    return origin.startCall((database, callback) -> database.read(keys, callback));
  }
}
