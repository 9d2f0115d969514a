package dev.fencecache.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fencecache.core.data.LogPosition;
import dev.fencecache.postgres.jdbc.Sql;
import java.sql.SQLException;
import java.util.concurrent.CompletionException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Our own transactions beside a trigger that another program drops before the next round. */
class ForeignObjectIT extends ListingFixture {
  private static final String OWN_WRITE = "SET LOCAL fencecache.is_own_write = on;";
  private static final String STEP =
      """
      SELECT fencecache.apply_listing_share(step, 0), fencecache.end_listing_step(step)
        FROM fencecache.begin_listing_step('listing:', 100) step""";

  private TestOrigin origin;

  @BeforeEach
  void installAndStart() throws SQLException {
    runSql(
        "CREATE FUNCTION discard() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NULL; END'");
    installViews(LISTING_VIEW);
    installTable("seller");
    origin = startPrimaryOrigin();
    awaitListings(origin);
  }

  @Test
  void abortsStepAndCleanup() throws Exception {
    closeResource(origin);
    runSql("DELETE FROM offer WHERE product_id = 1; UPDATE seller SET name = 'Bee'");
    String entryTable =
        Sql.queryRow(connection, "SELECT refresh_function FROM fencecache.listing")
            .getString("refresh_function");

    assertAborts("outbox", STEP);
    assertAborts("listing_progress", STEP);
    assertAborts(entryTable, STEP);
    assertAborts("outbox", "SELECT fencecache.record_view_write('listing:7:1:1')");
    assertAborts("write_summary", "SELECT fencecache.fold_writes('{seller:1}')");
    assertAborts(
        "write_summary",
        "SELECT fencecache.summarize_rows(ARRAY(SELECT ctid FROM fencecache.outbox), true)");
    assertAborts("forgotten_request", "SELECT fencecache.delete_expired_requests(100)");
    assertAborts(
        "outbox",
        """
        SELECT fencecache.record_unchanged_row(t, '1', false)
          FROM fencecache.cached_table t WHERE key_prefix = 'seller:'""");

    assertThat(readProductIds(startPrimaryOrigin(), "listing:7:1:1")).containsExactly(2, 3);
  }

  @Test
  void abortsCommitWhoseRequestIdIsChanged() throws SQLException {
    // The later commits use a plan.
    for (int count = 0; count < 5; count++) {
      origin.commit(TestOrigin.createWrite("seller:1", "{\"name\": \"Bee%d\"}".formatted(count)));
    }
    // No round runs while the trigger exists.
    var rounds = beginTransaction("SELECT fencecache.lock_log()");
    runSql(
        """
        CREATE FUNCTION expire() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN NEW.expires_at := now(); RETURN NEW; END';
        CREATE TRIGGER expire BEFORE INSERT ON fencecache.request FOR EACH ROW EXECUTE FUNCTION expire()
        """);

    assertThatThrownBy(
            () -> origin.commit(TestOrigin.createWrite("seller:1", "{\"name\": \"Cee\"}")))
        .isInstanceOf(CompletionException.class);

    assertThat(queryLong(connection, "SELECT count(*) FROM seller WHERE name = 'Cee'"))
        .as("commit beside a trigger")
        .isZero();
    rounds.rollback();
  }

  @Test
  void startsUnrelatedHistoryAfterTriggerThatAppearsDuringRound() throws Exception {
    LogPosition start = origin.probe();
    closeResource(origin);
    // The round calls this after its first check of the schema.
    changeOwnSchema(
        """
        ALTER FUNCTION fencecache.maintain_listings RENAME TO maintain_without_trigger;
        CREATE FUNCTION fencecache.maintain_listings(INOUT appended fencecache.batch) LANGUAGE plpgsql AS $$
        BEGIN
          IF current_setting('test.adds_trigger', true) = 'on' THEN
            %s;
          END IF;
          appended := fencecache.maintain_without_trigger(appended);
        END $$"""
            .formatted(createTrigger("listing")));

    runSql("BEGIN; SET LOCAL test.adds_trigger = on; SELECT fencecache.append_batch(0, 0); COMMIT");
    runSql("DROP TRIGGER discard ON fencecache.listing");

    origin = startPrimaryOrigin();
    TestOrigin.waitUntil(origin::canProbe);
    assertThat(origin.getLineage().containsPosition(start))
        .as("history of a round beside a trigger")
        .isFalse();
  }

  private void assertAborts(String table, String statement) throws SQLException {
    assertThatThrownBy(
            () -> runSql("BEGIN;" + OWN_WRITE + createTrigger(table) + ";" + statement),
            "own write beside a trigger")
        .hasMessageContaining("trigger discard on fencecache." + table);
    runSql("ROLLBACK");
  }

  private static String createTrigger(String table) {
    return """
        CREATE TRIGGER discard BEFORE INSERT OR UPDATE OR DELETE ON fencecache.%s
        FOR EACH ROW EXECUTE FUNCTION public.discard()"""
        .formatted(table);
  }
}
