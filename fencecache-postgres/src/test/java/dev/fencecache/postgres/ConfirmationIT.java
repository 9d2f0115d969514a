package dev.fencecache.postgres;

import static dev.fencecache.postgres.TestOrigin.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.database.DatabaseState.Mode;
import dev.fencecache.postgres.failover.FailoverCandidates;
import dev.fencecache.postgres.failover.Instance;
import dev.fencecache.postgres.jdbc.Sql;
import dev.fencecache.postgres.local.LocalServer;
import dev.fencecache.postgres.schema.Installer;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A promoted server accepts writes only once its origin or an operator has confirmed it. */
class ConfirmationIT extends PostgresFixture {
  private static final String STANDBY_ID = "replica-1";
  private static final String WRITE_SQL =
      "INSERT INTO product SELECT coalesce(max(id), 0) + 1 FROM product";

  private LocalServer standby;
  private List<Instance> instances;

  @BeforeEach
  void installAndStartStandby() throws Exception {
    installTable("product");
    standby = startStandby();
    instances = List.of(createInstance(PRIMARY_ID, server), createInstance(STANDBY_ID, standby));
  }

  @Test
  void refusesWritesOnUnseenCopyUntilOperatorConfirmsIt() throws SQLException {
    standby.runSql("SELECT pg_promote()");
    Connection session = registerResource(standby.openConnection());

    assertThatThrownBy(() -> Sql.runStatements(session, WRITE_SQL))
        .hasMessageContaining(CONFIRM_SQL);
    assertWriteWaits(standby, "TRUNCATE product");
    assertThat(
            DeploymentCheck.checkDeployment(instances.getLast().url(), List.of(), List.of())
                .toString())
        .contains(CONFIRM_SQL);

    Sql.runStatements(session, "BEGIN ISOLATION LEVEL SERIALIZABLE; TABLE product");
    standby.runSql(CONFIRM_SQL);
    Sql.runStatements(session, WRITE_SQL + "; COMMIT");
    assertThat(queryLong(session, "SELECT count(*) FROM product")).isEqualTo(3);
  }

  @Test
  void refusesOnlyDdlThatChangesCachedValues() throws Exception {
    closeResource(startPrimaryOrigin());
    waitForReplay(standby, server);
    standby.runSql("SELECT pg_promote()");
    String rewrite = "ALTER TABLE product ALTER price TYPE integer USING 1";

    assertWriteWaits(standby, rewrite);
    assertWriteWaits(standby, "SET session_replication_role = replica; DROP TABLE product");
    standby.runSql("CREATE TABLE report AS TABLE product", "CREATE INDEX ON product (price)");

    standby.runSql(CONFIRM_SQL, rewrite);
  }

  @Test
  void refusesTruncationOfAttachedPartitions() throws Exception {
    runSql(
        """
        CREATE TABLE sale (id integer PRIMARY KEY) PARTITION BY LIST (id);
        CREATE TABLE earlier PARTITION OF sale FOR VALUES IN (1);
        CREATE TABLE detached PARTITION OF sale FOR VALUES IN (2)
        """);
    installTable("sale");
    runSql(
        """
        CREATE TABLE later PARTITION OF sale FOR VALUES IN (3);
        CREATE TABLE attached (LIKE sale);
        ALTER TABLE sale ATTACH PARTITION attached FOR VALUES IN (4)
        """);
    server.runSql("ALTER TABLE sale DETACH PARTITION detached CONCURRENTLY");
    waitForReplay(standby, server);

    standby.runSql("SELECT pg_promote()");

    for (String partition : List.of("earlier", "later", "attached")) {
      assertWriteWaits(standby, "TRUNCATE " + partition);
    }
    assertWriteWaits(standby, "ALTER TABLE sale DETACH PARTITION later CONCURRENTLY");
    assertThat(
            queryLong(
                registerResource(standby.openConnection()),
                "SELECT count(*) FROM pg_inherits WHERE inhdetachpending"))
        .isZero();
    assertThat(server.runProgram("pg_dump", "--table=detached")).doesNotContain("fencecache");
  }

  @Test
  void acceptsDdlWhileOwnSchemaIsDamaged() {
    assertThatCode(
            () ->
                server.runSql(
                    "DROP FUNCTION fencecache.needs_confirmation",
                    "ALTER SCHEMA fencecache RENAME TO renamed",
                    "ALTER TABLE product ADD title text",
                    "DROP SCHEMA renamed CASCADE"))
        .doesNotThrowAnyException();
  }

  @Test
  void acceptsWritesAfterDataOnlyRestoreOfDumpFromEarlierTimeline() throws Exception {
    closeResource(startPrimaryOrigin());
    String fileOption = "--file=" + standby.getDirectory().resolve("dump.sql");
    server.runProgram("pg_dump", "--data-only", "--disable-triggers", fileOption);
    standby.runSql("SELECT pg_promote()", CONFIRM_SQL, "TRUNCATE product");
    List<Instance> promoted = List.of(createInstance(PRIMARY_ID, standby));
    closeResource(startOrigin(PRIMARY_ID, Mode.PRIMARY, promoted));

    standby.runProgram("psql", "--no-psqlrc", fileOption);

    assertWriteSucceeds(standby);
    // The restore leaves the triggers without ENABLE ALWAYS.
    new Installer(registerResource(standby.openConnection())).installTables();
    assertThat(startOrigin(PRIMARY_ID, Mode.PRIMARY, promoted).readText("product:3")).isNotNull();
  }

  @Test
  void confirmsNoServerThatOldPrimaryDoesNotList() {
    startPrimaryOrigin();
    waitForReplay(standby, server);
    startOrigin(STANDBY_ID, Mode.REPLICA, instances);

    standby.runSql("SELECT pg_promote()");

    assertWriteWaits(standby, WRITE_SQL);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void confirmsNoExcludedServer(boolean hasReceivedExclusion) {
    startOrigin(PRIMARY_ID, Mode.PRIMARY, instances);
    TestOrigin origin = startOrigin(STANDBY_ID, Mode.REPLICA, instances);
    waitForReplay(standby, server);
    if (!hasReceivedExclusion) {
      stopStreaming(standby);
    }
    new FailoverCandidates(instances).excludeInstance(STANDBY_ID);
    if (hasReceivedExclusion) {
      waitForReplay(standby, server);
      server.crash();
    }

    standby.runSql("SELECT pg_promote()");

    origin.waitForMode(Mode.UNAVAILABLE);
    assertWriteWaits(standby, WRITE_SQL);
    server.crash();
    standby.runSql(CONFIRM_SQL);
    waitUntil(origin::canProbe);
  }

  @Test
  void confirmsNoServerWhoseExclusionOnlyItsOriginHasSeen() throws Exception {
    closeResource(startOrigin(PRIMARY_ID, Mode.PRIMARY, instances));
    waitForReplay(standby, server);
    stopStreaming(standby);
    new FailoverCandidates(instances).excludeInstance(STANDBY_ID);
    TestOrigin origin = startOrigin(STANDBY_ID, Mode.REPLICA, instances);
    waitUntil(() -> PRIMARY_ID.equals(origin.getState().primaryId()));
    server.crash();

    standby.runSql("SELECT pg_promote()");

    origin.waitForMode(Mode.UNAVAILABLE);
    assertWriteWaits(standby, WRITE_SQL);
  }

  @Test
  void keepsExclusionAcrossRestartOfOrigin() throws Exception {
    excludeDisconnectedStandby();
    TestOrigin origin = startOrigin(STANDBY_ID, Mode.REPLICA, instances);
    waitUntil(() -> origin.hasSeenExclusion(STANDBY_ID));
    closeResource(origin);
    server.crash();

    assertPromotionIsNotConfirmed(registerResource(origin.restartOrigin()));
  }

  @Test
  void confirmsNoServerWhoseExclusionOnlyAnotherOriginHasSeen() throws Exception {
    excludeDisconnectedStandby();
    TestOrigin other = startOrigin(PRIMARY_ID, Mode.PRIMARY, instances);
    other.startListener();
    waitUntil(() -> other.hasSeenExclusion(STANDBY_ID));
    // The first connection of a JVM can take longer than the timeout of the poll.
    other.fetchStandbyTimeline();
    server.crash();

    assertPromotionIsNotConfirmed(startOrigin(STANDBY_ID, Mode.REPLICA, instances));
    closeResource(other);
    assertWriteWaits(standby, WRITE_SQL);
  }

  @Test
  void confirmsNoServerWhoseExclusionOnlyAnotherStandbyHas() throws Exception {
    LocalServer other = startStandby();
    instances =
        List.of(instances.getFirst(), instances.getLast(), createInstance("replica-2", other));
    Instance unreachablePrimary =
        createInstance(PRIMARY_ID, registerResource(server.createStandby(findFreePort())));
    closeResource(startOrigin(PRIMARY_ID, Mode.PRIMARY, instances));
    TestOrigin origin =
        startOrigin(
            STANDBY_ID,
            Mode.REPLICA,
            List.of(unreachablePrimary, instances.get(1), instances.get(2)));
    excludeDisconnectedStandby();
    waitForReplay(other, server);

    assertPromotionIsNotConfirmed(origin);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void confirmsNoCandidateThatWasRebuiltFromOlderBackup(boolean isPrimaryOriginRunning)
      throws Exception {
    var address = registerResource(new EndpointProxy(standby, true));
    instances = List.of(instances.getFirst(), new Instance(STANDBY_ID, address.getUrl(), true));
    closeResource(startOrigin(PRIMARY_ID, Mode.PRIMARY, instances));
    LocalServer backup = registerResource(server.createStandby(findFreePort()));
    TestOrigin primary = startOrigin(PRIMARY_ID, Mode.PRIMARY, instances);
    primary.startListener();
    primary.fetchStandbyTimeline();
    waitUntil(() -> canCommit(primary));
    long position = primary.getState().position();
    TestOrigin origin = startOrigin(STANDBY_ID, Mode.REPLICA, instances);
    waitUntil(() -> origin.getState().position() >= position);
    closeResource(isPrimaryOriginRunning ? origin : primary);
    server.crash();

    standby.crash();
    standby = backup;
    standby.start();
    address.setTarget(standby);

    TestOrigin confirming =
        isPrimaryOriginRunning ? startOrigin(STANDBY_ID, Mode.REPLICA, instances) : origin;
    waitUntil(() -> confirming.getState().position() < position);
    assertPromotionIsNotConfirmed(confirming);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void servesNoCopyThatWasConfirmedBesideRunningPrimary(boolean isExcluded) throws Exception {
    instances =
        List.of(
            instances.getFirst(), new Instance(STANDBY_ID, instances.getLast().url(), isExcluded));
    closeResource(startOrigin(PRIMARY_ID, Mode.PRIMARY, instances));
    if (isExcluded) {
      new FailoverCandidates(instances).excludeInstance(STANDBY_ID);
    }
    waitForReplay(standby, server);
    TestOrigin origin = startOrigin(STANDBY_ID, Mode.REPLICA, instances);

    standby.runSql("SELECT pg_promote()", CONFIRM_SQL, WRITE_SQL);

    Connection session = registerResource(standby.openConnection());
    waitUntil(
        () -> {
          assertThat(origin.canProbe()).as("probe of the copy").isFalse();
          return queryLong(session, "SELECT is_detached::integer FROM fencecache.history") == 1;
        });
    server.crash();
    assertThatThrownBy(() -> standby.runSql("SELECT fencecache.append_batch('replica-1', 0, 0)"))
        .hasMessageContaining(CONFIRM_SQL);
    // A check that preceded the crash can still mark the copy.
    waitUntil(
        () -> {
          standby.runSql(CONFIRM_SQL);
          return origin.canProbe();
        });
  }

  @Test
  void confirmsServerWhoseExclusionEndedWhileItsOriginWasDown() throws Exception {
    closeResource(startOrigin(PRIMARY_ID, Mode.PRIMARY, instances));
    new FailoverCandidates(instances).excludeInstance(STANDBY_ID);
    TestOrigin origin = startOrigin(STANDBY_ID, Mode.REPLICA, instances);
    waitUntil(() -> origin.hasSeenExclusion(STANDBY_ID));
    closeResource(origin);
    new FailoverCandidates(instances).includeInstance(STANDBY_ID);
    waitForReplay(standby, server);
    server.crash();

    standby.runSql("SELECT pg_promote()");

    registerResource(origin.restartOrigin()).waitForMode(Mode.PRIMARY);
    assertWriteSucceeds(standby);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void refusesServerThatReturnsAfterItsFailoverWasReverted(boolean hasRunRound) throws Exception {
    closeResource(startOrigin(PRIMARY_ID, Mode.PRIMARY, instances));
    waitForReplay(standby, server);
    server.crash();
    standby.runSql("SELECT pg_promote()", CONFIRM_SQL);
    if (hasRunRound) {
      closeResource(startOrigin(STANDBY_ID, Mode.PRIMARY, instances));
    }
    standby.crash();
    server.start();
    new FailoverCandidates(instances).excludeInstance(STANDBY_ID);
    TestOrigin primary = startOrigin(PRIMARY_ID, Mode.PRIMARY, instances);
    waitUntil(() -> canCommit(primary));

    standby.start();
    TestOrigin origin = startOrigin(STANDBY_ID, Mode.UNAVAILABLE, instances);

    waitUntil(() -> origin.getState().historyId() != LogPosition.NO_HISTORY);
    assertThat(origin.canProbe()).as("probe of a server that lacks a commit").isFalse();
    server.crash();
    standby.runSql(CONFIRM_SQL);
    waitUntil(origin::canProbe);
  }

  @Test
  void confirmsPrimaryThatIsPromotedAgainOnlyWithEvidenceAboutItsCandidates() throws Exception {
    standby.runSql("SELECT pg_promote()", CONFIRM_SQL);
    LocalServer candidate = registerResource(standby.createStandby(findFreePort()));
    instances = List.of(createInstance(PRIMARY_ID, standby), createInstance(STANDBY_ID, candidate));
    TestOrigin origin = startOrigin(PRIMARY_ID, Mode.PRIMARY, instances);
    restartInRecovery(standby);
    origin.waitForMode(Mode.REPLICA);

    standby.runSql("SELECT pg_promote()");

    assertWriteWaits(standby, WRITE_SQL);
    candidate.start();
    waitUntil(origin::canProbe);
    assertWriteSucceeds(standby);
  }

  @Test
  void confirmsNoServerThatWasExcludedAfterFailoverThatItMissed() throws Exception {
    LocalServer successor = startStandby();
    instances =
        List.of(instances.getFirst(), instances.getLast(), createInstance("replica-2", successor));
    closeResource(startOrigin(PRIMARY_ID, Mode.PRIMARY, instances));
    waitForReplay(standby, server);
    waitForReplay(successor, server);
    server.crash();
    successor.runSql("SELECT pg_promote()", CONFIRM_SQL);
    new FailoverCandidates(instances).excludeInstance(STANDBY_ID);
    TestOrigin origin = startOrigin(STANDBY_ID, Mode.REPLICA, instances);

    standby.runSql("SELECT pg_promote()");

    origin.waitForMode(Mode.UNAVAILABLE);
    assertWriteWaits(standby, WRITE_SQL);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void confirmsNoPrimaryThatExcludedServerHasReplaced(boolean isSuccessorRunning) throws Exception {
    new FailoverCandidates(instances).excludeInstance(STANDBY_ID);
    LocalServer replaced = replacePrimaryWithCopyInRecovery();
    standby.runSql("SELECT pg_promote()", CONFIRM_SQL);
    closeResource(startOrigin(STANDBY_ID, Mode.PRIMARY, instances));
    TestOrigin origin = startOrigin(PRIMARY_ID, Mode.REPLICA, instances);
    waitUntil(() -> STANDBY_ID.equals(origin.getState().primaryId()));
    if (!isSuccessorRunning) {
      standby.crash();
    }

    replaced.runSql("SELECT pg_promote()");

    origin.waitForMode(Mode.UNAVAILABLE);
    assertWriteWaits(replaced, WRITE_SQL);
  }

  @Test
  void confirmsPrimaryThatIsPromotedAgainOnceLostCandidateIsExcluded() throws Exception {
    LocalServer primary = replacePrimaryWithCopyInRecovery();
    standby.crash();
    primary.runSql("SELECT pg_promote()");
    TestOrigin origin = startOrigin(PRIMARY_ID, Mode.UNAVAILABLE, instances);

    new FailoverCandidates(instances).excludeInstance(STANDBY_ID);

    waitUntil(origin::canProbe);
  }

  @Test
  void takesNoEvidenceFromDataDirectoryOfFormerPrimary() throws Exception {
    LocalServer primary = replacePrimaryWithCopyInRecovery();
    standby.runSql("SELECT pg_promote()", CONFIRM_SQL);
    TestOrigin successor = startOrigin(STANDBY_ID, Mode.PRIMARY, instances);
    successor.startListener();
    restartInRecovery(standby);
    successor.waitForMode(Mode.REPLICA);
    // The origin finds the data directory at its next query.
    Thread.sleep(1000);
    standby.crash();
    TestOrigin origin = startOrigin(PRIMARY_ID, Mode.REPLICA, instances);

    primary.runSql("SELECT pg_promote()");

    origin.waitForMode(Mode.UNAVAILABLE);
    assertWriteWaits(primary, WRITE_SQL);
  }

  @Test
  void refusesTruncationAfterInstallHasRepairedDisabledTriggers() throws Exception {
    runSql("ALTER TABLE product DISABLE TRIGGER USER");
    installTable("product");
    waitForReplay(standby, server);

    standby.runSql("SELECT pg_promote()");

    assertWriteWaits(standby, "TRUNCATE product");
  }

  @Test
  void acceptsWritesAfterRestartAndCrash() throws Exception {
    standby.runSql("SELECT pg_promote()", CONFIRM_SQL);

    standby.crash();
    standby.start();
    assertWriteSucceeds(standby);
    standby.stop();
    standby.start();
    assertWriteSucceeds(standby);
  }

  @ParameterizedTest
  @ValueSource(strings = {"--format=plain", "--schema-only"})
  void acceptsWritesAfterDumpIsRestoredOnLaterTimeline(String option) throws SQLException {
    String fileOption = "--file=" + standby.getDirectory().resolve("dump.sql");
    server.runProgram("pg_dump", option, fileOption);
    standby.runSql("SELECT pg_promote()", "DROP SCHEMA fencecache CASCADE; DROP TABLE product");

    standby.runProgram("psql", "--no-psqlrc", "--set=ON_ERROR_STOP=1", fileOption);

    assertWriteSucceeds(standby);
  }

  @Test
  void acceptsWritesAfterPgUpgradeResetsTimeline() throws Exception {
    String programDirectory =
        Sql.queryRow(connection, "SELECT setting FROM pg_config WHERE name = 'BINDIR'")
            .getString("setting");
    standby.runSql("SELECT pg_promote()", CONFIRM_SQL);
    standby.stop();
    String password = server.getUrl().substring(server.getUrl().lastIndexOf('=') + 1);
    LocalServer upgraded =
        registerResource(
            LocalServer.createPrimary(ProcessBuilder::start, findFreePort(), List.of(), password));

    upgraded.runProgram(
        "pg_upgrade",
        "--no-sync",
        "--old-bindir=" + programDirectory,
        "--old-datadir=" + standby.getDirectory().resolve("data"),
        "--new-datadir=" + upgraded.getDirectory().resolve("data"));
    upgraded.start();

    assertWriteSucceeds(upgraded);
    startOrigin(PRIMARY_ID, Mode.PRIMARY, List.of(createInstance(PRIMARY_ID, upgraded)));
    assertThat(
            queryLong(
                registerResource(upgraded.openConnection()),
                "fencecache.has_ddl_trigger()::integer"))
        .isOne();
  }

  @Test
  void revertsFailoverAfterSuccessorExcludedOldPrimary() throws Exception {
    TestOrigin origin = startOrigin(PRIMARY_ID, Mode.PRIMARY, instances);
    waitForReplay(standby, server);
    server.crash();
    standby.runSql("SELECT pg_promote()", CONFIRM_SQL);
    new FailoverCandidates(instances).excludeInstance(PRIMARY_ID);
    waitUntil(() -> origin.hasSeenExclusion(PRIMARY_ID));
    standby.crash();
    server.start();

    revertFailover(origin);
  }

  @Test
  void confirmsFailoverAfterRevertToPrimaryThatKeptRunning() throws Exception {
    var address = registerResource(new EndpointProxy(standby, true));
    instances = List.of(instances.getFirst(), new Instance(STANDBY_ID, address.getUrl(), true));
    closeResource(startOrigin(PRIMARY_ID, Mode.PRIMARY, instances));
    waitForReplay(standby, server);
    standby.runSql("SELECT pg_promote()");
    TestOrigin origin = startOrigin(STANDBY_ID, Mode.PRIMARY, instances);
    waitUntil(() -> canCommit(origin));
    waitUntil(origin::hasAcknowledgedWatermark);
    standby.crash();
    new FailoverCandidates(instances).excludeInstance(STANDBY_ID);
    waitUntil(() -> !origin.hasAcknowledgedWatermark());
    standby = startStandby();
    address.setTarget(standby);
    new FailoverCandidates(instances).includeInstance(STANDBY_ID);
    waitForReplay(standby, server);
    server.crash();

    standby.runSql("SELECT pg_promote()");

    waitUntil(origin::canProbe);
  }

  @Test
  void confirmsNoRevertedServerThatRestartsInRecovery() throws Exception {
    closeResource(startOrigin(PRIMARY_ID, Mode.PRIMARY, instances));
    waitForReplay(standby, server);
    standby.runSql("SELECT pg_promote()");
    TestOrigin origin = startOrigin(STANDBY_ID, Mode.PRIMARY, instances);
    standby.stop();
    new FailoverCandidates(instances).excludeInstance(STANDBY_ID);
    waitUntil(() -> origin.hasSeenExclusion(STANDBY_ID));
    server.crash();

    standby.start();
    restartInRecovery(standby);

    assertPromotionIsNotConfirmed(origin);
  }

  @Test
  void confirmationOverridesExclusionFromServerWhoseClockIsAhead() throws Exception {
    excludeDisconnectedStandby();
    runSql(
        "UPDATE fencecache.history SET declaration_micros['replica-1']"
            + " = to_jsonb(fencecache.get_clock_version() + 3600000000)");
    TestOrigin origin = startOrigin(STANDBY_ID, Mode.REPLICA, instances);
    waitUntil(() -> origin.hasSeenExclusion(STANDBY_ID));
    server.crash();
    assertPromotionIsNotConfirmed(origin);

    // The first confirmation can precede the origin's update of observed_declaration_micros.
    waitUntil(
        () -> {
          standby.runSql(CONFIRM_SQL);
          return origin.canProbe();
        });
  }

  /** The origin can record the promotion after the first exclusion. */
  private void revertFailover(TestOrigin origin) {
    waitUntil(
        () -> {
          new FailoverCandidates(instances).excludeInstance(STANDBY_ID);
          return origin.canProbe();
        });
  }

  private void excludeDisconnectedStandby() throws Exception {
    closeResource(startOrigin(PRIMARY_ID, Mode.PRIMARY, instances));
    waitForReplay(standby, server);
    stopStreaming(standby);
    new FailoverCandidates(instances).excludeInstance(STANDBY_ID);
  }

  private void assertPromotionIsNotConfirmed(TestOrigin origin) {
    origin.waitForMode(Mode.REPLICA);
    standby.runSql("SELECT pg_promote()");
    waitUntil(() -> origin.getState().mode() != Mode.REPLICA);
    assertWriteWaits(standby, WRITE_SQL);
  }

  /** Like a restart of the primary in recovery, but the shared server keeps its timeline. */
  private LocalServer replacePrimaryWithCopyInRecovery() throws Exception {
    closeResource(startOrigin(PRIMARY_ID, Mode.PRIMARY, instances));
    waitForReplay(standby, server);
    LocalServer copy = startStandby();
    server.crash();
    instances = List.of(createInstance(PRIMARY_ID, copy), instances.getLast());
    return copy;
  }

  private static void assertWriteWaits(LocalServer target, String statement) {
    assertThatThrownBy(
            () -> target.runSql("SET statement_timeout = '1s'", statement),
            "write on an unconfirmed server")
        .hasMessageContaining("statement timeout");
  }

  private void assertWriteSucceeds(LocalServer target) throws SQLException {
    assertThat(
            Sql.queryRows(registerResource(target.openConnection()), WRITE_SQL + " RETURNING id"))
        .hasSize(1);
  }
}
