package dev.fencecache.postgres;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.postgres.jdbc.Sql;
import dev.fencecache.postgres.local.LocalServer;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The orders in which PostgreSQL makes commits durable, visible and replicated. */
class VisibilityIT extends PostgresFixture {
  private static final String APPEND_BATCH = "SELECT fencecache.append_batch(0, 0)";

  private TestOrigin origin;

  @BeforeEach
  void installAndStart() throws SQLException {
    installTable("product", "price");
    origin = startPrimaryOrigin();
  }

  @Test
  void logsWritesThatCommitOutOfOrder() throws SQLException {
    LogPosition start = origin.probe();
    Connection longTransaction = beginTransaction("UPDATE product SET price = 11 WHERE id = 1");
    runSql("UPDATE product SET price = 21 WHERE id = 2");
    assertThat(origin.listInvalidations(start)).containsExactly("product:2");
    LogPosition cursor = origin.probe();

    longTransaction.commit();

    assertThat(origin.listInvalidations(cursor)).containsExactly("product:1");
  }

  @ParameterizedTest
  @ValueSource(strings = {"DELETE FROM product WHERE id = 1", "TRUNCATE product"})
  void keepsValidFromOfAbsentRowUntilItsNextWrite(String delete) throws SQLException {
    long earlierPosition = origin.probe().position();
    runSql(delete);
    long deletePosition = origin.probe().position();
    runSql("INSERT INTO product VALUES (100)");
    origin.probe();

    // A round can commit between the read's statement and the loading of its batch.
    TestOrigin.waitUntil(() -> origin.read("product:1").validFrom() <= deletePosition);
    assertThat(origin.read("product:1").validFrom())
        .as("validFrom of an absent row")
        .isGreaterThan(earlierPosition);
  }

  @Test
  void logsDurableCommitOnlyOnceItIsVisible() throws SQLException {
    LogPosition start = origin.probe();
    Runnable releaseCommit = startBlockedCommit();

    assertThat(origin.listInvalidations(start)).isEmpty();
    Answer oldAnswer = origin.read("product:1");
    assertThat(oldAnswer.value()).asString(UTF_8).contains("10");
    releaseCommit.run();

    assertThat(
            origin.listInvalidations(new LogPosition(start.historyId(), oldAnswer.validThrough())))
        .containsExactly("product:1");
  }

  @Test
  void withholdsRowThatStandbyShowsBeforePrimary() throws SQLException, IOException {
    LocalServer standby = startStandby();
    TestOrigin standbyOrigin = startStandbyOrigin(standby);
    Connection standbySession = registerResource(standby.openConnection());
    Runnable releaseCommit = startBlockedCommit();
    TestOrigin.waitUntil(
        () -> queryLong(standbySession, "SELECT price FROM product WHERE id = 1") == 11);

    assertThat(standbyOrigin.read("product:1")).isNull();
    assertThat(standbyOrigin.readText("product:2")).isEqualTo(origin.readText("product:2"));
    releaseCommit.run();

    TestOrigin.waitUntil(() -> standbyOrigin.read("product:1") != null);
    assertThat(standbyOrigin.readText("product:1")).contains("11");
  }

  @Test
  void positionsWriteAfterBatchThatWasOpenAtItsCommit() throws SQLException {
    // The delete keeps the other sequencer from skipping its batch as idle.
    Connection otherSequencer = beginTransaction("SELECT fencecache.lock_log()");
    runSql("DELETE FROM product WHERE id = 2");
    Sql.runStatements(otherSequencer, APPEND_BATCH);
    long head = queryLong(connection, "SELECT max(position) FROM fencecache.batch");
    runSql("UPDATE product SET price = 11 WHERE id = 1");
    CompletableFuture<Answer> read = origin.startRead("product:1");

    otherSequencer.commit();

    assertThat(read.join().validFrom()).isEqualTo(head + 2);
  }

  @Test
  void withholdsAsynchronousCommitUntilItIsSequenced() throws SQLException {
    Connection stalledSequencer = beginTransaction(APPEND_BATCH);
    runSql("SET synchronous_commit = off; UPDATE product SET price = 11 WHERE id = 1");

    assertThatThrownBy(() -> origin.read("product:1")).hasMessageContaining("UNAVAILABLE");
    assertThat(origin.canProbe()).isFalse();
    stalledSequencer.rollback();

    TestOrigin.waitUntil(origin::canProbe);
    assertThat(origin.readText("product:1")).contains("11");
  }

  @Test
  void flushesAsynchronousCommitBeforeReturningIt() throws SQLException {
    runSql("SET synchronous_commit = off");
    for (int price = 100; price < 110; price++) {
      String update =
          "UPDATE product SET price = ? WHERE id = 1 RETURNING (pg_current_wal_insert_lsn() - '0/0')::bigint AS lsn";
      long writeLsn = Sql.queryRow(connection, update, price).getLong("lsn");

      assertThat(origin.readText("product:1")).contains(Integer.toString(price));

      assertThat(queryLong(connection, "pg_current_wal_flush_lsn() - '0/0'"))
          .isGreaterThan(writeLsn);
    }
  }

  /** Starts a commit that is flushed and replicated, but invisible until the result is run. */
  private Runnable startBlockedCommit() throws SQLException {
    server.changeSetting("synchronous_standby_names", "absent");
    // The checkpointer publishes the setting to the other processes.
    runSql("CHECKPOINT");
    var commit =
        CompletableFuture.runAsync(
            () -> server.runSql("CHECKPOINT", "UPDATE product SET price = 11 WHERE id = 1"));
    TestOrigin.waitUntil(
        () ->
            queryLong(
                    connection,
                    "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'SyncRep'")
                > 0);
    return () -> {
      server.changeSetting("synchronous_standby_names", "");
      commit.join();
    };
  }
}
