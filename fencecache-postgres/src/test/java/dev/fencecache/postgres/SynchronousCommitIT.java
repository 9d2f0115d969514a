package dev.fencecache.postgres;

import static dev.fencecache.postgres.TestOrigin.createTransaction;
import static dev.fencecache.postgres.TestOrigin.createWrite;
import static dev.fencecache.postgres.TestOrigin.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.Lineage;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.data.Receipt;
import dev.fencecache.core.data.TransactionRequest;
import dev.fencecache.core.database.DatabaseState.Mode;
import dev.fencecache.postgres.failover.FailoverMode;
import dev.fencecache.postgres.failover.Instance;
import dev.fencecache.postgres.failover.Problem;
import dev.fencecache.postgres.jdbc.Sql;
import dev.fencecache.postgres.local.LocalServer;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future.State;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No commit is acknowledged before the synchronous standby has it. */
class SynchronousCommitIT extends PostgresFixture {
  private static final String WAITING_BACKENDS =
      """
       FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND application_name = 'fencecache-origin'
        AND pid NOT IN (SELECT pid FROM pg_locks WHERE relation = 'fencecache.replication_barrier'::regclass)
      """;
  private static final String WAITING_BARRIERS = WAITING_BACKENDS.replace("NOT IN", "IN");

  private final TransactionRequest transaction =
      createTransaction(createWrite("product:1", "{\"price\": 11}"));
  private LocalServer standby;
  private List<Instance> instances;
  private TestOrigin origin;
  private String primaryConninfo;

  @BeforeEach
  void startSynchronousStandby() throws SQLException, IOException {
    installTable("product");
    FailoverMode.MANUAL.store(connection);
    standby = startStandby();
    instances = List.of(createInstance(PRIMARY_ID, server), createInstance("replica-1", standby));
    origin = startDefaultOrigin(instances);
    primaryConninfo =
        Sql.queryRow(registerResource(standby.openConnection()), "SHOW primary_conninfo")
            .getString("primary_conninfo");
    server.changeSetting("synchronous_standby_names", "*");
    waitForSenders("sync_state = 'sync'", 1);
    waitUntil(() -> canCommit(origin));
  }

  @AfterEach
  void resetSettings() throws IOException {
    server.start();
    server.runSql("ALTER SYSTEM RESET ALL", "SELECT pg_reload_conf()");
  }

  @ParameterizedTest
  @ValueSource(strings = {"pg_cancel_backend", "pg_terminate_backend", "restart"})
  void waitsForStandbyAgainAfterWaitIsInterrupted(String interruption) throws Exception {
    CompletableFuture<Receipt> commit = startCommitWithoutStandby();
    long firstId = waitForNewWaiter(commit, 0);

    if (interruption.equals("restart")) {
      server.stop();
      server.start();
      connection = openSession();
    } else {
      runSql("SELECT " + interruption + "(pid)" + WAITING_BACKENDS);
    }
    waitForNewWaiter(commit, firstId);
    waitUntil(() -> origin.hasProblem(Problem.REPLICATION_STALLED));

    assertThat(commit.state()).as("commit that the standby lacks").isNotEqualTo(State.SUCCESS);
    assertThat(TestOrigin.getOutcome(origin.startCommit(transaction))).isEqualTo("UNAVAILABLE");
    standby.changeSetting("primary_conninfo", primaryConninfo);
    waitUntil(() -> TestOrigin.getOutcome(origin.startCommit(transaction)).equals("OK"));
    standby.runSql("SELECT pg_promote()");
    assertThat(
            queryLong(
                registerResource(standby.openConnection()),
                "SELECT price FROM product WHERE id = 1"))
        .isEqualTo(11);
  }

  @Test
  void waitsForStandbyAlthoughServerDefaultIsAsynchronous() throws SQLException {
    server.changeSetting("synchronous_commit", "off");

    CompletableFuture<Receipt> commit = startCommitWithoutStandby();
    waitForNewWaiter(commit, 0);

    assertThat(commit).isNotDone();
    assertThat(describeDeployment()).contains("synchronous_commit=off");
  }

  @Test
  void waitsForStandbyAlthoughTriggerDisablesSynchronousCommit() throws SQLException {
    runSql(
        """
        CREATE FUNCTION disable_wait() RETURNS trigger LANGUAGE plpgsql
        AS 'BEGIN SET LOCAL synchronous_commit = off; RETURN NULL; END';
        CREATE TRIGGER disable_wait AFTER UPDATE ON product EXECUTE FUNCTION disable_wait()
        """);

    CompletableFuture<Receipt> commit = startCommitWithoutStandby();
    waitForNewWaiter(commit, 0);

    assertThat(commit).isNotDone();
  }

  @Test
  void acknowledgesNoCommitWhoseWaitEndsBecauseSettingIsEmptied() throws SQLException {
    CompletableFuture<Receipt> commit = startCommitWithoutStandby();
    waitForNewWaiter(commit, 0);

    server.changeSetting("synchronous_standby_names", "");

    assertThat(TestOrigin.getOutcome(commit))
        .as("commit that the standby lacks")
        .isEqualTo("INDETERMINATE");
    waitUntil(() -> origin.listProblems().equals(List.of(Problem.ASYNCHRONOUS_STANDBY)));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void acknowledgesNoCommitWhoseRoundIsNotReplicated(boolean emptiesSetting) throws SQLException {
    Connection roundBlocker = beginTransaction("SELECT fencecache.lock_log()");
    CompletableFuture<Receipt> commit = origin.startCommit(transaction);
    waitUntil(() -> queryLong(connection, "SELECT price FROM product WHERE id = 1") == 11);
    disconnectStandby();
    roundBlocker.rollback();

    waitUntil(
        () -> commit.isDone() || queryLong(connection, "SELECT count(*)" + WAITING_BARRIERS) > 0);
    if (emptiesSetting) {
      server.changeSetting("synchronous_standby_names", "");
    }
    waitUntil(
        () -> {
          queryLong(
              connection,
              "SELECT count(pg_cancel_backend(pid))"
                  + WAITING_BARRIERS
                  + " AND NOT "
                  + emptiesSetting);
          return commit.isDone();
        });

    assertThat(TestOrigin.getOutcome(commit))
        .as("commit whose round the standby lacks")
        .isEqualTo("INDETERMINATE");
  }

  @Test
  void servesReadsAndReservedRowsWhileCommitsWaitForStandby() throws SQLException {
    CompletableFuture<Receipt> commit = startCommitWithoutStandby();
    waitForNewWaiter(commit, 0);

    runSql("SET synchronous_commit = local; DELETE FROM product WHERE id = 2");

    assertThat(origin.canProbe()).isTrue();
    assertThat(origin.readText("product:2")).isNull();
    assertThat(origin.commit(createWrite("__fencecache:gateways", "roster"))).isNotNull();
    assertThat(origin.readText("product:1")).contains("10");
    assertThat(commit).isNotDone();
  }

  @Test
  void invalidatesChangedTableAtOnceAndRaisesItsVersionsAfterWaitingCommit() throws SQLException {
    CompletableFuture<Receipt> commit = startCommitWithoutStandby();
    waitForNewWaiter(commit, 0);
    LogPosition start = origin.probe();

    runSql("SET synchronous_commit = local; SELECT fencecache.record_bulk_write('{product:}')");

    assertThat(origin.listInvalidations(start)).contains("product:*");
    LogPosition deferred = origin.probe();
    assertThatThrownBy(() -> origin.read("product:2")).hasMessageContaining("UNAVAILABLE");
    standby.changeSetting("primary_conninfo", primaryConninfo);
    long committedVersion = commit.join().versions()[0];
    assertThat(origin.listInvalidations(deferred)).contains("product:*");
    assertThat(origin.read("product:1").version()).isGreaterThan(committedVersion);
  }

  @Test
  void keepsReceiptsAndAnswersOfOtherKeysValidAcrossLossOfRounds() throws SQLException {
    Receipt receipt = origin.startCommit(transaction).join();
    disconnectStandby();
    runSql("SET synchronous_commit = local; UPDATE product SET price = 21 WHERE id = 2");
    Answer lost = origin.read("product:2");
    Answer kept = origin.read("product:1");
    server.crash();

    standby.changeSetting("synchronous_standby_names", "");
    standby.runSql("SELECT pg_promote()", CONFIRM_SQL);

    Lineage lineage = startOrigin("replica-1", Mode.PRIMARY, instances).getLineage();
    assertThat(lineage.findFork(receipt.historyId()))
        .isGreaterThanOrEqualTo(receipt.position())
        .isGreaterThanOrEqualTo(kept.validFrom())
        .isLessThan(kept.validThrough())
        .isLessThan(lost.validFrom());
  }

  @Test
  void commitsWhileOneOfTwoQuorumStandbysIsDown() throws IOException {
    startStandby();
    server.changeSetting("synchronous_standby_names", "ANY 1 (*)");
    waitForSenders("sync_state = 'quorum' AND state = 'streaming'", 2);

    runWhilePaused(standby, () -> assertThat(canCommit(origin)).isTrue());
    standby.crash();

    assertThat(canCommit(origin)).isTrue();
    assertThat(origin.listProblems()).isEmpty();
  }

  @Test
  void refusesCommitsUntilRoleSeesConfirmations() throws Exception {
    closeResource(origin);
    origin = startDefaultOrigin(List.of(createUnprivilegedInstance(), instances.getLast()));

    waitUntil(() -> origin.listProblems().equals(List.of(Problem.REPLICATION_HIDDEN)));
    assertThat(TestOrigin.getOutcome(origin.startCommit(transaction))).isEqualTo("UNAVAILABLE");
    assertThat(origin.readText("product:1")).contains("10");
    runSql("GRANT pg_read_all_stats TO clerk");
    waitUntil(() -> canCommit(origin));
  }

  @ParameterizedTest
  @ValueSource(strings = {"*", "ANY 2 (*)"})
  void countsBackupToolOnlyIfSettingNamesIt(String setting) throws Exception {
    Path directory = server.getDirectory().resolve("wal-" + System.nanoTime());
    runShell("mkdir -m 700 %1$s && chown --reference=data %1$s".formatted(directory));
    var tool =
        CompletableFuture.runAsync(
            () ->
                server.runProgram(
                    "pg_receivewal", "-D", directory.toString(), "--no-loop", "--synchronous"));
    try {
      waitForSenders("state = 'streaming' AND flush_lsn IS NOT NULL", 2);
      if (setting.equals("*")) {
        waitUntil(() -> canCommit(origin));
        standby.crash();
        waitForSenders("true", 1);
      } else {
        server.changeSetting("synchronous_standby_names", setting);
        waitForSenders("sync_state = 'quorum'", 2);
      }

      CompletableFuture<Receipt> commit = origin.startCommit(transaction);
      waitUntil(
          () -> commit.state() == State.SUCCESS || origin.hasProblem(Problem.REPLICATION_STALLED));

      assertThat(commit.state())
          .as("commit that too few standbys have")
          .isNotEqualTo(State.SUCCESS);
      server.changeSetting("synchronous_standby_names", setting.replace("*", "*, PG_RECEIVEWAL"));
      waitUntil(() -> canCommit(origin));
    } finally {
      runSql("SELECT pg_terminate_backend(pid) FROM pg_stat_replication");
      tool.exceptionally(_ -> null).join();
    }
  }

  @Test
  void acknowledgesCommitThatStandbyHasNotReplayed() {
    standby.runSql("SELECT pg_wal_replay_pause()");

    assertThat(TestOrigin.getOutcome(origin.startCommit(transaction))).isEqualTo("OK");
  }

  @Test
  void reportsWhetherFailoverCanLoseCommits() throws IOException {
    assertThat(describeDeployment()).contains("a failover loses no acknowledged commit");

    startStandby();
    waitForSenders("replay_lsn IS NOT NULL", 2);
    assertThat(describeDeployment()).contains("can lose acknowledged commits unless");

    server.changeSetting("synchronous_standby_names", "");
    waitUntil(() -> countSenders("sync_state = 'async'") == 2);
    assertThat(describeDeployment()).contains("commits are refused");
  }

  private String describeDeployment() {
    return DeploymentCheck.checkDeployment(
            instances.getFirst().url(), List.of(instances.getLast()), List.of())
        .toString();
  }

  /** The origin accepts the commit first, because it refuses new ones once replication stalls. */
  private CompletableFuture<Receipt> startCommitWithoutStandby() throws SQLException {
    Connection blocker = blockWrites("product");
    CompletableFuture<Receipt> commit = origin.startCommit(transaction);
    waitForBlockedSession();
    disconnectStandby();
    blocker.commit();
    return commit;
  }

  private void disconnectStandby() {
    standby.changeSetting("primary_conninfo", "");
    waitUntil(() -> countSenders("true") == 0);
  }

  private long countSenders(String condition) {
    return queryLong(connection, "SELECT count(*) FROM pg_stat_replication WHERE " + condition);
  }

  /**
   * Waits until {@code commit} has ended or a transaction later than {@code previousId} waits for
   * the standby, and returns that transaction's id.
   */
  private long waitForNewWaiter(CompletableFuture<Receipt> commit, long previousId) {
    String query = "SELECT coalesce(max(backend_xid::text::bigint), 0)" + WAITING_BACKENDS;
    waitUntil(() -> commit.isDone() || queryLong(connection, query) > previousId);
    return queryLong(connection, query);
  }
}
