package dev.fencecache.postgres;

import static dev.fencecache.postgres.TestOrigin.createTransaction;
import static dev.fencecache.postgres.TestOrigin.createWrite;
import static dev.fencecache.postgres.TestOrigin.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.data.Receipt;
import dev.fencecache.core.data.TransactionRequest;
import dev.fencecache.core.database.DatabaseState.Mode;
import dev.fencecache.postgres.failover.Instance;
import dev.fencecache.postgres.jdbc.Sql;
import dev.fencecache.postgres.local.LocalServer;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No commit is acknowledged before the synchronous standby has it. */
class SynchronousCommitIT extends PostgresFixture {
  private static final String WAITING_BACKENDS =
      " FROM pg_stat_activity WHERE wait_event = 'SyncRep' AND application_name = 'fencecache'";

  private final TransactionRequest transaction =
      createTransaction(createWrite("product:1", "{\"price\": 11}"));
  private LocalServer standby;
  private List<Instance> instances;
  private TestOrigin origin;
  private String primaryConninfo;

  @BeforeEach
  void startSynchronousStandby() throws SQLException, IOException {
    installTable("product");
    standby = startStandby();
    instances = List.of(createInstance(PRIMARY_ID, server), createInstance("replica-1", standby));
    // The origin's own wait for a candidate would hide a missing wait in PostgreSQL.
    var unpromotable = new Instance("replica-1", instances.getLast().url(), false);
    origin = startOrigin(PRIMARY_ID, Mode.PRIMARY, List.of(instances.getFirst(), unpromotable));
    primaryConninfo =
        Sql.queryRow(registerResource(standby.openConnection()), "SHOW primary_conninfo")
            .getString("primary_conninfo");
    server.changeSetting("synchronous_standby_names", "*");
    waitUntil(() -> countSenders("sync_state = 'sync'") == 1);
  }

  @AfterEach
  void resetSettings() {
    server.runSql("ALTER SYSTEM RESET ALL", "SELECT pg_reload_conf()");
  }

  @ParameterizedTest
  @ValueSource(strings = {"pg_cancel_backend", "pg_terminate_backend", "restart"})
  void waitsForStandbyAgainAfterWaitIsInterrupted(String interruption) throws Exception {
    disconnectStandby();
    CompletableFuture<Receipt> commit = origin.startCommit(transaction);
    long firstId = waitForNewWaiter(commit, 0);

    if (interruption.equals("restart")) {
      server.stop();
      server.start();
      connection = openSession();
    } else {
      runSql("SELECT " + interruption + "(pid)" + WAITING_BACKENDS);
    }
    waitForNewWaiter(commit, firstId);
    if (commit.isCompletedExceptionally()) {
      assertThat(commit.exceptionNow()).hasMessageContaining("INDETERMINATE");
      waitUntil(origin::canProbe);
      commit = origin.startCommit(transaction);
      waitForNewWaiter(commit, firstId);
    }

    assertThat(commit).as("commit that the standby lacks").isNotDone();
    standby.changeSetting("primary_conninfo", primaryConninfo);
    commit.join();
    standby.runSql("SELECT pg_promote()");
    assertThat(
            queryLong(
                registerResource(standby.openConnection()),
                "SELECT price FROM product WHERE id = 1"))
        .isEqualTo(11);
  }

  @Test
  void waitsForStandbyAlthoughServerDefaultIsAsynchronous() {
    server.changeSetting("synchronous_commit", "off");
    disconnectStandby();

    CompletableFuture<Receipt> commit = origin.startCommit(transaction);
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
    disconnectStandby();

    CompletableFuture<Receipt> commit = origin.startCommit(transaction);
    waitForNewWaiter(commit, 0);

    assertThat(commit).isNotDone();
  }

  @Test
  void reportsWhetherFailoverCanLoseCommits() throws IOException {
    assertThat(describeDeployment()).contains("a failover loses no acknowledged commit");

    startStandby();
    waitUntil(() -> countSenders("true") == 2);
    assertThat(describeDeployment()).contains("can lose acknowledged commits unless");

    server.changeSetting("synchronous_standby_names", "");
    waitUntil(() -> countSenders("sync_state = 'async'") == 2);
    assertThat(describeDeployment()).contains("is empty: a failover can lose acknowledged commits");
  }

  private String describeDeployment() {
    return DeploymentCheck.checkDeployment(
            instances.getFirst().url(), List.of(instances.getLast()), List.of())
        .toString();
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
