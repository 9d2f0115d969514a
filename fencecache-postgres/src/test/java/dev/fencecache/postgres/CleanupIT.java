package dev.fencecache.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.data.Permit;
import dev.fencecache.core.data.Receipt;
import dev.fencecache.core.data.SlotCounts;
import dev.fencecache.core.database.DatabaseState.Mode;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Our tables stay bounded. */
class CleanupIT extends PostgresFixture {
  private TestOrigin origin;

  @BeforeEach
  void installAndStart() throws SQLException {
    installTable("product");
    var settings =
        new PostgresSettings(
            List.of(createInstance(PRIMARY_ID, server)),
            READS_PER_SECOND,
            Duration.ofMillis(50),
            Duration.ofMillis(50));
    origin = registerResource(new TestOrigin(PRIMARY_ID, settings));
    origin.waitForMode(Mode.PRIMARY);
  }

  @Test
  void trimsOutboxWhileNoOriginRuns() throws Exception {
    LogPosition start = origin.probe();
    long version = origin.read("product:1").version();
    stopOrigin();
    runSql("INSERT INTO product SELECT generate_series(3, 1000)");
    simulateLongOutage(0);

    for (int price = 1; price <= 60; price++) {
      runSql("UPDATE product SET price = " + price);
    }

    assertThat(queryLong(connection, "SELECT count(*) FROM fencecache.outbox")).isLessThan(50_000);
    assertThat(queryLong(connection, "SELECT count(*) FROM fencecache.bulk_write")).isPositive();
    origin = startPrimaryOrigin();
    assertThat(origin.getLineage().containsPosition(start)).isFalse();
    assertThat(origin.readText("product:1")).contains("60");
    assertThat(origin.read("product:1").version()).isGreaterThan(version);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsHistoryAfterOutageIfOnlyDeadRowsFillOutbox(boolean growsDuringOutage) throws Exception {
    String abortedLoad = "BEGIN; INSERT INTO product SELECT generate_series(3, 3000); ROLLBACK";
    if (!growsDuringOutage) {
      runSql(abortedLoad);
    }
    runSql("UPDATE product SET price = 0");
    waitForRowCounts(2);
    LogPosition start = origin.probe();
    stopOrigin();
    runSql(growsDuringOutage ? abortedLoad : "UPDATE product SET price = 1");
    simulateLongOutage(100_000);

    runSql("SELECT fencecache.trim_outbox() FROM generate_series(1, 20)");

    assertThat(startPrimaryOrigin().getLineage().containsPosition(start)).isTrue();
  }

  @Test
  void keepsOnlyVersionsOfLiveRowsEvenUnderHeldSnapshot() throws SQLException {
    beginTransaction("SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; TABLE product");
    runSql("INSERT INTO product SELECT generate_series(3, 3000); DELETE FROM product WHERE id > 2");
    Receipt receipt =
        origin.commit(
            TestOrigin.createWrite("product:1", "{}"), TestOrigin.createWrite("product:2", null));

    waitForRowCounts(1);

    assertThat(origin.read("product:1").version()).isEqualTo(receipt.versions()[0]);
    assertThat(origin.read("product:2").validFrom()).isGreaterThanOrEqualTo(receipt.position());
    runSql("INSERT INTO product VALUES (2)");
    assertThat(origin.read("product:2").version()).isGreaterThan(receipt.versions()[1]);
  }

  @Test
  void expiresPermitBeforeCollectingLaterDelete() throws SQLException {
    Permit permit = origin.drawPermit();
    runSql("DELETE FROM product WHERE id = 1");

    waitForRowCounts(0);

    assertThat(origin.runCommit(permit, TestOrigin.createWrite("product:1", "{}")))
        .isEqualTo("EXPIRED");
    assertThat(origin.readText("product:1")).isNull();
  }

  @Test
  void raisesVersionOfRowThatReturnsAfterManyWritesAndCollection() throws SQLException {
    runSql(
        "DO $$ BEGIN FOR i IN 1 .. 5000 LOOP UPDATE product SET price = i WHERE id = 1; END LOOP; END $$");
    long version = origin.read("product:1").version();
    runSql("DELETE FROM product WHERE id = 1");

    waitForRowCounts(0);
    runSql("INSERT INTO product VALUES (1)");

    assertThat(origin.read("product:1").version()).isGreaterThan(version);
  }

  @Test
  void foldsWritesOfFrequentKeyBeforeTheyAreTruncated() throws Exception {
    closeResource(origin);
    origin = startPrimaryOrigin();
    String foldedCountSql =
        "SELECT count(*) FROM fencecache.write_summary WHERE key = 'product:1' AND folded_number > 0";

    TestOrigin.waitUntil(
        () -> {
          Receipt receipt = origin.commit(TestOrigin.createWrite("product:1", "{}"));
          assertThat(receipt.versions()).containsExactly(origin.read("product:1").version());
          return queryLong(connection, foldedCountSql) == 1;
        });
  }

  @Test
  void collectsVersionsThatTruncateOrphaned() throws SQLException {
    runSql("INSERT INTO product SELECT generate_series(3, 2502)");
    waitForRowCounts(2500);

    runSql("TRUNCATE product; INSERT INTO product VALUES (999)");
    long version = origin.read("product:999").version();

    waitForRowCounts(1);
    assertThat(origin.read("product:999").version()).isEqualTo(version);
  }

  @Test
  void collectsVersionsWhoseKeysHaveFormerType() throws SQLException {
    runSql("CREATE TABLE page (id text PRIMARY KEY)");
    installTable("page");
    runSql("INSERT INTO page VALUES ('lamp'), ('1')");
    waitForRowCounts(2);

    runSql("ALTER TABLE page ALTER id TYPE integer USING length(id)");
    installTable("page");
    runSql("DELETE FROM product");

    waitForRowCounts(1);
    assertThat(
            queryLong(
                connection, "SELECT count(*) FROM fencecache.write_summary WHERE key = 'page:1'"))
        .isOne();
  }

  @Test
  void collectsSummaryOfDeletedRowAmongManyLiveOnes() throws SQLException {
    String insertSql = "INSERT INTO product SELECT generate_series(3, 60000)";
    runSql(insertSql);
    runSql("BEGIN; DELETE FROM product WHERE id > 2; " + insertSql + "; COMMIT");
    waitForRowCounts(59_998);
    long version = origin.read("product:10").version();

    runSql("DELETE FROM product WHERE id = 9999");

    TestOrigin.waitUntil(
        () ->
            queryLong(
                    connection,
                    "SELECT count(*) FROM fencecache.write_summary WHERE key = 'product:9999'")
                == 0);
    assertThat(origin.read("product:10").version()).isEqualTo(version);
  }

  @Test
  void keepsRecordOfTransactionThatOutlivesCheckpoint() throws SQLException {
    LogPosition start = origin.probe();
    Connection longTransaction = beginTransaction("DELETE FROM product WHERE id = 1");
    runSql("DELETE FROM product WHERE id = 2");
    waitForRowCounts(0);

    longTransaction.commit();

    assertThat(origin.listInvalidations(start)).containsExactly("product:2", "product:1");
  }

  @Test
  void resumesNumberingFromCheckpointAndReportsTruncation() throws Exception {
    LogPosition start = origin.probe();
    runSql("UPDATE product SET price = 0");
    waitForRowCounts(2);
    SlotCounts expectedCounts = origin.readSlotCounts();

    closeResource(origin);
    TestOrigin restarted = startPrimaryOrigin();

    assertThat(restarted.readSlotCounts().counts()).isEqualTo(expectedCounts.counts());
    assertThatThrownBy(() -> restarted.readOutbox(start)).hasMessageContaining("TRUNCATED");
  }

  private void stopOrigin() throws Exception {
    closeResource(origin);
    TestOrigin.waitUntil(
        () ->
            queryLong(
                    connection,
                    "SELECT count(*) FROM pg_stat_activity WHERE backend_type = 'client backend'")
                == 1);
  }

  private void simulateLongOutage(int maxOutboxBytes) throws SQLException {
    changeOwnSchema(
        """
        CREATE OR REPLACE FUNCTION fencecache.get_max_outbox_bytes() RETURNS bigint RETURN %d;
        UPDATE fencecache.history SET checkpoint_at = now() - interval '1 hour'
        """
            .formatted(maxOutboxBytes));
  }

  private void waitForRowCounts(int summaryCount) {
    String query =
        """
        SELECT ((SELECT count(*) FROM fencecache.outbox), (SELECT count(*) FROM fencecache.request),
                (SELECT count(*) FROM fencecache.key_lock), (SELECT count(*) FROM fencecache.batch),
                (SELECT count(*) FROM fencecache.write_summary)) = (0, 0, 0, 1, %d) AS is_reached
        """
            .formatted(summaryCount);
    TestOrigin.waitUntil(
        () -> queryLong(connection, "SELECT is_reached::integer FROM (" + query + ") counts") == 1);
  }
}
