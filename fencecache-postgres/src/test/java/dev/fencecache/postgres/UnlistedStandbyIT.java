package dev.fencecache.postgres;

import static dev.fencecache.postgres.TestOrigin.createWrite;
import static dev.fencecache.postgres.TestOrigin.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import dev.fencecache.core.database.DatabaseState.Mode;
import dev.fencecache.postgres.failover.FailoverCandidates;
import dev.fencecache.postgres.failover.Instance;
import dev.fencecache.postgres.jdbc.JdbcUrl;
import dev.fencecache.postgres.local.LocalServer;
import dev.fencecache.postgres.schema.Installer;
import dev.fencecache.postgres.schema.TableOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A standby that is in no configuration is a failover candidate once the primary has seen it. */
class UnlistedStandbyIT extends PostgresFixture {
  @BeforeEach
  void installAsOrdinaryRole() throws SQLException {
    runSql(
        """
        GRANT CREATE ON DATABASE postgres TO PUBLIC; GRANT USAGE ON SCHEMA public TO PUBLIC;
        DROP ROLE IF EXISTS shop; CREATE ROLE shop LOGIN PASSWORD 'secret' IN ROLE pg_read_all_stats;
        ALTER TABLE product OWNER TO shop
        """);
    JdbcUrl url = createShopInstance(PRIMARY_ID, server).url();
    new Installer(registerResource(url.openConnection(Duration.ZERO)))
        .installTables(TableOptions.of("product"));
  }

  @ParameterizedTest
  @CsvSource({"true, false", "false, true"})
  void servesUntilStandbyIsPromoted(boolean readsStatistics, boolean hasSlot) throws Exception {
    TestOrigin origin = startShopOrigin(readsStatistics);
    LocalServer standby = hasSlot ? startStandby() : startStandbyWithoutSlot(server);
    String name = waitForCandidate(origin);
    origin.probe();
    origin.commit(createWrite("product:1", null));

    standby.runSql("SELECT pg_promote()", CONFIRM_SQL, "UPDATE product SET price = 12");

    assertThat(origin.canProbe()).as("probe after an unlisted promotion").isFalse();
    assertThatThrownBy(() -> origin.commit(createWrite("product:2", null)))
        .hasMessageContainingAll("UNAVAILABLE", "postgres exclude " + name);
    closeResource(origin);
    assertThat(startShopOrigin(readsStatistics).canProbe()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void refusesProbesWhileConnectedStandbyIsSilent(boolean readsStatistics) throws Exception {
    TestOrigin origin = startShopOrigin(readsStatistics);
    LocalServer standby = readsStatistics ? startStandbyWithoutSlot(server) : startStandby();
    waitForCandidate(origin);
    origin.probe();
    long receiverPid =
        queryLong(
            registerResource(standby.openConnection()), "SELECT pid FROM pg_stat_wal_receiver");

    runShell("kill -STOP " + receiverPid);
    try {
      assertThatThrownBy(origin::probe).hasMessageContaining("acknowledges no WAL");
    } finally {
      runShell("kill -CONT " + receiverPid);
    }

    assertThat(origin.canProbe()).isTrue();
  }

  @Test
  void refusesProbesUntilRoleMayReadAcknowledgements() throws Exception {
    TestOrigin origin = startShopOrigin(false);
    assertThat(
            DeploymentCheck.checkDeployment(
                    createShopInstance(PRIMARY_ID, server).url(), List.of(), List.of())
                .toString())
        .contains("GRANT pg_read_all_stats TO shop");
    startStandbyWithoutSlot(server);
    waitForCandidate(origin);
    assertThatThrownBy(origin::probe).hasMessageContaining("GRANT pg_read_all_stats");

    runSql("GRANT pg_read_all_stats TO shop");

    assertThat(origin.canProbe()).isTrue();
  }

  @Test
  void resumesOnlyOnceEndedConnectionIsExcluded() throws Exception {
    TestOrigin origin = startShopOrigin(true);
    LocalServer standby = startStandbyWithoutSlot(server);
    String name = waitForCandidate(origin);
    assertThat(name).isEqualTo("walreceiver@127.0.0.1");

    standby.stop();
    standby.start();
    waitUntil(() -> origin.listUnlistedStandbys().size() == 2);
    assertThatThrownBy(origin::probe).hasMessageContaining("postgres exclude " + name + '"');
    excludeStandby(name);
    waitUntil(origin::canProbe);

    standby.stop();
    assertThat(origin.canProbe()).isFalse();
    excludeStandby(name + "/2");
    waitUntil(origin::canProbe);
    assertThat(origin.listUnlistedStandbys()).isEmpty();

    standby.start();
    assertThat(waitForCandidate(origin)).isEqualTo(name);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void distinguishesStandbyFromListedOneWithSameName(boolean isCascaded) throws Exception {
    LocalServer listed = startStandbyWithoutSlot(server);
    TestOrigin origin = startOriginWithListedStandby(listed);
    LocalServer unlisted = startStandbyWithoutSlot(isCascaded ? listed : server);
    waitForCandidate(origin);
    origin.probe();

    unlisted.runSql("SELECT pg_promote()");
    listed.stop();
    listed.start();

    waitUntil(() -> countRecords("sender_ids = '{}'") == 1);
    assertThatThrownBy(origin::probe).hasMessageContaining("unlisted");
    assertThat(countRecords("true")).isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void servesThroughRestartsAfterPermanentExclusion(boolean hasSlot) throws Exception {
    TestOrigin origin = startShopOrigin(!hasSlot);
    LocalServer standby = hasSlot ? startStandby() : startStandbyWithoutSlot(server);
    String name = waitForCandidate(origin);
    loadCandidates().excludePermanently(name);
    waitUntil(() -> origin.listUnlistedStandbys().isEmpty());

    standby.stop();
    waitUntil(() -> countRecords("true") == 0);
    assertThat(origin.canProbe()).isTrue();
    server.stop();
    server.start();
    connection = openSession();
    standby.start();
    waitUntil(() -> countRecords("true") == 1);
    waitUntil(origin::canProbe);
    assertThat(origin.listUnlistedStandbys()).isEmpty();

    loadCandidates().includeInstance(name);
    assertThat(waitForCandidate(origin)).isEqualTo(name);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void doesNotTakeOlderBackupForPromotedStandbyWithSameName(boolean hasSlot) throws Exception {
    LocalServer copy = registerResource(server.createStandby(findFreePort()));
    LocalServer promoted = registerResource(server.createStandby(findFreePort()));
    if (hasSlot) {
      runSql("SELECT pg_create_physical_replication_slot('shared', true)");
    }
    setSlotName(promoted, hasSlot ? "shared" : "");
    TestOrigin origin = startShopOrigin(true);
    promoted.start();
    String name = waitForCandidate(origin);
    promoted.runSql("SELECT pg_promote()");
    waitUntil(() -> countRecords("sender_ids = '{}'") == 1);

    setSlotName(copy, hasSlot ? "shared" : "");
    copy.start();

    waitUntil(() -> countRecords("sender_ids <> '{}'") == 1);
    assertThat(origin.canProbe()).as("probe after a copy has attached").isFalse();
    assertThatThrownBy(origin::probe).hasMessageContaining("standby=" + name + " may");
    assertThatThrownBy(() -> origin.commit(createWrite("product:2", null)))
        .hasMessageContainingAll("UNAVAILABLE", "postgres exclude " + name);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void recordsStandbyThatUsedSlotBetweenTwoPolls(boolean readsStatistics) throws Exception {
    int port = findFreePort();
    LocalServer standby = registerResource(server.createStandby(port));
    TestOrigin origin = startShopOrigin(readsStatistics);
    origin.commit(createWrite("product:1", null));
    origin.probe();
    String slotQuery =
        "SELECT restart_lsn - '0/0' FROM pg_replication_slots WHERE slot_name = 'standby_%d'"
            .formatted(port);
    long initialLsn = queryLong(connection, slotQuery);

    origin.runWhilePaused(
        () ->
            assertDoesNotThrow(
                () -> {
                  standby.start();
                  waitUntil(() -> queryLong(connection, slotQuery) != initialLsn);
                  standby.runSql("SELECT pg_promote()");
                }));

    assertThat(waitForCandidate(origin)).isEqualTo("standby_" + port);
    assertThatThrownBy(origin::probe).hasMessageContaining("postgres exclude standby_" + port);
    excludeStandby("standby_" + port);
    waitUntil(() -> countRecords("true") == 0);
    assertThat(origin.canProbe()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void refusesRequestsUntilGuardedStandbyReconnects(boolean hasSlot) throws Exception {
    guardAllChanges();
    TestOrigin origin = startShopOrigin(true);
    LocalServer standby = hasSlot ? startStandby() : startStandbyWithoutSlot(server);
    waitForGuardedStandbys(1);

    standby.stop();

    waitUntil(() -> countRecords("sender_ids = '{}'") > 0);
    assertThat(origin.canProbe()).isFalse();
    assertThat(canCommit(origin)).isFalse();
    standby.start();
    waitUntil(origin::canProbe);
    waitUntil(() -> canCommit(origin));
    waitForGuardedStandbys(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void keepsRecordOfStandbyThatMayLackTrigger(boolean installsTable) throws Exception {
    guardAllChanges();
    runSql("CREATE TABLE coupon (id bigint PRIMARY KEY)");
    TestOrigin origin = startShopOrigin(true);
    LocalServer standby = startStandby();
    waitForGuardedStandbys(1);
    standby.stop();

    if (installsTable) {
      installTable("coupon");
    } else {
      runSql("ALTER EVENT TRIGGER fencecache_check_ddl DISABLE");
    }

    waitUntil(() -> countRecords("is_guarded") == 0);
    runSql("ALTER EVENT TRIGGER fencecache_check_ddl ENABLE ALWAYS");
    standby.start();
    waitUntil(() -> countRecords("is_guarded") == 1);
    assertThat(countRecords("sender_ids = '{}' AND NOT is_excluded")).isPositive();
    assertThat(origin.canProbe()).isFalse();
  }

  @Test
  void replacesOnlySilentRecordOfGuardedStandbyWithSameName() throws Exception {
    guardAllChanges();
    TestOrigin origin = startShopOrigin(true);
    LocalServer standby = startStandbyWithoutSlot(server);
    waitForGuardedStandbys(1);
    long senderPid = queryLong(connection, "SELECT pid FROM pg_stat_replication");
    LocalServer other = startStandbyWithoutSlot(server);
    waitForGuardedStandbys(2);

    runShell("kill -STOP " + senderPid);
    try {
      standby.crash();
      standby.start();
      waitUntil(() -> canCommit(origin));
    } finally {
      runShell("kill -CONT " + senderPid);
    }

    other.stop();
    assertThat(canCommit(origin)).isFalse();
  }

  @Test
  void recordsStandbyFromWhichListedOneStreams() throws Exception {
    LocalServer unlisted = startStandbyWithoutSlot(server);
    LocalServer listed = startStandbyWithoutSlot(unlisted);
    TestOrigin origin = startOriginWithListedStandby(listed);
    waitForCandidate(origin);

    listed.stop();
    unlisted.runSql("SELECT pg_promote()");

    assertThatThrownBy(origin::probe).hasMessageContaining("unlisted");
  }

  @Test
  void recordsStandbyAgainAfterReinstallation() throws Exception {
    TestOrigin origin = startPrimaryOrigin();
    startStandby();
    waitForCandidate(origin);
    var installer = new Installer(connection);

    installer.runScript(installer.planUninstall(List.of("product")));
    installTable("product");

    waitUntil(() -> countRecords("true") == 1);
  }

  @Test
  void deletesRecordOnceStandbyIsListed() throws Exception {
    TestOrigin origin = startShopOrigin(true);
    LocalServer standby = startStandbyWithoutSlot(server);
    waitForCandidate(origin);
    closeResource(origin);

    TestOrigin restarted = startOriginWithListedStandby(standby);

    waitUntil(() -> countRecords("true") == 0);
    assertThat(restarted.canProbe()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void ignoresBaseBackupAndWalArchiver(boolean readsStatistics) throws Exception {
    TestOrigin origin = startShopOrigin(readsStatistics);
    runShell("rm -rf backup archive && mkdir -m 777 archive");
    String slotName = "archive_" + readsStatistics;
    runSql("SELECT pg_create_physical_replication_slot('" + slotName + "')");
    var clients =
        CompletableFuture.allOf(
            startProgram("pg_receivewal", "--directory=archive", "--slot=" + slotName, "--no-loop"),
            startProgram(
                "pg_basebackup",
                "--pgdata=backup",
                "--dbname=application_name=nightly",
                "--checkpoint=fast",
                "--max-rate=32k"));
    waitUntil(() -> queryLong(connection, "SELECT count(*) FROM pg_stat_replication") == 3);
    // The scan that finds this standby has also seen the three other senders.
    startStandby();
    waitUntil(() -> countRecords("starts_with(id, 'standby_')") == 1);

    runSql(
        "SELECT pg_terminate_backend(pid) FROM pg_stat_replication WHERE application_name <> 'walreceiver'");
    waitUntil(clients::isDone);

    assertThat(origin.canProbe()).isTrue();
    assertThat(countRecords("true")).isOne();
  }

  @Test
  void doesNotTakeOneReconnectionForTwoStandbysWithSameName() throws Exception {
    guardAllChanges();
    TestOrigin origin = startShopOrigin(true);
    LocalServer first = startStandbyWithoutSlot(server);
    waitForGuardedStandbys(1);
    LocalServer second = startStandbyWithoutSlot(server);
    waitForGuardedStandbys(2);
    first.stop();
    second.stop();
    waitUntil(() -> countRecords("sender_ids <> '{}'") == 0);

    second.start();

    waitUntil(() -> countRecords("is_guarded AND sender_ids <> '{}'") == 1);
    assertThat(countRecords("sender_ids = '{}' AND NOT is_excluded")).isOne();
    assertThat(origin.canProbe()).isFalse();
    first.start();
    waitUntil(origin::canProbe);
  }

  /** Creates the event trigger as an administrator, and disables prepared transactions. */
  private void guardAllChanges() throws IOException, SQLException {
    runSql(
        """
        CREATE EVENT TRIGGER fencecache_check_ddl ON ddl_command_end EXECUTE FUNCTION fencecache.check_ddl();
        CREATE EVENT TRIGGER fencecache_check_detach ON ddl_command_start WHEN TAG IN ('ALTER TABLE')
          EXECUTE FUNCTION fencecache.check_ddl();
        ALTER EVENT TRIGGER fencecache_check_detach ENABLE ALWAYS;
        ALTER EVENT TRIGGER fencecache_check_ddl ENABLE ALWAYS
        """);
    server.runSql("ALTER SYSTEM SET max_prepared_transactions = 0");
    registerResource(
        () -> {
          server.runSql("ALTER SYSTEM RESET max_prepared_transactions");
          server.stop();
        });
    server.stop();
    server.start();
    connection = openSession();
  }

  private static CompletableFuture<String> startProgram(String name, String... arguments) {
    return CompletableFuture.supplyAsync(
        () -> server.runProgram(name, arguments), Thread.ofPlatform()::start);
  }

  private static Instance createShopInstance(String nodeId, LocalServer target) {
    return new Instance(
        nodeId,
        new JdbcUrl(target.getUrl().replaceAll("user=.*", "user=shop&password=secret")),
        true);
  }

  private TestOrigin startShopOrigin(boolean readsStatistics) throws SQLException {
    if (!readsStatistics) {
      runSql("REVOKE pg_read_all_stats FROM shop");
    }
    return startOrigin(PRIMARY_ID, Mode.PRIMARY, List.of(createShopInstance(PRIMARY_ID, server)));
  }

  private TestOrigin startOriginWithListedStandby(LocalServer listed) {
    return startOrigin(
        PRIMARY_ID,
        Mode.PRIMARY,
        List.of(createShopInstance(PRIMARY_ID, server), createShopInstance("replica-1", listed)));
  }

  private LocalServer startStandbyWithoutSlot(LocalServer upstream) throws IOException {
    LocalServer standby = registerResource(upstream.createStandby(findFreePort()));
    setSlotName(standby, "");
    standby.start();
    return standby;
  }

  private static void setSlotName(LocalServer standby, String slotName) throws IOException {
    Files.writeString(
        standby.getDirectory().resolve("data/postgresql.auto.conf"),
        "primary_slot_name = '" + slotName + "'\n",
        StandardOpenOption.APPEND);
  }

  private static void excludeStandby(String id) {
    loadCandidates().excludeInstance(id);
  }

  private static FailoverCandidates loadCandidates() {
    return new FailoverCandidates(List.of(createShopInstance(PRIMARY_ID, server)));
  }

  private static String waitForCandidate(TestOrigin origin) {
    waitUntil(() -> origin.listUnlistedStandbys().size() == 1);
    return origin.listUnlistedStandbys().getFirst();
  }

  private long countRecords(String condition) {
    return queryLong(
        connection, "SELECT count(*) FROM fencecache.unlisted_standby WHERE " + condition);
  }
}
