package dev.fencecache.postgres;

import static dev.fencecache.postgres.TestOrigin.createTransaction;
import static dev.fencecache.postgres.TestOrigin.createWrite;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.data.OutboxRecord;
import dev.fencecache.core.data.Receipt;
import dev.fencecache.core.data.Transaction;
import dev.fencecache.core.database.DatabaseState.Mode;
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
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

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
  void repeatsSurvivingCommitThatHadNoPositionWithItsNewVersion() throws Exception {
    closeResource(origin);
    Transaction transaction = createTransaction(createWrite("product:3", "{}", 0));
    applyWithoutRound(connection, transaction);

    TestOrigin promoted = promoteServer(copyServer());
    Receipt receipt = promoted.startCommit(transaction).join();

    assertThat(receipt.versions()).containsExactly(promoted.read("product:3").version());
    assertThat(promoted.listInvalidations(promoted.getLineage().translatePosition(start)))
        .containsExactlyInAnyOrder("product:3", "page:3");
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

  private static void applyWithoutRound(Connection session, Transaction transaction)
      throws SQLException {
    CommitStatement.applyTransactions(
        session, TableCatalog.load(session), List.of(transaction), 1000, Duration.ofMinutes(1));
  }

  /** Returns a standby that has the primary's current state and receives nothing more. */
  private LocalServer copyServer() throws IOException {
    LocalServer standby = registerResource(server.createStandby(findFreePort()));
    Files.writeString(standby.getDirectory().resolve("data/postgresql.auto.conf"), "");
    standby.start();
    return standby;
  }

  private TestOrigin promoteServer(LocalServer standby, String... statementsBeforeFirstRound) {
    standby.runSql("SELECT pg_promote()");
    standby.runSql(statementsBeforeFirstRound);
    return startOrigin("replica-1", Mode.PRIMARY, List.of(createInstance("replica-1", standby)));
  }
}
