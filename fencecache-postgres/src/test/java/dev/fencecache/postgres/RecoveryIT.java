package dev.fencecache.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.data.SlotCounts;
import dev.fencecache.core.data.TransactionRequest;
import dev.fencecache.core.database.DatabaseState.Mode;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Restarts, crashes and restores of the primary. */
class RecoveryIT extends PostgresFixture {
  private TestOrigin origin;
  private LogPosition start;

  @BeforeEach
  void installAndStart() throws SQLException {
    installTable("product");
    origin = startPrimaryOrigin();
    start = origin.probe();
  }

  @Test
  void keepsLogAcrossCleanRestart() throws IOException {
    server.stop();
    assertThat(origin.canProbe()).isFalse();
    server.start();
    server.runSql("DELETE FROM product WHERE id = 1");

    TestOrigin.waitUntil(origin::canProbe);
    assertThat(origin.listInvalidations(origin.getLineage().translatePosition(start)))
        .containsExactly("product:1");
  }

  @Test
  void startsNewHistoryAfterCrashAndKeepsWhatItReturned() throws IOException, SQLException {
    TransactionRequest transaction =
        TestOrigin.createTransaction(TestOrigin.createWrite("product:3", "{}", 0));
    origin.startCommit(transaction).join();
    runSql("BEGIN; DELETE FROM product WHERE id = 2; PREPARE TRANSACTION 'pending'");
    runSql("SET synchronous_commit = off; UPDATE product SET price = 11 WHERE id = 1");
    String returnedValue = origin.readText("product:1");

    server.crash();
    server.start();
    TestOrigin.waitUntil(origin::canProbe);

    assertThatThrownBy(() -> origin.readOutbox(start)).hasMessageContaining("HISTORY_MISMATCH");
    assertThat(origin.readText("product:1")).isEqualTo(returnedValue).contains("11");
    assertThat(origin.startCommit(transaction).join().versions())
        .containsExactly(origin.read("product:3").version());
    LogPosition recovered = origin.probe();
    server.runSql("COMMIT PREPARED 'pending'");
    assertThat(origin.listInvalidations(recovered)).containsExactly("product:2");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void startsNewHistoryAfterColdCopyIsRestored(boolean restartsOrigin) throws Exception {
    server.stop();
    runShell("cp -a data copy");
    server.start();
    TestOrigin.waitUntil(origin::canProbe);
    origin.commit(TestOrigin.createWrite("product:1", null));
    LogPosition lost = origin.probe();
    if (restartsOrigin) {
      closeResource(origin);
    }

    server.stop();
    runShell("rm -r data && mv copy data");
    server.start();
    TestOrigin current = restartsOrigin ? startPrimaryOrigin() : origin;

    TestOrigin.waitUntil(current::canProbe);
    assertThat(current.probe().historyId()).isNotEqualTo(start.historyId());
    assertThat(current.getLineage().containsPosition(lost)).isFalse();
  }

  @Test
  void servesDumpRestoredWithForeignTransactionIds() throws Exception {
    origin.commit(TestOrigin.createWrite("product:1", "{\"price\": 11}"));
    closeResource(origin);
    changeOwnSchema("UPDATE fencecache.outbox SET transaction_id = '999999999'");
    server.runProgram("pg_dump", "--file=dump.sql");
    runSql("DROP TABLE product; DROP SCHEMA fencecache CASCADE");
    server.runProgram("psql", "--no-psqlrc", "--set=ON_ERROR_STOP=1", "--file=dump.sql");

    assertThat(startPrimaryOrigin().getLineage().containsPosition(start)).isFalse();
    assertThat(startStandbyOrigin(startStandby()).readText("product:1")).contains("11");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"TABLE DATA fencecache key_lock", "SEQUENCE SET", "TRIGGER", "FK CONSTRAINT"})
  void servesNothingUntilDumpIsRestoredAndThenRaisesVersions(String firstDelayedEntry)
      throws Exception {
    for (int restartCount = 0; restartCount < 2; restartCount++) {
      server.stop();
      server.start();
      TestOrigin.waitUntil(origin::canProbe);
    }
    long version = origin.commit(TestOrigin.createWrite("product:1", "{}")).versions()[0];
    server.runProgram("pg_dump", "--format=custom", "--file=dump");
    server.runProgram("pg_restore", "--list", "--file=entries", "dump");
    runShell(
        "sed '/%1$s/,$d' entries > first; sed -n '/%1$s/,$p' entries > delayed"
            .formatted(firstDelayedEntry));
    SlotCounts checkpoint = origin.readSlotCounts();
    closeResource(origin);
    server.runSql("DROP TABLE product; DROP SCHEMA fencecache CASCADE");
    server.runProgram("pg_restore", "--dbname=postgres", "--use-list=first", "dump");
    // An origin that ran before the restore continues its cleanup, and the dump has its history's
    // id.
    var instances = List.of(createInstance(PRIMARY_ID, server));
    new LogCleaner(
            null, new CatalogCache(), PostgresSettings.withDefaults(instances, READS_PER_SECOND))
        .runCleanup(openSession(), checkpoint);

    assertThatThrownBy(() -> server.runSql("SELECT fencecache.append_batch(0, 0)"))
        .hasMessageContaining("partly restored");
    origin = startOrigin(PRIMARY_ID, Mode.UNAVAILABLE, instances);
    server.runProgram("pg_restore", "--dbname=postgres", "--use-list=delayed", "dump");

    TestOrigin.waitUntil(origin::canProbe);
    assertThat(origin.read("product:1").version()).isGreaterThan(version);
  }

  /** A pooler can hide a failover, so that a read precedes the new history's first round. */
  @Test
  void givesNoVersionToWriteThatFollowsEndOfHistory() throws Exception {
    closeResource(origin);
    server.crash();
    server.start();
    server.runSql("UPDATE product SET price = 11");
    var catalogCache = new CatalogCache();
    Connection session = openSession();
    catalogCache.reloadCatalog(session);
    var query = new RowQuery(catalogCache, Duration.ZERO, Duration.ZERO);

    assertThat(query.readRows(session, List.of(Key.of("product:1")), Long.MAX_VALUE).values())
        .singleElement()
        .isInstanceOf(RowQuery.Untracked.class);
  }
}
