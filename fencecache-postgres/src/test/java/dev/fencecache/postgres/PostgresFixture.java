package dev.fencecache.postgres;

import dev.fencecache.core.database.DatabaseState.Mode;
import dev.fencecache.postgres.failover.AsynchronousStandbys;
import dev.fencecache.postgres.failover.CommitGuard;
import dev.fencecache.postgres.failover.Instance;
import dev.fencecache.postgres.failover.PrimaryLocator;
import dev.fencecache.postgres.jdbc.JdbcUrl;
import dev.fencecache.postgres.jdbc.Sql;
import dev.fencecache.postgres.local.LocalServer;
import dev.fencecache.postgres.local.Programs;
import dev.fencecache.postgres.schema.Installer;
import dev.fencecache.postgres.schema.TableOptions;
import dev.fencecache.transport.PortReservation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;

/** Gives each test class a real primary, and each test a new table {@code product} on it. */
@Timeout(300)
abstract class PostgresFixture {
  static final double READS_PER_SECOND = 1e6;
  static final String PRIMARY_ID = "primary-1";
  static final String CONFIRM_SQL = "SELECT fencecache.confirm_primary()";
  static final String TRUST_CATALOG_SQL = "SELECT fencecache.trust_catalog()";

  private static final int PORT_COUNT = 63;
  private static final PortReservation PORTS = PortReservation.reserve(PORT_COUNT);
  private static final AtomicInteger NEXT_PORT_INDEX = new AtomicInteger();

  @AutoClose static LocalServer server;

  /** A session of another program on the primary. */
  Connection connection;

  private final ArrayDeque<AutoCloseable> resources = new ArrayDeque<>();

  @BeforeAll
  static void createServer() throws IOException {
    server =
        LocalServer.createPrimary(
            ProcessBuilder::start,
            findFreePort(),
            List.of(
                "max_prepared_transactions = 16",
                "max_replication_slots = 64",
                "hot_standby_feedback = on"));
  }

  @BeforeEach
  void createTable() throws IOException, SQLException {
    server.start();
    connection = openSession();
    dropSchemas();
    runSql(
        """
        CREATE SCHEMA public;
        CREATE TABLE product (
          id integer PRIMARY KEY, price integer CHECK (price >= 0), stock integer NOT NULL DEFAULT 0);
        INSERT INTO product VALUES (1, 10, 5), (2, 20, 5)
        """);
  }

  /** The last statements of the previous test's origins can still run, and deadlock with this. */
  private void dropSchemas() throws SQLException {
    try {
      runSql("DROP SCHEMA IF EXISTS fencecache, public CASCADE");
    } catch (SQLException e) {
      if (!Sql.hasState(e, "40P01")) {
        throw e;
      }
      dropSchemas();
    }
  }

  @AfterEach
  void closeResources() throws Exception {
    while (!resources.isEmpty()) {
      resources.removeLast().close();
    }
  }

  static int findFreePort() {
    return PORTS.getPorts().get(NEXT_PORT_INDEX.getAndIncrement() % PORT_COUNT);
  }

  static Instance createInstance(String nodeId, LocalServer target) {
    return new Instance(nodeId, new JdbcUrl(target.getUrl()), true);
  }

  /** Returns the guard of a command with the default settings. */
  static CommitGuard createGuard(List<Instance> instances) {
    PrimaryLocator locator =
        PostgresSettings.withDefaults(instances, READS_PER_SECOND).createLocator();
    return new CommitGuard(locator, locator.findPrimary());
  }

  static void runShell(String script) {
    Programs.runCommand(
        new ProcessBuilder("sh", "-c", script).directory(server.getDirectory().toFile()));
  }

  static long queryLong(Connection session, String query) {
    try {
      return Sql.queryRow(session, "SELECT (" + query + ")::bigint AS value").getLong("value");
    } catch (SQLException e) {
      throw new IllegalStateException(e);
    }
  }

  /** Waits until {@code standby} has replayed the WAL that {@code primary} has flushed. */
  static void waitForReplay(LocalServer standby, LocalServer primary) {
    try (Connection source = primary.openConnection();
        Connection target = standby.openConnection()) {
      long lsn = queryLong(source, "pg_current_wal_flush_lsn() - '0/0'");
      TestOrigin.waitUntil(() -> queryLong(target, "pg_last_wal_replay_lsn() - '0/0'") >= lsn);
    } catch (SQLException e) {
      throw new IllegalStateException(e);
    }
  }

  /** A deadlock with an origin's last statement aborts that statement. */
  static void restoreInOneTransaction(String fileOption) {
    server.runProgram(
        "psql",
        "--no-psqlrc",
        "--single-transaction",
        "--set=ON_ERROR_STOP=1",
        "--command=SET deadlock_timeout = '1min'",
        fileOption);
  }

  /** Crashes a primary and starts it as a standby that follows no server. */
  static void restartInRecovery(LocalServer primary) throws IOException {
    primary.changeSetting("primary_conninfo", "");
    primary.crash();
    Files.createFile(primary.getDirectory().resolve("data/standby.signal"));
    primary.start();
  }

  /** Makes {@code standby} receive no more WAL. */
  static void stopStreaming(LocalServer standby) {
    standby.changeSetting("primary_conninfo", "");
    try (Connection session = standby.openConnection()) {
      TestOrigin.waitUntil(
          () -> queryLong(session, "SELECT count(*) FROM pg_stat_wal_receiver") == 0);
    } catch (SQLException e) {
      throw new IllegalStateException(e);
    }
  }

  <T extends AutoCloseable> T registerResource(T resource) {
    resources.add(resource);
    return resource;
  }

  void closeResource(AutoCloseable resource) throws Exception {
    resources.remove(resource);
    resource.close();
  }

  Connection openSession() throws SQLException {
    return registerResource(server.openConnection());
  }

  /** Returns a session that has run {@code statements} and has not committed. */
  Connection beginTransaction(String statements) throws SQLException {
    Connection session = openSession();
    session.setAutoCommit(false);
    Sql.runStatements(session, statements);
    return session;
  }

  /** Makes writes to {@code table} wait, with no timeout, until the returned session commits. */
  Connection blockWrites(String table) throws SQLException {
    runSql(
        """
        CREATE FUNCTION await_lock() RETURNS trigger LANGUAGE plpgsql SET lock_timeout = 0
        AS 'BEGIN PERFORM pg_advisory_xact_lock(1); RETURN NEW; END';
        CREATE TRIGGER await_lock BEFORE INSERT OR UPDATE ON %s
        FOR EACH ROW EXECUTE FUNCTION await_lock()
        """
            .formatted(table));
    return beginTransaction("SELECT pg_advisory_xact_lock(1)");
  }

  /**
   * Makes rounds wait after their comparison of fingerprints, until the returned session commits.
   * They take the general path, since the short one has one snapshot for its check and its batch. A
   * round's n-th comparison waits for the advisory lock n.
   */
  Connection blockRoundsAfterCatalogCheck() throws SQLException {
    changeOwnSchema(
        """
        CREATE OR REPLACE FUNCTION fencecache.has_only_recorded_changes(head fencecache.batch)
        RETURNS boolean LANGUAGE sql AS 'SELECT false';
        ALTER FUNCTION fencecache.record_changes RENAME TO record_changes_without_wait;
        CREATE FUNCTION fencecache.record_changes(must_defer boolean) RETURNS TABLE (prefix text, cause text)
        LANGUAGE plpgsql SET lock_timeout = 0 AS $$ BEGIN
          RETURN QUERY SELECT * FROM fencecache.record_changes_without_wait(must_defer);
          PERFORM set_config('test.check_number', (check_number + 1)::text, true), pg_advisory_xact_lock(check_number + 1)
             FROM coalesce(nullif(current_setting('test.check_number', true), '')::bigint, 0) check_number;
        END $$
        """);
    return beginTransaction("SELECT pg_advisory_xact_lock(1)");
  }

  void waitForBlockedSession() {
    TestOrigin.waitUntil(
        () -> queryLong(connection, "SELECT count(*) FROM pg_locks WHERE NOT granted") > 0);
  }

  /** Waits until {@code expectedCount} WAL senders of the primary meet {@code condition}. */
  void waitForSenders(String condition, int expectedCount) {
    String query = "SELECT count(*) FROM pg_stat_replication WHERE " + condition;
    TestOrigin.waitUntil(() -> queryLong(connection, query) == expectedCount);
  }

  /** Runs {@code action} while {@code target} is silent, as if its host were lost. */
  static void runWhilePaused(LocalServer target, Runnable action) {
    String pids =
        target.listProcesses().stream()
            .map(process -> Long.toString(process.pid()))
            .collect(Collectors.joining(" "));
    runShell("kill -STOP " + pids + " || true");
    try {
      action.run();
    } finally {
      runShell("kill -CONT " + pids + " || true");
    }
  }

  static boolean canCommit(TestOrigin origin) {
    var transaction = TestOrigin.createTransaction(TestOrigin.createWrite("product:2", "{}"));
    return TestOrigin.getOutcome(origin.startCommit(transaction)).equals("OK");
  }

  void runSql(String statements) throws SQLException {
    Sql.runStatements(connection, statements);
  }

  /** Changes the schema {@code fencecache} as fencecache itself would, so its guards ignore it. */
  void changeOwnSchema(String statements) throws SQLException {
    Sql.runStatements(
        connection,
        "BEGIN; SET LOCAL fencecache.is_own_write = 'on'; "
            + statements
            + "; SELECT fencecache.store_schema_state(); COMMIT");
  }

  void installTables(TableOptions... tables) throws SQLException {
    new Installer(connection).installTables(tables);
  }

  void installTable(String name, String... columnNames) throws SQLException {
    installTables(TableOptions.of(name, columnNames));
  }

  void installOldFormat(int formatVersion) throws IOException, SQLException {
    Path script = Path.of("src/test/resources/format-" + formatVersion + ".sql");
    new Installer(connection).runScript(Files.readString(script));
  }

  /** Returns the primary as the role {@code clerk}, which lacks only pg_read_all_stats. */
  Instance createUnprivilegedInstance() throws SQLException {
    runSql(
        """
        DROP ROLE IF EXISTS clerk; CREATE ROLE clerk LOGIN PASSWORD 'secret';
        GRANT ALL ON SCHEMA fencecache, public TO clerk;
        GRANT ALL ON ALL TABLES IN SCHEMA fencecache, public TO clerk;
        GRANT ALL ON ALL SEQUENCES IN SCHEMA fencecache TO clerk;
        GRANT ALL ON ALL FUNCTIONS IN SCHEMA fencecache TO clerk
        """);
    String url = server.getUrl().replaceAll("user=.*", "user=clerk&password=secret");
    return new Instance(PRIMARY_ID, new JdbcUrl(url), true);
  }

  LocalServer startStandby() throws IOException {
    LocalServer standby = registerResource(server.createStandby(findFreePort()));
    standby.start();
    return standby;
  }

  /** Starts an origin that acknowledges commits although the tests' standbys are asynchronous. */
  TestOrigin startOrigin(String nodeId, Mode expectedMode, List<Instance> instances) {
    return startOrigin(
        nodeId,
        expectedMode,
        PostgresSettings.withDefaults(instances, READS_PER_SECOND)
            .withAsynchronousStandbys(AsynchronousStandbys.ACCEPT_LOSS));
  }

  TestOrigin startOrigin(String nodeId, Mode expectedMode, PostgresSettings settings) {
    TestOrigin origin = registerResource(new TestOrigin(nodeId, settings));
    origin.waitForMode(expectedMode);
    return origin;
  }

  /** Starts the primary's origin with the default settings. */
  TestOrigin startDefaultOrigin(List<Instance> instances) {
    return startOrigin(
        PRIMARY_ID, Mode.PRIMARY, PostgresSettings.withDefaults(instances, READS_PER_SECOND));
  }

  TestOrigin startPrimaryOrigin() {
    return startOrigin(PRIMARY_ID, Mode.PRIMARY, List.of(createInstance(PRIMARY_ID, server)));
  }

  TestOrigin startStandbyOrigin(LocalServer standby) {
    return startOrigin("replica-1", Mode.REPLICA, List.of(createInstance("replica-1", standby)));
  }
}
