package dev.fencecache.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.postgres.jdbc.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The work of one step is bounded and done once. Most tests run the steps without an origin. */
class ListingRebuildIT extends ListingFixture {
  private static final String PREFIX = "listing:";
  private static final String BEGIN_SQL =
      "SET LOCAL fencecache.is_own_write = on; SET LOCAL lock_timeout = 200;"
          + "SELECT FROM fencecache.begin_listing_step('listing:', 1)";

  @BeforeEach
  void installListing() throws SQLException {
    installViews(LISTING_VIEW);
    runSql("SELECT fencecache.append_batch(0, 0)");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 1000})
  void rebuildsWhenOneChangeHasTooManyRoots(int chunkSize) throws SQLException {
    setMaxRootCount(1000);
    runSql("INSERT INTO product_category SELECT 1, id FROM generate_series(100, 1199) id");
    catchUp();
    runSql("UPDATE product SET is_active = false WHERE id = 1");
    runSql("UPDATE product SET is_active = false WHERE id = 2");
    changeOwnSchema("UPDATE fencecache.listing SET state = 'catching_up'");

    runStep(connection, PREFIX, chunkSize);

    assertThat(getState()).isEqualTo("pruning");
    runStep(connection, PREFIX, chunkSize);
    assertThat(countRows("listing_change")).isZero();
    catchUp();
    assertThat(countItems()).isEqualTo(3);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 1000})
  void appliesChangesThatHaveTooManyRootsOnlyTogether(int chunkSize) throws SQLException {
    setMaxRootCount(2000);
    runSql(
        "INSERT INTO product_category SELECT * FROM generate_series(1, 2) product_id, generate_series(100, 1199) id");
    catchUp();
    runSql("UPDATE product SET is_active = false WHERE id <= 3");
    changeOwnSchema("UPDATE fencecache.listing SET state = 'catching_up'");

    runStep(connection, PREFIX, chunkSize);
    while (getState().equals("catching_up")) {
      runStep(connection, PREFIX, 1000);
    }

    assertThat(getState()).isEqualTo("awaited");
    assertThat(countItems()).isEqualTo(2);
  }

  @Test
  void rebuildsWhenOneChangeTimesOutOnItsWayToFewRoots() throws SQLException {
    catchUp();
    runSql("UPDATE product SET is_active = false WHERE id = 1");
    // This stands for a change whose joins exceed the statement's timeout at any chunk size.
    changeOwnSchema(
        """
        UPDATE fencecache.listing SET state = 'catching_up';
        CREATE FUNCTION time_out() RETURNS trigger LANGUAGE plpgsql AS $$
        DECLARE call_stack text;
        BEGIN
          GET DIAGNOSTICS call_stack = PG_CONTEXT;
          IF call_stack NOT LIKE '%discard_listing_changes%' THEN
            RAISE query_canceled;
          END IF;
          RETURN NULL;
        END $$;
        CREATE TRIGGER time_out AFTER DELETE ON fencecache.listing_change
        FOR EACH ROW WHEN (OLD.source_index > 0) EXECUTE FUNCTION time_out()
        """);

    TestOrigin origin = startPrimaryOrigin();

    awaitListings(origin);
    assertThat(readFresh(origin, "listing:7:1:count")).isEqualTo("4");
  }

  @Test
  void clearsSummariesInChunks() throws SQLException {
    runSql("INSERT INTO product_category SELECT 1, id FROM generate_series(100, 134) id");
    catchUp();
    changeOwnSchema("SELECT fencecache.request_rebuild('listing:', 'clearing')");

    do {
      long rowCount = countRows("listing_summary");
      runStep(connection, PREFIX, 1);
      assertThat(rowCount - countRows("listing_summary")).isLessThanOrEqualTo(10);
    } while (getState().equals("clearing"));

    assertThat(countRows("listing_summary")).isZero();
  }

  @Test
  void replacesChangesByRebuildOnlyWhileTheyExceedLimit() throws SQLException {
    changeOwnSchema(
        "CREATE OR REPLACE FUNCTION fencecache.get_max_outbox_bytes() RETURNS bigint RETURN 20000");
    String reportSql = "SELECT fencecache.record_listing_problem('listing:', 'a test')";
    String requestsSql = "SELECT count(*) FROM fencecache.list_listing_requests('listing:')";
    runSql("INSERT INTO offer SELECT id, 1 FROM generate_series(100, 1099) id");

    changeOwnSchema(reportSql);
    assertThat(countRows("listing_change"))
        .isEqualTo(queryLong(connection, requestsSql))
        .isPositive();

    runStep(connection, PREFIX, 1);
    runSql("DELETE FROM offer WHERE product_id = 1");
    changeOwnSchema(reportSql);
    assertThat(queryLong(connection, requestsSql))
        .as("requests beside a large, empty file")
        .isZero();
  }

  @Test
  void keepsChangesBeyondShareOfLimitWhileAllListingsStayBelowIt() throws SQLException {
    installViews(
        "\"other\": {\"table\": \"review\", \"list\": true, \"key\": [], \"columns\": [\"id\"], \"page_size\": 2}");
    runSql("INSERT INTO offer SELECT id, 1 FROM generate_series(100, 1099) id");
    long queueBytes =
        queryLong(connection, "SELECT sum(pg_column_size(c.*)) FROM fencecache.listing_change c");
    long changeCount = countRows("listing_change");
    changeOwnSchema(
        "CREATE OR REPLACE FUNCTION fencecache.get_max_outbox_bytes() RETURNS bigint RETURN "
            + queueBytes * 3 / 2);

    changeOwnSchema("SELECT fencecache.record_listing_problem('listing:', 'a test')");

    assertThat(countRows("listing_change")).isEqualTo(changeCount);
  }

  @Test
  void awaitsStepOfOtherOriginBeyondLockTimeout() throws Exception {
    catchUp();
    try (var thread = Executors.newSingleThreadExecutor()) {
      Connection otherOrigin = beginTransaction(BEGIN_SQL);
      Future<Connection> step = thread.submit(() -> beginTransaction(BEGIN_SQL));
      TestOrigin.waitUntil(
          () ->
              step.isDone()
                  || countWaits("waitstart < clock_timestamp() - interval '400 ms'") == 1);

      otherOrigin.rollback();

      assertThat(step.get().isClosed()).isFalse();
    }
  }

  @Test
  void leavesListingThatIsBehindToOtherOrigin() throws SQLException {
    beginTransaction(BEGIN_SQL);
    runSql("SET lock_timeout = 200; SET statement_timeout = '10s'");

    assertThat(
            queryLong(
                connection, "SELECT count(*) FROM fencecache.begin_listing_step('listing:', 1)"))
        .isZero();
  }

  @Test
  void repeatsNoShareOfLateHelperThatCommits() throws SQLException {
    runSql(
        "INSERT INTO product_category SELECT 1, id FROM generate_series(100, 159) id; CREATE SEQUENCE share_number");
    changeOwnSchema(
        """
        ALTER FUNCTION fencecache.apply_listing_share RENAME TO apply_without_wait;
        CREATE FUNCTION fencecache.apply_listing_share(step fencecache.listing_step, share_index integer) RETURNS void
        LANGUAGE sql SET lock_timeout = 0 AS $$
          SELECT fencecache.apply_without_wait(step, share_index);
          SELECT nextval('public.share_number'), pg_advisory_xact_lock_shared(1) WHERE share_index = 1$$
        """);
    Connection stall = beginTransaction("SELECT pg_advisory_xact_lock(1)");
    TestOrigin origin = startPrimaryOrigin();
    origin.probe();
    // The step waits for its helper, or has excluded one that started too late and applies its
    // share.
    TestOrigin.waitUntil(() -> countWaits("objid = 1") == 1 && isExcludingHelpers());

    stall.commit();

    awaitListings(origin);
    assertThat(queryLong(connection, "SELECT last_value FROM share_number")).isOne();
    assertThat(readValues(connection, List.of("listing:100:1:count"), 1))
        .containsExactly(readFresh(origin, "listing:100:1:count"));
  }

  private boolean isExcludingHelpers() {
    return queryLong(
            connection,
            "SELECT count(*) FROM pg_locks WHERE classid = 'fencecache.listing_summary'::regclass AND mode = 'ExclusiveLock'")
        == 1;
  }

  private long countWaits(String condition) {
    return queryLong(
        connection,
        "SELECT count(*) FROM pg_locks WHERE locktype = 'advisory' AND NOT granted AND "
            + condition);
  }

  private void setMaxRootCount(int rootCount) throws SQLException {
    changeOwnSchema(
        "CREATE OR REPLACE FUNCTION fencecache.get_max_root_count() RETURNS integer RETURN "
            + rootCount);
  }

  private long countItems() {
    return queryLong(connection, "SELECT sum(item_count) FROM fencecache.listing_summary");
  }

  private void catchUp() throws SQLException {
    while (!getState().equals("awaited")) {
      runStep(connection, PREFIX, 1000);
    }
  }

  private String getState() throws SQLException {
    return Sql.queryRow(connection, "SELECT state FROM fencecache.listing").getString("state");
  }

  private long countRows(String table) {
    return queryLong(connection, "SELECT count(*) FROM fencecache." + table);
  }
}
