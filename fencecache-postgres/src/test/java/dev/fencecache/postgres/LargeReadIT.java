package dev.fencecache.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.database.ReadLimit;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
        INSERT INTO document SELECT generate_series(1, 100), body FROM document WHERE id = 0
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

  @ParameterizedTest
  @ValueSource(strings = {"document:-1", "product:1"})
  void readsSmallRowBehindLargeOnesWithinByteLimit(String smallKey) throws SQLException {
    var catalogCache = new CatalogCache();
    catalogCache.reloadCatalog(connection);
    var keys = new ArrayList<>(listKeys(0, 100));
    keys.add(Key.of(smallKey));

    var results =
        new RowQuery(catalogCache, Duration.ZERO, Duration.ZERO)
            .readSmallRows(connection, keys, BODY_BYTES, _ -> {});

    assertThat(results.keySet()).hasSize(3).contains(Key.of(smallKey));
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
