package dev.fencecache.postgres;

import static dev.fencecache.postgres.TestOrigin.createWrite;
import static dev.fencecache.postgres.TestOrigin.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fencecache.core.database.DatabaseState.Mode;
import dev.fencecache.postgres.failover.FailoverMode;
import dev.fencecache.postgres.failover.Instance;
import dev.fencecache.postgres.failover.Problem;
import dev.fencecache.postgres.jdbc.JdbcUrl;
import dev.fencecache.postgres.local.LocalServer;
import java.nio.file.Path;
import java.sql.Connection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No standby stops reads, and one that may be promoted must be synchronous or declared. */
class StandbyLossIT extends PostgresFixture {
  private static final String STANDBY_ID = "replica-1";
  private static final String STREAMING = "replay_lsn IS NOT NULL";

  private Instance primary;

  @BeforeEach
  void installProduct() throws Exception {
    installTable("product");
    FailoverMode.MANUAL.store(connection);
    primary = createInstance(PRIMARY_ID, server);
    waitForSenders("true", 0);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void servesWhileStandbyIsSilentStoppedAndRebuilt(boolean isListed) throws Exception {
    LocalServer standby = startStandby();
    List<Instance> instances =
        isListed ? List.of(primary, createInstance(STANDBY_ID, standby)) : List.of(primary);
    TestOrigin origin = startOrigin(PRIMARY_ID, Mode.PRIMARY, instances);

    runWhilePaused(
        standby,
        () -> {
          // This origin is serving only after its poll of the standby has timed out.
          assertServes(startOrigin(PRIMARY_ID, Mode.PRIMARY, instances));
          assertServes(origin);
        });
    standby.crash();
    assertServes(origin);
    assertServes(startOrigin(PRIMARY_ID, Mode.PRIMARY, instances));
    standby.start();
    assertServes(origin);
    int port = new JdbcUrl(standby.getUrl()).getPort();
    closeResource(standby);
    waitForSenders("true", 0);
    LocalServer rebuilt = registerResource(server.createStandby(port));
    assertServes(origin);
    rebuilt.start();
    waitForSenders(STREAMING, 1);
    assertServes(origin);
  }

  @Test
  void refusesOnlyCommitsWhileListedStandbyIsAsynchronous() throws Exception {
    LocalServer standby = startStandby();
    standby.crash();

    TestOrigin origin = startDefaultOrigin(List.of(primary, createInstance(STANDBY_ID, standby)));

    assertRefusesOnlyCommits(origin, "node_id=" + STANDBY_ID);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void refusesOnlyCommitsWhileUnlistedStandbyStreams(boolean isInCascade) throws Exception {
    LocalServer reader = startStandby();
    waitForSenders(STREAMING, 1);
    TestOrigin origin =
        startDefaultOrigin(
            List.of(primary, new Instance(STANDBY_ID, new JdbcUrl(reader.getUrl()), false)));
    waitUntil(() -> canCommit(origin));
    assertServes(origin);

    LocalServer unlisted =
        registerResource((isInCascade ? reader : server).createStandby(findFreePort()));
    unlisted.start();

    assertRefusesOnlyCommits(origin, "an unlisted standby");
    unlisted.stop();
    waitUntil(() -> origin.listProblems().isEmpty());
    assertServes(origin);
  }

  @Test
  void commitsWhilePollsFailOnlyUntilRoundFindsUnlistedStandby() throws Exception {
    TestOrigin origin = startDefaultOrigin(List.of(primary));
    LocalServer unlisted = registerResource(server.createStandby(findFreePort()));
    assertServes(origin);
    // Polls read this view, and rounds do not.
    Connection locker =
        beginTransaction("ALTER VIEW pg_stat_wal_receiver SET (security_barrier = false)");
    assertServes(origin);

    unlisted.start();
    waitForSenders(STREAMING, 1);

    assertThat(canCommit(origin)).as("commit while polls fail").isFalse();
    assertRefusesOnlyCommits(origin, "whose poll failed");
    unlisted.stop();
    waitUntil(() -> canCommit(origin));
    locker.rollback();
  }

  @Test
  void commitsWhileUnpromotableStandbyIsSilent() throws Exception {
    LocalServer reader = startStandby();
    waitForSenders(STREAMING, 1);
    List<Instance> instances =
        List.of(primary, new Instance(STANDBY_ID, new JdbcUrl(reader.getUrl()), false));
    TestOrigin origin = startDefaultOrigin(instances);
    waitUntil(() -> canCommit(origin));
    assertServes(origin);

    runWhilePaused(
        reader,
        () -> {
          waitForPollTimeouts(instances);
          assertServes(origin);
        });
  }

  @Test
  void keepsRefusingCommitsWhileUpstreamOfUnlistedStandbyIsSilent() throws Exception {
    LocalServer reader = startStandby();
    List<Instance> instances =
        List.of(primary, new Instance(STANDBY_ID, new JdbcUrl(reader.getUrl()), false));
    waitForSenders(STREAMING, 1);
    TestOrigin origin = startDefaultOrigin(instances);
    waitUntil(() -> canCommit(origin));
    registerResource(reader.createStandby(findFreePort())).start();
    assertRefusesOnlyCommits(origin, "an unlisted standby");

    runWhilePaused(
        reader,
        () -> {
          waitForPollTimeouts(instances);
          assertThat(canCommit(origin)).isFalse();
        });
    reader.crash();

    waitUntil(() -> canCommit(origin));
  }

  @Test
  void commitsWithoutStatisticsPrivilegeOnlyWhileNoStandbyStreams() throws Exception {
    TestOrigin origin = startDefaultOrigin(List.of(createUnprivilegedInstance()));
    assertServes(origin);

    startStandby();

    waitUntil(() -> origin.listProblems().equals(List.of(Problem.REPLICATION_HIDDEN)));
    assertThatThrownBy(() -> origin.commit(createWrite("product:2", null)))
        .hasMessageContainingAll("UNAVAILABLE", "pg_read_all_stats");
    assertThat(origin.canProbe()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"pg_basebackup", "pg_receivewal"})
  void takesNoBackupToolForStandby(String program) throws Exception {
    Path directory = server.getDirectory().resolve(program);
    runShell("mkdir -m 700 %1$s && chown --reference=data %1$s".formatted(directory));
    TestOrigin origin = startDefaultOrigin(List.of(primary));
    var tool =
        CompletableFuture.runAsync(
            () ->
                server.runProgram(
                    program,
                    program.equals("pg_basebackup")
                        ? new String[] {"-D", directory.toString(), "-cfast", "--max-rate=32k"}
                        : new String[] {"-D", directory.toString(), "--no-loop", "--synchronous"}));
    try {
      waitForSenders("state = 'streaming'", 1);

      assertServes(startDefaultOrigin(List.of(primary)));
      assertServes(origin);
    } finally {
      runSql("SELECT pg_terminate_backend(pid) FROM pg_stat_replication");
      tool.exceptionally(_ -> null).join();
    }
  }

  @Test
  void reportsStandbyThatAppearsWhileNoFailoverModeIsChosen() throws Exception {
    runSql("SELECT fencecache.set_failover_mode(NULL)");
    runSql("SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots");
    TestOrigin origin = startPrimaryOrigin();
    assertServes(origin);
    FailoverMode.requireChoice(connection);

    startStandby();

    waitUntil(() -> origin.hasProblem(Problem.FAILOVER_MODE_MISSING));
    assertThatThrownBy(() -> FailoverMode.requireChoice(connection))
        .hasMessageContaining("--failover");
    FailoverMode.FENCED.store(connection);
    waitUntil(() -> origin.listProblems().isEmpty());
  }

  /** Lasts for two timeouts, so that the poll of every other origin has timed out too. */
  private void waitForPollTimeouts(List<Instance> instances) {
    for (int count = 0; count < 2; count++) {
      waitUntil(startOrigin(STANDBY_ID, Mode.UNAVAILABLE, instances)::isOptionalForStartup);
    }
  }

  private void assertRefusesOnlyCommits(TestOrigin origin, String detail) throws Exception {
    waitUntil(() -> origin.hasProblem(Problem.ASYNCHRONOUS_STANDBY));
    assertThatThrownBy(
            () -> origin.commit(createWrite("product:2", null)), "commit that no standby confirms")
        .hasMessageContainingAll("UNAVAILABLE", "postgres.asynchronous_standbys", detail);
    runSql("UPDATE product SET price = 77");
    assertThat(origin.readText("product:2")).contains("77");
    assertThat(origin.canProbe()).isTrue();
    assertThat(origin.commit(createWrite("__fencecache:gateways", "roster"))).isNotNull();
  }

  private static void assertServes(TestOrigin origin) {
    server.runSql("UPDATE product SET stock = stock + 1");
    long position = origin.probe().position();
    assertThat(origin.commit(createWrite("product:1", "{}")).position()).isGreaterThan(position);
    assertThat(origin.getState().mode()).isEqualTo(Mode.PRIMARY);
  }
}
