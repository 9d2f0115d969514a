package dev.fencecache.postgres;

import static dev.fencecache.postgres.TestOrigin.createTransaction;
import static dev.fencecache.postgres.TestOrigin.createWrite;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.data.OutboxRecord;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Transactions that span several positions, or whose rows the trigger stops recording. */
class BulkWriteIT extends PostgresFixture {
  private static final String UNRECORDED_KEY = "product:60000";

  /** Makes the trigger's check of the transaction's size early, and with a limit of one row. */
  private static final String UNRECORDED_UPDATE =
      """
      UPDATE product SET price = 77 WHERE id <= 2;
      SELECT fencecache.detect_bulk_write('{product:}', 1);
      UPDATE product SET price = 77
      """;

  private TestOrigin origin;

  @BeforeEach
  void installAndStart() throws SQLException {
    runSql("INSERT INTO product SELECT generate_series(3, 60000), 10");
    installTable("product", "price");
    origin = startPrimaryOrigin();
  }

  @Test
  void listsEachRowOfLargeBatchOnceAndAlikeAfterRestart() throws Exception {
    LogPosition start = origin.probe();
    Connection earlier = beginTransaction("UPDATE product SET price = 77 WHERE id <= 24000");
    runSql("SELECT pg_current_xact_id()");
    origin.probe();
    closeResource(origin);
    earlier.commit();
    runSql("UPDATE product SET price = 77 WHERE id > 24000");
    runSql("INSERT INTO product SELECT generate_series(60001, 85000)");

    TestOrigin first = startPrimaryOrigin();
    var keys = first.listInvalidations(start);

    assertThat(keys).hasSize(85_000);
    assertThat(Set.copyOf(keys))
        .isEqualTo(
            IntStream.rangeClosed(1, 85_000)
                .mapToObj(id -> "product:" + id)
                .collect(Collectors.toSet()));
    var records = first.readOutbox(start).records();
    assertThat(
            records.stream()
                .collect(Collectors.groupingBy(OutboxRecord::position, Collectors.counting()))
                .values())
        .allMatch(recordCount -> recordCount <= 12_000);
    closeResource(first);
    TestOrigin second = startPrimaryOrigin();
    second.listInvalidations(start);
    assertThat(second.readOutbox(start).records()).isEqualTo(records);
  }

  @Test
  void invalidatesEveryKeyAfterBatchThatExceedsItsPositions() throws Exception {
    LogPosition start = origin.probe();
    changeOwnSchema(
        "CREATE OR REPLACE FUNCTION fencecache.get_page_size() RETURNS integer RETURN 2");

    runSql("UPDATE product SET price = 77 WHERE id <= 801");

    assertThat(origin.listInvalidations(start)).endsWith("*");
  }

  @Test
  void stopsRecordingWhenTriggerFindsTooManyWrites() throws SQLException {
    // Makes the trigger check the transaction after each row, with a limit of ten.
    String lowerLimits =
        """
        DO $$ BEGIN
          EXECUTE (SELECT replace(replace(pg_get_functiondef(tgfoid), '1009', '1'), '3000000, 100', '10, 1')
                     FROM pg_trigger
                    WHERE tgrelid = 'product'::regclass AND tgname = 'fencecache_record_write');
        END $$;
        """;

    Connection bulk = beginTransaction(lowerLimits + "UPDATE product SET price = 77");

    assertThat(queryLong(bulk, "SELECT count(*) FROM fencecache.outbox")).isEqualTo(11);
    assertThat(
            queryLong(
                bulk, "SELECT count(*) FROM fencecache.bulk_write WHERE key_prefix = 'product:'"))
        .isOne();
  }

  /** About 30 of these rows check the size limits. */
  @Test
  void checksSizeLimitsForSampleOfUpdatedRows() throws SQLException {
    Connection bulk =
        beginTransaction(
            """
            INSERT INTO product SELECT generate_series(-30000, -1);
            SET LOCAL track_functions = 'pl'; UPDATE product SET price = 77 WHERE id < 0
            """);

    assertThat(
            queryLong(
                bulk, "pg_stat_get_xact_function_calls('fencecache.enforce_size_limits'::regproc)"))
        .isBetween(1L, 300L);
  }

  @Test
  void invalidatesUnrecordedRowsAndFailsConditionsOnThem() throws SQLException {
    LogPosition start = origin.probe();
    Answer before = origin.read(UNRECORDED_KEY);
    Connection bulk = beginTransaction(UNRECORDED_UPDATE);
    assertThat(queryLong(bulk, "SELECT count(*) FROM fencecache.outbox")).isEqualTo(2);
    assertThat(origin.readText(UNRECORDED_KEY)).contains("\"price\":10");
    var conditional =
        origin.startCommit(createTransaction(createWrite(UNRECORDED_KEY, "{}", before.version())));

    bulk.commit();

    assertThatThrownBy(conditional::join).hasMessageContaining("CONFLICT");
    assertThat(origin.readText(UNRECORDED_KEY)).contains("77");
    assertThat(origin.read(UNRECORDED_KEY).version()).isGreaterThan(before.version());
    assertThat(origin.listInvalidations(start))
        .containsExactly("product:1", "product:2", "product:*");
  }

  @Test
  void withholdsUnrecordedRowOnStandbyUntilItsBatch() throws Exception {
    origin.probe();
    closeResource(origin);
    runSql(UNRECORDED_UPDATE);
    TestOrigin standbyOrigin = startStandbyOrigin(startStandby());

    assertThat(standbyOrigin.read(UNRECORDED_KEY)).isNull();

    startPrimaryOrigin();
    TestOrigin.waitUntil(() -> standbyOrigin.read(UNRECORDED_KEY) != null);
    assertThat(standbyOrigin.readText(UNRECORDED_KEY)).contains("77");
  }

  @Test
  void recordsSingleKeysAfterRollbackAndForUncachedColumn() throws SQLException {
    LogPosition start = origin.probe();

    runSql(
        """
        BEGIN; SAVEPOINT s; %s; ROLLBACK TO s;
        SET LOCAL fencecache.has_bulk_write = 'on';
        UPDATE product SET stock = 9; DELETE FROM product WHERE id = 1; COMMIT
        """
            .formatted(UNRECORDED_UPDATE));

    assertThat(origin.listInvalidations(start)).containsExactly("product:1");
  }
}
