package dev.fencecache.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.data.LogPosition;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A batch of more pages than one round reads. */
class PageLoaderIT extends PostgresFixture {
  private static final int ROW_COUNT = 40;
  private static final String INSERT_SQL =
      "INSERT INTO product SELECT generate_series(101, %s)".formatted(100 + ROW_COUNT);
  private static final List<String> INSERTED_KEYS =
      IntStream.rangeClosed(101, 100 + ROW_COUNT).mapToObj(id -> "product:" + id).toList();

  @BeforeEach
  void installProduct() throws SQLException {
    installTable("product", "price");
  }

  @Test
  void listsEachWriteOnceWhileRoundsAppendBatches() throws SQLException {
    shrinkPages("NULL");
    TestOrigin origin = startPrimaryOrigin();
    LogPosition start = origin.probe();

    runSql(INSERT_SQL);
    for (int id = 101; id <= 100 + ROW_COUNT; id++) {
      runSql("DELETE FROM product WHERE id = " + id);
      origin.probe();
    }

    assertThat(origin.listInvalidations(start))
        .hasSize(2 * ROW_COUNT)
        .startsWith(INSERTED_KEYS.toArray(String[]::new))
        .endsWith(INSERTED_KEYS.toArray(String[]::new));
  }

  @ParameterizedTest
  @ValueSource(strings = {"RAISE disk_full", "PERFORM pg_advisory_xact_lock(2)"})
  void leavesPagesToRoundsIfItsQueryFailsOrStalls(String faultSql) throws SQLException {
    runSql("SELECT pg_advisory_lock(2)");
    shrinkPages(faultSql);
    TestOrigin origin = startPrimaryOrigin();
    LogPosition start = origin.probe();

    runSql(INSERT_SQL);

    assertThat(origin.listInvalidations(start)).isEqualTo(INSERTED_KEYS);
    TestOrigin.waitUntil(
        () -> queryLong(connection, "SELECT count(*) FROM pg_locks WHERE objid = 3") > 0);
  }

  /**
   * Gives pages two writes. Any session but the first, which is that of rounds, takes advisory lock
   * 3 and runs {@code statement} for each page.
   */
  private void shrinkPages(String statement) throws SQLException {
    changeOwnSchema(
        """
        CREATE OR REPLACE FUNCTION fencecache.get_page_size() RETURNS integer
        LANGUAGE plpgsql SET lock_timeout = 0 AS $$
        BEGIN
          IF NOT pg_try_advisory_lock(1) THEN
            PERFORM pg_advisory_lock_shared(3);
            %s;
          END IF;
          RETURN 2;
        END $$"""
            .formatted(statement));
  }
}
