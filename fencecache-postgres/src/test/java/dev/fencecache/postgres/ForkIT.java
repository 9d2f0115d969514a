package dev.fencecache.postgres;

import static dev.fencecache.postgres.TestOrigin.createTransaction;
import static dev.fencecache.postgres.TestOrigin.createWrite;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.data.OutboxRecord;
import dev.fencecache.core.data.Receipt;
import dev.fencecache.core.data.TransactionRequest;
import dev.fencecache.core.database.DatabaseState.Mode;
import dev.fencecache.postgres.failover.Instance;
import dev.fencecache.postgres.jdbc.JdbcUrl;
import dev.fencecache.postgres.jdbc.Sql;
import dev.fencecache.postgres.local.LocalServer;
import dev.fencecache.postgres.schema.Installer;
import dev.fencecache.postgres.schema.TableCatalog;
import dev.fencecache.postgres.schema.ViewFile;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A new history shares the surviving log, and its versions, with the previous one. */
class ForkIT extends PostgresFixture {
  private TestOrigin origin;
  private LogPosition start;

  @BeforeEach
  void installAndStart() throws Exception {
    installTable("product");
    new Installer(connection)
        .installViews(
            ViewFile.parseViews(
                "{\"views\": {\"page\": {\"table\": \"product\"}}}"
                    .getBytes(StandardCharsets.UTF_8)));
    origin = startPrimaryOrigin();
    start = origin.probe();
  }

  @Test
  void keepsLogAndVersionsThroughRepeatedCrashesOfServerAndOrigin() throws Exception {
    long version = origin.commit(createWrite("product:1", "{\"price\": 11}")).versions()[0];
    long viewVersion = origin.read("page:1").version();
    List<OutboxRecord> records = origin.readOutbox(start).records();
    LogPosition head = origin.probe();

    for (int crashCount = 0; crashCount < 2; crashCount++) {
      closeResource(origin);
      server.crash();
      server.start();
      server.runSql("DELETE FROM product WHERE id = 2");
      origin = startPrimaryOrigin();
    }

    assertThat(origin.probe().historyId()).isNotEqualTo(head.historyId());
    assertThat(origin.getLineage().isSameServer(head.historyId())).as("same server").isTrue();
    assertThat(origin.readOutbox(origin.getLineage().translatePosition(start)).records())
        .containsSequence(records);
    assertThat(origin.listInvalidations(origin.getLineage().translatePosition(head)))
        .containsExactlyInAnyOrder("product:2", "page:2");
    assertThat(origin.read("product:1").version()).isEqualTo(version);
    assertThat(origin.read("page:1").version()).isEqualTo(viewVersion);
    origin.commit(createWrite("product:1", null, version));
  }

  @Test
  void forksBeforeLostCommitsAndExceedsTheirVersions() throws Exception {
    long keptVersion = origin.commit(createWrite("product:2", "{\"price\": 21}")).versions()[0];
    LogPosition shared = origin.probe();
    LocalServer standby = copyServer();
    for (int price = 100; price < 200; price++) {
      runSql("UPDATE product SET price = " + price);
    }
    long lostVersion = origin.read("product:1").version();
    long lostViewVersion = origin.read("page:1").version();
    LogPosition lost = origin.probe();

    TestOrigin promoted = promoteServer(standby, "UPDATE product SET price = 12 WHERE id = 1");

    assertThat(promoted.getLineage().containsPosition(lost)).as("lost position").isFalse();
    assertThat(promoted.getLineage().isSameServer(lost.historyId())).as("same server").isFalse();
    assertThat(promoted.listInvalidations(promoted.getLineage().translatePosition(shared)))
        .containsExactlyInAnyOrder("product:1", "page:1");
    assertThat(promoted.read("product:2").version()).isEqualTo(keptVersion);
    assertThat(promoted.read("page:1").version()).isGreaterThan(lostViewVersion);
    long raisedVersion = promoted.read("product:1").version();
    assertThat(raisedVersion).isGreaterThan(lostVersion);
    long lastVersion = promoted.commit(createWrite("product:1", "{}", raisedVersion)).versions()[0];
    assertThat(lastVersion).isGreaterThan(raisedVersion);

    standby.runSql("ALTER TABLE product ADD color text");
    assertThat(promoted.read("product:1").version()).isGreaterThan(lastVersion);
    assertThat(promoted.read("product:2").version()).isGreaterThan(lastVersion);
  }

  @Test
  void exceedsVersionsOfSeveralLostHistories() throws Exception {
    LocalServer copy = copyServer();
    closeResource(origin);
    var address = registerResource(new EndpointProxy(server, true));
    origin =
        startOrigin(
            PRIMARY_ID, Mode.PRIMARY, List.of(new Instance(PRIMARY_ID, address.getUrl(), true)));
    for (int restartCount = 0; restartCount < 2; restartCount++) {
      server.stop();
      server.start();
      TestOrigin.waitUntil(origin::canProbe);
    }
    long lostVersion = updateAndReadVersion(server);
    server.stop();

    copy.runSql("SELECT pg_promote()", CONFIRM_SQL);
    address.setTarget(copy);

    TestOrigin.waitUntil(origin::canProbe);
    assertThat(updateAndReadVersion(copy)).isGreaterThan(lostVersion);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void raisesViewVersionForTransactionThatWasPreparedBeforeFork(boolean commitsBeforeFirstRound)
      throws Exception {
    runSql("CREATE INDEX ON product (stock)");
    new Installer(connection)
        .installViews(
            ViewFile.parseViews(
                """
                {"views": {"list": {"table": "product", "key": ["stock"], "list": true}}}
                """
                    .getBytes(StandardCharsets.UTF_8)));
    origin.probe();
    closeResource(origin);
    // The write to list:5 follows more than one page of other writes.
    runSql(
        """
        BEGIN; INSERT INTO product SELECT id, 0, id FROM generate_series(100000, 112000) id;
        UPDATE product SET price = 11 WHERE id = 1; PREPARE TRANSACTION 'surviving'
        """);
    registerResource(() -> runSql("ROLLBACK PREPARED 'surviving'"));
    runSql("BEGIN; UPDATE product SET price = 21 WHERE id = 2");
    origin = startPrimaryOrigin();
    origin.commit(createWrite("product:3", "{}"));
    LocalServer standby = copyServer();
    runSql("COMMIT");
    long lostVersion = origin.read("list:5").version();

    TestOrigin promoted;
    if (commitsBeforeFirstRound) {
      promoted = promoteServer(standby, "COMMIT PREPARED 'surviving'");
    } else {
      promoted = promoteServer(standby);
      standby.runSql("COMMIT PREPARED 'surviving'");
    }

    assertThat(promoted.read("list:5").version()).isGreaterThan(lostVersion);
  }

  @Test
  void keepsLogAndInvalidatesOnlyViewsAtRestartWithPreparedTransaction() throws Exception {
    long version = origin.read("product:1").version();
    long viewVersion = origin.read("page:1").version();
    runSql("BEGIN; UPDATE product SET price = 21 WHERE id = 2; PREPARE TRANSACTION 'open'");
    registerResource(() -> server.runSql("ROLLBACK PREPARED 'open'"));

    LogPosition head = restartServerAndOrigin();

    assertThat(origin.listInvalidations(head)).containsExactly("page:*");
    assertThat(origin.read("product:1").version()).isEqualTo(version);
    assertThat(origin.read("page:1").version()).isGreaterThan(viewVersion);
  }

  @Test
  void keepsLogAndInvalidatesOnlyPrefixWithThousandForks() throws Exception {
    runSql(
        """
        BEGIN; SET LOCAL fencecache.is_own_write = on;
        UPDATE fencecache.cached_table
           SET fork_numbers = array_fill(2, '{1000}'), fork_offsets = array_fill(1::bigint << 40, '{1000}')
         WHERE key_prefix = 'product:';
        COMMIT
        """);
    long version = origin.commit(createWrite("product:1", "{\"price\": 11}")).versions()[0];

    LogPosition head = restartServerAndOrigin();

    assertThat(origin.listInvalidations(head)).containsExactly("product:*");
    assertThat(origin.read("product:1").version()).isGreaterThan(version);
    head = restartServerAndOrigin();
    assertThat(origin.listInvalidations(head)).isEmpty();
  }

  @Test
  void exceedsLostVersionsInTableThatChangedBeforeFirstRound() throws Exception {
    LocalServer standby = copyServer();
    for (int price = 100; price < 200; price++) {
      runSql("UPDATE product SET price = " + price);
    }
    long lostVersion = origin.read("product:1").version();
    long lostViewVersion = origin.read("page:1").version();

    TestOrigin promoted = promoteServer(standby, "ALTER TABLE product ADD color text");

    assertThat(promoted.read("product:1").version()).isGreaterThan(lostVersion);
    assertThat(promoted.read("page:1").version()).isGreaterThan(lostViewVersion);
  }

  @Test
  void repeatsSurvivingCommitThatHadNoPositionWithItsNewVersion() throws Exception {
    closeResource(origin);
    TransactionRequest transaction = createTransaction(createWrite("product:3", "{}", 0));
    applyWithoutRound(connection, transaction);

    TestOrigin promoted = promoteServer(copyServer());
    Receipt receipt = promoted.startCommit(transaction).join();

    assertThat(receipt.versions()).containsExactly(promoted.read("product:3").version());
    assertThat(promoted.listInvalidations(promoted.getLineage().translatePosition(start)))
        .containsExactlyInAnyOrder("product:3", "page:3");
  }

  @Test
  void repeatsSurvivingCommitWithLowerVersionThanLaterWriteHadBeforeFailover() throws Exception {
    closeResource(origin);
    TransactionRequest transaction = createTransaction(createWrite("product:1", "{\"price\": 11}"));
    applyWithoutRound(connection, transaction);
    runSql("UPDATE product SET price = 12 WHERE id = 1");
    LocalServer standby = copyServer();
    long laterVersion = startPrimaryOrigin().read("product:1").version();

    Receipt receipt = promoteServer(standby).startCommit(transaction).join();

    assertThat(receipt.versions()[0]).isLessThan(laterVersion);
  }

  /** Until then, a new write can have the version that a condition took from a lost one. */
  @Test
  void appliesNoCommitBetweenRestartAndFirstRound() throws Exception {
    closeResource(origin);
    server.stop();
    server.start();

    assertThatThrownBy(
            () ->
                applyWithoutRound(openSession(), createTransaction(createWrite("product:1", null))))
        .hasMessageContaining("has no history");
  }

  @Test
  void raisesVersionsInCopyOfDatabaseOnSameServer() throws Exception {
    closeResource(origin);
    runSql("CREATE DATABASE copy TEMPLATE postgres");
    var copyUrl = new JdbcUrl(server.getUrl().replace("/postgres?", "/copy?"));
    runSql("UPDATE product SET price = 11");
    long lostVersion = startPrimaryOrigin().read("product:1").version();

    Sql.runStatements(
        registerResource(copyUrl.openConnection(Duration.ZERO)), "UPDATE product SET price = 12");

    TestOrigin restored =
        startOrigin(PRIMARY_ID, Mode.PRIMARY, List.of(new Instance(PRIMARY_ID, copyUrl, true)));
    assertThat(restored.read("product:1").version()).isGreaterThan(lostVersion);
    assertThat(restored.probe().historyId()).isNotEqualTo(start.historyId());
  }

  /** Returns the last position from before the restart, in the new history. */
  private LogPosition restartServerAndOrigin() throws Exception {
    LogPosition head = origin.probe();
    closeResource(origin);
    server.stop();
    server.start();
    origin = startPrimaryOrigin();
    assertThat(origin.getLineage().containsPosition(head)).as("earlier position").isTrue();
    return origin.getLineage().translatePosition(head);
  }

  private long updateAndReadVersion(LocalServer primary) {
    primary.runSql("UPDATE product SET price = price + 1");
    // A pooled connection can be from before the restart.
    var version = new AtomicLong();
    TestOrigin.waitUntil(
        () ->
            version.updateAndGet(
                    _ ->
                        origin
                            .startRead("product:1")
                            .thenApply(Answer::version)
                            .exceptionally(_ -> 0L)
                            .join())
                != 0);
    return version.get();
  }

  private static void applyWithoutRound(Connection session, TransactionRequest transaction)
      throws SQLException {
    var request = new CommitStatement.Request(transaction, Long.MAX_VALUE, null);
    CommitStatement.applyTransactions(
        session, TableCatalog.load(session), List.of(request), 1000, Duration.ofMinutes(1));
  }

  /** Returns a standby that has the primary's current state and receives nothing more. */
  private LocalServer copyServer() throws IOException {
    LocalServer standby = registerResource(server.createStandby(findFreePort()));
    Files.writeString(standby.getDirectory().resolve("data/postgresql.auto.conf"), "");
    standby.start();
    return standby;
  }

  private TestOrigin promoteServer(LocalServer standby, String... statementsBeforeFirstRound) {
    standby.runSql("SELECT pg_promote()", CONFIRM_SQL);
    standby.runSql(statementsBeforeFirstRound);
    return startOrigin("replica-1", Mode.PRIMARY, List.of(createInstance("replica-1", standby)));
  }
}
