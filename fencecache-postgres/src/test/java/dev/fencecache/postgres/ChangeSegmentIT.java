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
  /** A segment starts at this call of the trigger's random check, after about 16,000 writes. */
  private static final int FIRST_CALL_NUMBER = 16;

  /** This many rows cause fewer calls less than once in 10^25 times. */
  private static final int MAX_UNSEGMENTED_ROW_COUNT = 100_000;

  private static final int CHUNK_ROW_COUNT = 2_000;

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
    long baselineCount = countChangesVisitedByRound();
    runSql("BEGIN; SAVEPOINT load");
    int rowCount = 0;
    while (countChanges("segment_id IS NOT NULL") < CHUNK_ROW_COUNT) {
      assertThat(rowCount).isLessThan(MAX_UNSEGMENTED_ROW_COUNT);
      runSql(createInsert(100 + rowCount, CHUNK_ROW_COUNT));
      rowCount += CHUNK_ROW_COUNT;
    }
    long unsegmentedCount = countChanges("segment_id IS NULL");

    runSql(rollbackSql);

    assertThat(countChangesVisitedByRound()).isLessThanOrEqualTo(baselineCount + unsegmentedCount);
  }

  @Test
  void visitsOnlyHeaderOfSegmentThatIsRolledBack() throws SQLException {
    long baselineCount = countChangesVisitedByRound();
    runSql("BEGIN; SAVEPOINT load;" + createSegmentStart() + createInsert(100, 50));
    long headerCount = countChanges("source_index = -1");

    runSql("ROLLBACK TO load; COMMIT");

    // The baseline has the dead requests of the first build, which a scan can mark as dead.
    assertThat(countChangesVisitedByRound()).isBetween(headerCount, baselineCount + headerCount);
  }

  @Test
  void startsSegmentsAtFixedCallNumbers() throws SQLException {
    runSql("BEGIN;" + createRenewalCalls(FIRST_CALL_NUMBER - 1));
    assertThat(countChanges("source_index = -1")).isZero();

    runSql(createRenewalCalls(1));
    assertThat(countChanges("source_index = -1")).isOne();

    runSql(createRenewalCalls(8));
    assertThat(countChanges("source_index = -1")).isEqualTo(2);
    runSql("ROLLBACK");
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

  private String createRenewalCalls(int callCount) {
    return "SELECT fencecache.renew_change_segment('%s', '{listing:}') FROM generate_series(1, %s);"
        .formatted(settingName, callCount);
  }

  private String createSegmentStart() {
    return createRenewalCalls(FIRST_CALL_NUMBER);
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
