package dev.fencecache.cli.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.cli.CommandResult;
import dev.fencecache.launcher.process.Polling;
import dev.fencecache.postgres.jdbc.Sql;
import dev.fencecache.postgres.local.LocalServer;
import dev.fencecache.transport.PortReservation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The commands that write to PostgreSQL themselves acknowledge only what an origin would. */
class CommandDurabilityIT extends DatabaseFixture {
  private static final String WAITER_QUERY =
      "SELECT count(*) FROM pg_stat_activity WHERE wait_event = 'SyncRep'";

  @AutoClose private PortReservation standbyPort;
  @AutoClose private LocalServer standby;

  @BeforeEach
  void startStandby() throws IOException {
    server.runSql("CREATE TABLE product (id bigint PRIMARY KEY, title text)");
    runInstall("--table=product", "--failover=fenced").assertSuccess();
    standbyPort = PortReservation.reserve(1);
    standby = server.createStandby(standbyPort.getPorts().getFirst());
    standby.start();
    waitForCount("SELECT count(*) FROM pg_stat_replication WHERE replay_lsn IS NOT NULL", 1);
  }

  @Test
  void importsBesideAsynchronousStandbyOnlyWithConsent() throws IOException {
    runImport(createConfig(listStandby())).assertError(1, "synchronous_standby_names is empty");
    runImport(createConfig()).assertError(1, "an unlisted standby");
    assertThat(queryCount("SELECT count(*) FROM product")).isZero();

    runImport(createConfig(listStandby(), "--asynchronous-standbys=accept_loss")).assertSuccess();
    runImport(createConfig("--unpromotable-replica-url=" + standby.getUrl())).assertSuccess();
  }

  @Test
  void importsNothingWhileTwoServersAcceptWrites() throws IOException {
    Path config = createConfig(listStandby(), "--asynchronous-standbys=accept_loss");
    standby.runSql("SELECT pg_promote()");

    runImport(config).assertError(1, "two PostgreSQL servers accept writes");
    CommandResult.runCommand("member", "remove", "replica-1", "--config", config)
        .assertError(1, "while it is stopped");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void acknowledgesNoWriteWhoseWaitEndsWithoutConfirmation(boolean isImport) throws Exception {
    Path config = createConfig(listStandby());
    server.runSql(
        """
        CREATE FUNCTION await_lock() RETURNS trigger LANGUAGE plpgsql SET lock_timeout = 0
        AS 'BEGIN PERFORM pg_advisory_xact_lock(1); RETURN NEW; END';
        CREATE TRIGGER await_lock BEFORE INSERT ON product FOR EACH ROW EXECUTE FUNCTION await_lock()
        """);
    makeStandbySynchronous();
    String migration = createMigration();
    CompletableFuture<CommandResult> result;
    try (Connection blocker = server.openConnection()) {
      Sql.runStatements(blocker, "SELECT pg_advisory_lock(1)");
      result =
          CompletableFuture.supplyAsync(
              () -> isImport ? runImport(config) : runInstall(migration, listStandby()));
      waitForCount("SELECT count(*) FROM pg_locks WHERE NOT granted", 1);
      standby.stop();
    }
    waitForCount(WAITER_QUERY, 1);

    server.changeSetting("synchronous_standby_names", "");

    result.join().assertError(1, "a failover can lose it");
  }

  @Test
  void acknowledgesWritesThatSynchronousStandbyHas() throws IOException {
    makeStandbySynchronous();

    runInstall(createMigration()).assertSuccess();
    runImport(createConfig(listStandby())).assertSuccess();
    CommandResult.runCommand("postgres", "uninstall", "--url", server.getUrl(), "--table=product")
        .assertSuccess();
  }

  @Test
  void needsConsentForMigrationButNotForInstallation() throws IOException {
    runInstall().assertSuccess();
    runInstall(createMigration()).assertError(1, "synchronous_standby_names is empty");
    assertThat(queryCount("SELECT count(*) FROM product")).isZero();

    runInstall(createMigration(), "--asynchronous-standbys=never_promoted").assertSuccess();
  }

  @Test
  void refusesMigrationBeforeItRunsIfRoleCannotSeeStandbys() throws IOException {
    server.runSql("CREATE ROLE shop LOGIN PASSWORD 'secret'", "CREATE DATABASE shop OWNER shop");
    String url = server.getUrl().replaceAll("postgres[?]user=.*", "shop?user=shop&password=secret");
    makeStandbySynchronous();
    Path migration =
        Files.writeString(
            directory.resolve("migration.sql"), "CREATE TABLE product (id int PRIMARY KEY)");

    CommandResult.runCommand(
            "postgres", "install", "--url", url, "--table=product", "--migration=" + migration)
        .assertError(1, "pg_read_all_stats");

    assertThat(queryCount(url, "SELECT count(*) FROM pg_tables WHERE tablename = 'product'"))
        .isZero();
  }

  @Test
  void runsMigrationOfFirstInstallationBesideUnpromotableStandby() throws IOException {
    CommandResult.runCommand("postgres", "uninstall", "--url", server.getUrl(), "--table=product")
        .assertSuccess();

    runInstall(
            "--table=product",
            "--failover=fenced",
            createMigration(),
            "--unpromotable-replica-url=" + standby.getUrl())
        .assertSuccess();

    assertThat(queryCount("SELECT count(*) FROM product")).isOne();
  }

  @Test
  void storesFailoverModeBeforeItWaitsForStandby() throws IOException {
    makeStandbySynchronous();
    standby.stop();

    var result = CompletableFuture.supplyAsync(() -> runInstall("--failover=manual"));
    waitForCount(WAITER_QUERY, 1);

    server.runSql(
        "BEGIN; SET LOCAL lock_timeout = '1s'; SELECT fencecache.confirm_primary(); COMMIT");
    assertThat(queryCount("SELECT count(*) FROM fencecache.history WHERE failover_mode = 'manual'"))
        .isOne();
    long canceledId = queryCount("SELECT pg_current_xact_id()::text::bigint AS count");
    server.runSql(
        "SELECT pg_cancel_backend(pid) FROM pg_stat_activity WHERE wait_event = 'SyncRep'");
    waitForCount(WAITER_QUERY + " AND backend_xid::text::bigint > " + canceledId, 1);
    standby.start();
    result.join().assertSuccess();
  }

  private void makeStandbySynchronous() {
    server.changeSetting("synchronous_standby_names", "*");
    waitForCount("SELECT count(*) FROM pg_stat_replication WHERE sync_state = 'sync'", 1);
  }

  private String listStandby() {
    return "--postgres-replica-url=" + standby.getUrl();
  }

  private String createMigration() throws IOException {
    return "--migration="
        + Files.writeString(directory.resolve("migration.sql"), "INSERT INTO product VALUES (1)");
  }

  private Path createConfig(String... options) throws IOException {
    Files.writeString(directory.resolve("rows.csv"), "id,title\n1,Lamp\n");
    Path output = Files.createTempDirectory(directory, "cluster");
    runCommand(
            Stream.of("init", "--output=" + output, "--postgres-url=" + server.getUrl()), options)
        .assertSuccess();
    return output.resolve("fencecache.json");
  }

  private CommandResult runImport(Path config) {
    return CommandResult.runCommand(
        "import", directory.resolve("rows.csv"), "--key-prefix=product:", "--config", config);
  }

  private CommandResult runInstall(String... options) {
    return runCommand(Stream.of("postgres", "install", "--url", server.getUrl()), options);
  }

  private static CommandResult runCommand(Stream<String> arguments, String... options) {
    return CommandResult.runCommand(Stream.concat(arguments, Stream.of(options)).toArray());
  }

  private void waitForCount(String query, long expectedCount) {
    assertThat(Polling.waitUntil(Duration.ofMinutes(1), () -> queryCount(query) == expectedCount))
        .as(query)
        .isTrue();
  }

  private long queryCount(String query) {
    return queryCount(server.getUrl(), query);
  }

  private static long queryCount(String url, String query) {
    try (Connection connection = DriverManager.getConnection(url)) {
      return Sql.queryRow(connection, query).getLong("count");
    } catch (SQLException e) {
      throw new IllegalStateException(e);
    }
  }
}
