package dev.fencecache.postgres;

import static dev.fencecache.postgres.TestOrigin.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fencecache.core.database.DatabaseState.Mode;
import dev.fencecache.postgres.failover.FailoverMode;
import dev.fencecache.postgres.failover.Instance;
import dev.fencecache.postgres.failover.Problem;
import dev.fencecache.postgres.jdbc.Sql;
import dev.fencecache.postgres.local.LocalServer;
import dev.fencecache.postgres.schema.Installer;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Without the mode {@code fenced}, a promoted server accepts writes only once it is confirmed. */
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
  void acceptsWritesAtOnceWithoutAnyOriginIfFenced() throws SQLException {
    FailoverMode.FENCED.store(connection);
    waitForReplay(standby, server);
    server.crash();

    standby.runSql("SELECT pg_promote()");

    standby.runSql("SET statement_timeout = '5s'", "TRUNCATE product");
    assertWriteSucceeds(standby);
  }

  @Test
  void refusesWritesOnlyAfterNextPromotionOnceModeReturnsToManual() throws Exception {
    FailoverMode.FENCED.store(connection);
    waitForReplay(standby, server);
    standby.runSql("SELECT pg_promote()");

    FailoverMode.MANUAL.store(registerResource(standby.openConnection()));

    assertWriteSucceeds(standby);
    restartInRecovery(standby);
    standby.runSql("SELECT pg_promote()");
    assertWriteWaits(standby, WRITE_SQL);
  }

  @Test
  void refusesTruncationOfPartitionedTableAndLeavesNoTriggerOnPartition() throws Exception {
    runSql(
        """
        CREATE TABLE sale (id integer PRIMARY KEY) PARTITION BY LIST (id);
        CREATE TABLE attached PARTITION OF sale FOR VALUES IN (1);
        CREATE TABLE detached PARTITION OF sale FOR VALUES IN (2)
        """);
    installTable("sale");
    runSql("ALTER TABLE sale DETACH PARTITION detached");
    waitForReplay(standby, server);

    standby.runSql("SELECT pg_promote()");

    assertWriteWaits(standby, "TRUNCATE sale");
    assertWriteWaits(standby, "INSERT INTO attached VALUES (1)");
    assertThat(server.runProgram("pg_dump", "--table=detached")).doesNotContain("fencecache");
    assertThat(queryLong(connection, "SELECT count(*) FROM pg_event_trigger")).isZero();
  }

  /** A login trigger's write runs with the settings of the connection request. */
  @Test
  void acceptsWritesOfOwnersConfirmingSessionOnly() throws Exception {
    runSql("CREATE ROLE clerk LOGIN PASSWORD 'secret'");
    runSql("GRANT USAGE ON SCHEMA public TO clerk; GRANT ALL ON product TO clerk");
    waitForReplay(standby, server);
    standby.runSql("SELECT pg_promote()");
    String options = "&options=-c%20fencecache.is_confirming=on%20-c%20statement_timeout=1s";
    String clerkUrl = standby.getUrl().replaceFirst("user=.*", "user=clerk&password=secret");
    Connection clerk = registerResource(DriverManager.getConnection(clerkUrl + options));
    Connection owner = registerResource(DriverManager.getConnection(standby.getUrl() + options));

    assertThatThrownBy(() -> Sql.runStatements(clerk, WRITE_SQL))
        .hasMessageContaining("statement timeout");
    Sql.runStatements(owner, WRITE_SQL);

    assertWriteWaits(standby, WRITE_SQL);
    Sql.runStatements(owner, CONFIRM_SQL);
    assertWriteSucceeds(standby);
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
  void servesNoPromotedServerBeforeOperatorConfirmsIt() {
    startOrigin(PRIMARY_ID, Mode.PRIMARY, instances);
    TestOrigin origin = startOrigin(STANDBY_ID, Mode.REPLICA, instances);
    server.crash();

    standby.runSql("SELECT pg_promote()");

    waitUntil(() -> origin.hasProblem(Problem.UNCONFIRMED));
    assertWriteWaits(standby, WRITE_SQL);
    assertThat(origin.canProbe()).isFalse();
    assertThatThrownBy(() -> standby.runSql("SELECT fencecache.append_batch(0, 0)"))
        .hasMessageContaining("is not confirmed");
    standby.runSql(CONFIRM_SQL);
    waitUntil(() -> canCommit(origin));
  }

  @Test
  void refusesWritesOnPrimaryThatIsPromotedAgain() throws Exception {
    standby.runSql("SELECT pg_promote()", CONFIRM_SQL);
    TestOrigin origin =
        startOrigin(PRIMARY_ID, Mode.PRIMARY, List.of(createInstance(PRIMARY_ID, standby)));
    restartInRecovery(standby);
    origin.waitForMode(Mode.REPLICA);

    standby.runSql("SELECT pg_promote()");

    assertWriteWaits(standby, WRITE_SQL);
    standby.runSql(CONFIRM_SQL);
    waitUntil(origin::canProbe);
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
    assertThat(
            startOrigin(PRIMARY_ID, Mode.PRIMARY, List.of(createInstance(PRIMARY_ID, upgraded)))
                .readText("product:3"))
        .isNotNull();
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
