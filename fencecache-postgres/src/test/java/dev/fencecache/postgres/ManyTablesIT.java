package dev.fencecache.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.data.LogPosition;
import dev.fencecache.postgres.jdbc.Row;
import dev.fencecache.postgres.jdbc.Sql;
import dev.fencecache.postgres.schema.TableOptions;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

  @Test
  void invalidatesManyTablesByPrefixesThatCoverNoOtherTable() throws SQLException {
    List<String> names = IntStream.range(0, 40).mapToObj(index -> "shard" + index).toList();
    for (String name : names) {
      runSql("CREATE TABLE " + name + " (id int PRIMARY KEY)");
    }
    installTables(names.stream().map(TableOptions::of).toArray(TableOptions[]::new));
    TestOrigin origin = startPrimaryOrigin();
    LogPosition start = origin.probe();

    runSql("GRANT SELECT ON tag, " + String.join(", ", names) + " TO PUBLIC");

    assertThat(origin.listInvalidations(start)).containsExactly("sha*", "t*");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {shop:,shop:,tag:}       | 9 | {sho,t}
          {shop:,shore:,shy:}      | 9 | {sho,shy}
          {shop:,shy:,tag:}        | 2 | {sh,t}
          {shop:,tag:}             | 1 | {""}
          {sh}                     | 9 | {sh}
          {shelf:,shop:,éclair:}   | 9 | {s,é}
          """)
  void coversEveryPrefixWithinLimit(String prefixes, int maxCount, String expectedPrefixes)
      throws SQLException {
    Row merged =
        Sql.queryRow(
            connection,
            "SELECT prefixes::text, cardinality(prefixes) = cardinality(causes) AS is_parallel"
                + " FROM fencecache.merge_prefixes(?::text[], '{a}', ?)",
            prefixes,
            maxCount);

    assertThat(merged.getString("prefixes")).isEqualTo(expectedPrefixes);
    assertThat(merged.isTrue("is_parallel")).isTrue();
  }
}
