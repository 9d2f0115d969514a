package dev.fencecache.postgres;

import static dev.fencecache.postgres.TestOrigin.createWrite;
import static dev.fencecache.postgres.TestOrigin.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fencecache.core.database.DatabaseState.Mode;
import dev.fencecache.postgres.failover.Instance;
import dev.fencecache.postgres.failover.Problem;
import dev.fencecache.postgres.jdbc.JdbcUrl;
import dev.fencecache.postgres.local.LocalServer;
import java.sql.Connection;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A standby after a restore has replaced the primary's database or its whole server. */
class ReplacedDatabaseIT extends PostgresFixture {
  private static final String STANDBY_ID = "replica-1";

  private LocalServer standby;

  @BeforeEach
  void installAndStartStandby() throws Exception {
    installTable("product");
    standby = startStandby();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void followsDatabaseNameAfterRename(boolean replaysRenameAtPromotion) throws Exception {
    String name = "shop_" + replaysRenameAtPromotion;
    restoreDump(server, name);
    restoreDump(server, name + "_restored");
    server.runProgram("psql", "-d", name + "_restored", "-c", "UPDATE product SET price = 77");
    List<Instance> instances =
        List.of(
            createInstance(PRIMARY_ID, server, name), createInstance(STANDBY_ID, standby, name));
    closeResource(startOrigin(PRIMARY_ID, Mode.PRIMARY, instances));
    waitForReplay(standby, server);
    TestOrigin origin = startOrigin(STANDBY_ID, Mode.REPLICA, instances);
    // Without a reachable primary, the origin has no session that would block the rename.
    server.runSql("ALTER DATABASE " + name + " ALLOW_CONNECTIONS false");
    // A session that is still logging in holds a lock on its database, and has no datname yet.
    String loginQuery = "SELECT count(*) FROM pg_locks WHERE classid = 'pg_database'::regclass";
    waitUntil(() -> queryLong(connection, loginQuery) == 0);
    server.runSql(
        "SELECT pg_terminate_backend(pid, 30000) FROM pg_stat_activity WHERE datname = '"
            + name
            + "'");
    waitForReplay(standby, server);
    if (replaysRenameAtPromotion) {
      standby.runSql("SELECT pg_wal_replay_pause()");
    }
    server.runSql(
        "ALTER DATABASE %1$s RENAME TO %1$s_old; ALTER DATABASE %1$s_restored RENAME TO %1$s"
            .formatted(name));
    Connection session = registerResource(standby.openConnection());
    long lsn = queryLong(connection, "pg_current_wal_flush_lsn() - '0/0'");
    waitUntil(() -> queryLong(session, "pg_last_wal_receive_lsn() - '0/0'") >= lsn);
    if (!replaysRenameAtPromotion) {
      String query = "SELECT count(*) FROM pg_stat_activity WHERE datname = '" + name + "'";
      waitUntil(() -> queryLong(session, query) > 0);
    }
    server.crash();

    standby.runSql("SELECT pg_promote()");
    standby.runProgram("psql", "-d", name, "-c", CONFIRM_SQL);

    origin.waitForMode(Mode.PRIMARY);
    // The read that detects the rename fails.
    waitUntil(() -> origin.startRead("product:2").handle((_, error) -> error == null).join());
    assertThat(origin.readText("product:1")).contains("77");
  }

  @Test
  void servesRebuiltPrimaryUntilStandbyOfEarlierServerIsPromoted() throws Exception {
    closeResource(startPrimaryOrigin());
    waitForReplay(standby, server);
    LocalServer rebuilt = rebuildPrimary();
    server.stop();
    List<Instance> instances =
        List.of(createInstance(PRIMARY_ID, rebuilt), createInstance(STANDBY_ID, standby));
    TestOrigin primary = startOrigin(PRIMARY_ID, Mode.PRIMARY, instances);
    TestOrigin origin = startOrigin(STANDBY_ID, Mode.REPLICA, instances);
    primary.commit(createWrite("product:3", "{}"));

    standby.runSql("SELECT pg_promote()");

    waitUntil(() -> origin.hasProblem(Problem.UNCONFIRMED));
    waitUntil(() -> primary.hasProblem(Problem.SECOND_PRIMARY));
    assertThatThrownBy(() -> standby.runSql("SET statement_timeout = '1s'", "DELETE FROM product"))
        .hasMessageContaining("statement timeout");
  }

  @Test
  void acknowledgesNoCommitWithoutStandbyAfterRestoreOfDumpFromBeforeIt() throws Exception {
    String dumpOption = dumpDatabase("--clean", "--if-exists");
    TestOrigin origin =
        startDefaultOrigin(
            List.of(createInstance(PRIMARY_ID, server), createInstance(STANDBY_ID, standby)));
    long historyId = origin.probe().historyId();
    stopStreaming(standby);

    origin.runWhilePaused(() -> restoreInOneTransaction(dumpOption));

    waitUntil(() -> origin.canProbe() && origin.getState().historyId() != historyId);
    assertThatThrownBy(() -> origin.commit(createWrite("product:3", "{}")))
        .hasMessageContainingAll("UNAVAILABLE", "synchronous_standby_names is empty");
  }

  @Test
  void keepsOneSummaryOfForgottenRequestsAfterDataOnlyRestore() throws Exception {
    String dumpOption = dumpDatabase("--data-only");
    changeOwnSchema("UPDATE fencecache.forgotten_request SET max_position = max_position + 1");
    runSql("DELETE FROM product");

    server.runProgram("psql", "--no-psqlrc", dumpOption);

    assertThat(queryLong(connection, "SELECT count(*) FROM fencecache.forgotten_request")).isOne();
  }

  private LocalServer rebuildPrimary() throws Exception {
    LocalServer rebuilt =
        registerResource(
            LocalServer.createPrimary(ProcessBuilder::start, findFreePort(), List.of()));
    rebuilt.start();
    rebuilt.runProgram("psql", "--no-psqlrc", dumpDatabase());
    return rebuilt;
  }

  private void restoreDump(LocalServer target, String databaseName) {
    target.runSql("CREATE DATABASE " + databaseName);
    target.runProgram("psql", "--no-psqlrc", "-d", databaseName, dumpDatabase());
  }

  /** Returns the option with which {@code psql} runs the dump. */
  private String dumpDatabase(String... options) {
    String fileOption = "--file=" + standby.getDirectory().resolve("dump.sql");
    server.runProgram(
        "pg_dump", Stream.concat(Stream.of(options), Stream.of(fileOption)).toArray(String[]::new));
    return fileOption;
  }

  private static Instance createInstance(String nodeId, LocalServer target, String databaseName) {
    String url = target.getUrl().replace("/postgres?", "/" + databaseName + "?");
    return new Instance(nodeId, new JdbcUrl(url), true);
  }
}
