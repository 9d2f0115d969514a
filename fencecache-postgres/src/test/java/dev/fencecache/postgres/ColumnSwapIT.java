package dev.fencecache.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.data.LogPosition;
import dev.fencecache.postgres.jdbc.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Writes during which a name that the trigger reads denotes another column. */
class ColumnSwapIT extends ViewFixture {
  private static final String SWAP =
      """
      ALTER TABLE product RENAME category_id TO spare; ALTER TABLE product RENAME rank TO category_id;
      ALTER TABLE product RENAME spare TO rank;
      """;
  private static final String WRITE = "UPDATE product SET is_active = false;";
  private static final String UNCACHED_WRITE = "UPDATE product SET details = '1';";
  private static final String GRANT = "GRANT SELECT (category_id, rank) ON product TO PUBLIC;";

  private TestOrigin origin;

  @BeforeEach
  void installAndPlanTrigger() throws SQLException {
    installViews(CATALOG_VIEWS);
    origin = startPrimaryOrigin();
    runSql(UNCACHED_WRITE);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void invalidatesViewAfterSwapThatGrantFollows(boolean startsSwapped) throws SQLException {
    if (startsSwapped) {
      runSql(SWAP + UNCACHED_WRITE);
    }

    assertInvalidatesListing(SWAP + WRITE + SWAP + GRANT);
  }

  @Test
  void invalidatesViewAfterTemporaryColumnHadKeyName() throws SQLException {
    assertInvalidatesListing(
        "ALTER TABLE product RENAME category_id TO spare; ALTER TABLE product ADD category_id integer;"
            + WRITE
            + "ALTER TABLE product DROP category_id; ALTER TABLE product RENAME spare TO category_id;"
            + GRANT);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "CREATE TABLE product (LIKE moved);"})
  void invalidatesViewAfterSwapInRenamedTable(String replacement) throws SQLException {
    assertInvalidatesListing(
        "ALTER TABLE product RENAME TO moved;"
            + replacement
            + (SWAP + WRITE + SWAP).replace("product", "moved")
            + "DROP TABLE IF EXISTS product; ALTER TABLE moved RENAME TO product;"
            + GRANT);
  }

  @Test
  void raisesVersionAfterSwapThatWritersSnapshotPrecedes() throws SQLException {
    long version = origin.read("top:7").version();
    Connection writer = beginTransaction(UNCACHED_WRITE);
    writer.commit();
    writer.setTransactionIsolation(Connection.TRANSACTION_REPEATABLE_READ);
    Sql.runStatements(writer, "SELECT 1");
    Connection logLock = beginTransaction("SELECT fencecache.lock_log()");

    runSql(SWAP);
    Sql.runStatements(writer, WRITE);
    writer.commit();
    runSql(SWAP + GRANT);
    logLock.commit();

    assertThat(origin.read("top:7").version()).isGreaterThan(version);
  }

  @Test
  void invalidatesOnlyWrittenKeysAfterPermanentSwap() throws SQLException {
    runSql(SWAP);
    LogPosition start = origin.probe();

    runSql(WRITE);

    assertThat(origin.listInvalidations(start)).containsExactlyInAnyOrder("top:5", "top:9");
    assertThat(queryLong(connection, "SELECT count(*) FROM fencecache.renumbered_write")).isZero();
  }

  @Test
  void visitsNoEarlierRenumberedWriteBesideLongSnapshot() throws Exception {
    runSql(SWAP);
    beginTransaction("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; SELECT 1");
    runSql("SET synchronous_commit = off");
    runSql(
        "DO $$ BEGIN FOR index IN 1 .. 3000 LOOP " + UNCACHED_WRITE + " COMMIT; END LOOP; END $$");
    origin.probe();
    closeResource(origin);
    runSql(UNCACHED_WRITE);

    Connection round =
        beginTransaction(
            "SELECT fencecache.append_batch(history_id, position)"
                + " FROM (TABLE fencecache.batch ORDER BY position DESC LIMIT 1) head");

    String table = "'fencecache.renumbered_write'::regclass";
    assertThat(queryLong(round, "pg_stat_get_xact_blocks_fetched(%s)".formatted(table)))
        .isLessThan(queryLong(round, "pg_relation_size(%s) / 8192".formatted(table)));
    assertThat(queryLong(round, "SELECT count(*) FROM fencecache.renumbered_write")).isZero();
  }

  @Test
  void invalidatesOnlyWrittenKeysAfterRepeatedGrant() throws SQLException {
    runSql(GRANT);
    LogPosition start = origin.probe();

    runSql(GRANT + WRITE);

    assertThat(origin.listInvalidations(start)).containsExactly("top:7");
  }

  private void assertInvalidatesListing(String statements) throws SQLException {
    LogPosition start = origin.probe();

    // Otherwise an update of pg_class would invalidate every view, whatever the trigger had read.
    runSql(TRUST_CATALOG_SQL);
    runSql(statements);

    assertThat(origin.listInvalidations(start)).contains("top:*").doesNotContain("page:*");
  }
}
