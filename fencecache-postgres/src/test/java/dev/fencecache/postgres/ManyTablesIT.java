package dev.fencecache.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.postgres.jdbc.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The round after one statement has changed the catalog rows of several cached tables. */
class ManyTablesIT extends PostgresFixture {
  private static final List<String> TABLE_NAMES = List.of("shelf", "shop", "tag");
  private static final String GRANT_SQL = "GRANT SELECT ON shelf, shop, tag TO PUBLIC";
  private static final String ROUND_SQL =
      "SELECT fencecache.append_batch(history_id, position)"
          + " FROM (SELECT * FROM fencecache.batch ORDER BY position DESC LIMIT 1) head";

  @BeforeEach
  void installAndAppendBatch() throws SQLException {
    for (String name : TABLE_NAMES) {
      runSql("CREATE TABLE " + name + " (id int PRIMARY KEY)");
      installTable(name);
    }
    runSql("SELECT fencecache.append_batch(0, 0)");
  }

  @Test
  void checksLocksOnceForAllTables() throws SQLException {
    runSql(GRANT_SQL);

    Connection round = beginTransaction("SET LOCAL track_functions = 'pl';" + ROUND_SQL);

    assertThat(
            queryLong(
                round,
                "pg_stat_get_xact_function_calls('fencecache.await_catalog_invalidations'::regproc)"))
        .isOne();
  }

  @Test
  void tracksOpenWriterOnlyForItsTable() throws SQLException {
    beginTransaction("INSERT INTO shop VALUES (1)");
    runSql(GRANT_SQL);

    runSql(ROUND_SQL);

    assertThat(
            Sql.queryRow(
                    connection,
                    "SELECT array_agg(key_prefix) AS prefixes FROM fencecache.cached_table"
                        + " WHERE unrecorded_writers <> '{}'")
                .getStrings("prefixes"))
        .containsExactly("shop:");
  }
}
