package dev.fencecache.postgres;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.postgres.jdbc.Row;
import dev.fencecache.postgres.jdbc.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The ranges of ids by which rounds and steps avoid the rows of open and aborted transactions. */
class EndedRangesIT extends ListingFixture {
  private static final String LOAD_SQL =
      "INSERT INTO offer SELECT id, 1 FROM generate_series(100, 1099) id";

  @Test
  void coversExactlyTheIdsThatEndedInAscendingOrder() throws SQLException {
    installTable("seller");
    var random = new Random(1);

    for (int index = 0; index < 500; index++) {
      String from = createSnapshot(random);
      String to = createSnapshot(random);
      Row row =
          Sql.queryRow(
              connection,
              """
              SELECT ARRAY(SELECT generate_series(first_id::text::int, last_id::text::int)
                             FROM fencecache.list_ended_ranges(earlier, later))::text AS actual,
                     ARRAY(SELECT id FROM generate_series(1, 20) id
                            WHERE pg_visible_in_snapshot(id::text::xid8, later)
                              AND NOT pg_visible_in_snapshot(id::text::xid8, earlier))::text AS expected
                FROM (SELECT ?::pg_snapshot, ?::pg_snapshot) s (earlier, later)
              """,
              from,
              to);

      assertThat(row.getString("actual"))
          .as("from=%s, to=%s", from, to)
          .isEqualTo(row.getString("expected"));
    }
  }

  @Test
  void readsNoQueuedChangeOfOpenTransaction() throws Exception {
    installViews(LISTING_VIEW);
    TestOrigin origin = startPrimaryOrigin();
    awaitListings(origin);
    closeResource(origin);
    beginTransaction(LOAD_SQL);

    assertThat(countVisitedChanges("fencecache.list_outdated_listings()")).isZero();
    runSql("DELETE FROM offer WHERE product_id = 1");
    assertThat(countVisitedChanges("fencecache.list_outdated_listings()")).isOne();
    assertThat(countVisitedChanges("fencecache.list_listing_changes('listing:', '1:1:')")).isOne();
  }

  @Test
  void readsNoWriteOfLargeTransactionThatAbortedWithoutOtherWriter() throws Exception {
    installTable("offer");
    TestOrigin origin = startPrimaryOrigin();
    origin.probe();
    Connection load = beginTransaction(LOAD_SQL);
    String listedSql =
        "SELECT count(*) FROM fencecache.batch, pg_snapshot_xip(snapshot) id WHERE id = '%s'"
            .formatted(queryLong(load, "SELECT pg_current_xact_id()::text::bigint"));
    // This advances the WAL as a large load does, and ends no transaction.
    TestOrigin.waitUntil(
        () -> {
          queryLong(load, "SELECT pg_logical_emit_message(false, '', '') - '0/0'");
          queryLong(load, "SELECT pg_switch_wal() - '0/0'");
          origin.probe();
          return queryLong(connection, listedSql) > 0;
        });
    closeResource(origin);

    load.rollback();

    assertThat(countVisitedWrites()).isZero();
  }

  @Test
  void readsNoWriteOfAbortedTransactionThatPreviousBatchLists() throws SQLException {
    installTable("offer");
    runSql("SELECT fencecache.append_batch(0, 0)");
    Connection load = beginTransaction(LOAD_SQL);
    runSql("DELETE FROM offer WHERE product_id = 1");
    runSql("SELECT fencecache.append_batch(0, 0)");

    load.rollback();

    assertThat(countVisitedWrites()).isZero();
  }

  private long countVisitedWrites() throws SQLException {
    return countVisitedEntries(
        "outbox_order",
        "fencecache.list_writes((SELECT snapshot FROM fencecache.batch ORDER BY position DESC LIMIT 1), pg_current_snapshot())");
  }

  private long countVisitedChanges(String call) throws SQLException {
    return countVisitedEntries("listing_change_order", call);
  }

  private long countVisitedEntries(String indexName, String call) throws SQLException {
    Connection session = beginTransaction("SET LOCAL enable_seqscan = off");
    Sql.runStatements(session, "SELECT * FROM " + call);
    return queryLong(
        session,
        "SELECT pg_stat_get_xact_tuples_returned('fencecache.%s'::regclass)".formatted(indexName));
  }

  private static String createSnapshot(Random random) {
    int endId = 1 + random.nextInt(15);
    return IntStream.range(1, endId)
        .filter(_ -> random.nextInt(3) == 0)
        .mapToObj(Integer::toString)
        .collect(joining(",", "1:" + endId + ":", ""));
  }
}
