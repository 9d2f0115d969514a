package dev.fencecache.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.postgres.jdbc.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The segments by which rounds and steps avoid the changes of a large write that is undone. */
class ChangeSegmentIT extends ListingFixture {
  /** The trigger makes no random check within this many rows less than once in 10^11 times. */
  private static final int LARGE_ROW_COUNT = 30_000;

  private String settingName = "";

  @BeforeEach
  void installCurrentListing() throws Exception {
    installViews(LISTING_VIEW);
    TestOrigin origin = startPrimaryOrigin();
    awaitListings(origin);
    closeResource(origin);
    settingName =
        Sql.queryRow(
                connection,
                "SELECT max(substring(prosrc, 'fencecache.segment_\\w+')) AS name FROM pg_proc")
            .getString("name");
  }

  @ParameterizedTest
  @ValueSource(strings = {"ROLLBACK", "ROLLBACK TO load; COMMIT"})
  void visitsOnlyFirstChangesOfLoadThatIsRolledBack(String rollbackSql) throws SQLException {
    runSql(
        "BEGIN; SAVEPOINT load;"
            + createCheckCount()
            + createInsert(100, LARGE_ROW_COUNT)
            + ";"
            + rollbackSql);

    assertThat(countChangesVisitedByRound()).isLessThan(LARGE_ROW_COUNT);
  }

  @Test
  void visitsOnlyHeaderOfSegmentThatIsRolledBack() throws SQLException {
    runSql("BEGIN; SAVEPOINT load;" + createSegmentStart() + createInsert(100, 50));
    runSql("ROLLBACK TO load; COMMIT");

    // A round can also visit the dead requests of the first build.
    assertThat(countChangesVisitedByRound()).isBetween(1L, 10L);
  }

  @Test
  void appliesWritesBeforeAndAfterRollbackToSavepoint() throws Exception {
    runSql("BEGIN;" + createSegmentStart() + "DELETE FROM offer WHERE product_id = 1");
    runSql("SAVEPOINT edit;" + createSegmentStart() + "DELETE FROM offer WHERE product_id = 2");
    runSql("ROLLBACK TO edit; DELETE FROM offer WHERE product_id = 3; COMMIT");

    assertThat(countChanges("segment_id IS NOT NULL")).isEqualTo(2);
    assertThat(readProductIds(startPrimaryOrigin(), "listing:7:1:1")).containsExactly(2, 4);
  }

  @Test
  void appliesEverySegmentInSmallChunksWhileBehind() throws Exception {
    runSql("BEGIN;" + createSegmentStart() + "DELETE FROM offer WHERE product_id <= 3");
    runSql(createSegmentStart() + "UPDATE offer SET price = 1 WHERE product_id = 5; COMMIT");
    changeOwnSchema("UPDATE fencecache.listing SET state = 'catching_up'");

    while (queryLong(connection, "SELECT count(*) FROM fencecache.listing WHERE state = 'awaited'")
        == 0) {
      runStep(connection, "listing:", 2);
    }

    assertThat(countChanges("true")).isZero();
    TestOrigin origin = startPrimaryOrigin();
    awaitListings(origin);
    assertThat(readProductIds(origin, "listing:7:1:1")).containsExactly(5, 4);
  }

  @Test
  void ignoresSettingThatNamesHeaderOfAnotherTransaction() throws Exception {
    runSql("BEGIN;" + createSegmentStart());
    runSql(
        "SELECT set_config('%1$s', current_setting('%1$s'), false); COMMIT".formatted(settingName));

    runSql("DELETE FROM offer WHERE product_id = 1");

    assertThat(readProductIds(startPrimaryOrigin(), "listing:7:1:1")).containsExactly(2, 3);
  }

  @Test
  void takesNoPredicateLockOnChanges() throws SQLException {
    Connection session =
        beginTransaction(
            "SET TRANSACTION ISOLATION LEVEL SERIALIZABLE;"
                + createSegmentStart()
                + createInsert(100, 10));

    assertThat(
            queryLong(
                session,
                """
                SELECT count(*) FROM pg_locks
                 WHERE mode = 'SIReadLock' AND pid = pg_backend_pid() AND relation::regclass::text ~ 'listing_change'
                """))
        .isZero();
  }

  private static String createInsert(int firstId, int rowCount) {
    return "INSERT INTO offer SELECT id, 1 FROM generate_series(%s, %s) id"
        .formatted(firstId, firstId + rowCount - 1);
  }

  /** Makes the trigger's next check start a segment, as after about 15,000 writes. */
  private String createCheckCount() {
    return "SET LOCAL %s_calls = 15;".formatted(settingName);
  }

  private String createSegmentStart() {
    return createCheckCount()
        + "SELECT fencecache.renew_change_segment('%s', '{listing:}');".formatted(settingName);
  }

  private long countChanges(String condition) {
    return queryLong(
        connection, "SELECT count(*) FROM fencecache.listing_change WHERE " + condition);
  }

  private long countChangesVisitedByRound() throws SQLException {
    return queryLong(
        beginTransaction(
            "SET LOCAL enable_seqscan = off; SELECT fencecache.list_outdated_listings()"),
        "SELECT pg_stat_get_xact_tuples_returned('fencecache.listing_change_order'::regclass)");
  }
}
