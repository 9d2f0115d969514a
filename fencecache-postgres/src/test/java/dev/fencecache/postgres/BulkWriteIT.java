package dev.fencecache.postgres;

import static dev.fencecache.postgres.TestOrigin.createTransaction;
import static dev.fencecache.postgres.TestOrigin.createWrite;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.LogPosition;
import java.sql.Connection;
import java.sql.SQLException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Transactions so large that the trigger stops recording their rows. */
class BulkWriteIT extends PostgresFixture {
  private static final String UNRECORDED_KEY = "product:60000";

  private TestOrigin origin;

  @BeforeEach
  void installAndStart() throws SQLException {
    runSql("INSERT INTO product SELECT generate_series(3, 60000), 10");
    installTable("product", "price");
    origin = startPrimaryOrigin();
  }

  @Test
  void invalidatesUnrecordedRowsAndFailsConditionsOnThem() throws SQLException {
    LogPosition start = origin.probe();
    Answer before = origin.read(UNRECORDED_KEY);
    Connection bulk = beginTransaction("UPDATE product SET price = 77");
    assertThat(queryLong(bulk, "SELECT count(*) FROM fencecache.outbox")).isLessThan(55_000);
    assertThat(origin.readText(UNRECORDED_KEY)).contains("\"price\":10");
    var conditional =
        origin.startCommit(createTransaction(createWrite(UNRECORDED_KEY, "{}", before.version())));

    bulk.commit();

    assertThatThrownBy(conditional::join).hasMessageContaining("CONFLICT");
    assertThat(origin.readText(UNRECORDED_KEY)).contains("77");
    assertThat(origin.read(UNRECORDED_KEY).version()).isGreaterThan(before.version());
    assertThat(origin.listInvalidations(start)).containsExactly("*");
  }

  @Test
  void withholdsUnrecordedRowOnStandbyUntilItsBatch() throws Exception {
    origin.probe();
    closeResource(origin);
    runSql("UPDATE product SET price = 77");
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
        BEGIN; SAVEPOINT s; UPDATE product SET price = 77; ROLLBACK TO s;
        SET LOCAL fencecache.has_bulk_write = 'on';
        UPDATE product SET stock = 9; DELETE FROM product WHERE id = 1; COMMIT
        """);

    assertThat(origin.listInvalidations(start)).containsExactly("product:1");
  }
}
