package dev.fencecache.postgres;

import static dev.fencecache.postgres.TestOrigin.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.postgres.failover.FailoverMode;
import dev.fencecache.postgres.failover.PrimaryStatus;
import dev.fencecache.postgres.failover.ReplicationBarrier;
import dev.fencecache.postgres.failover.ReplicationBarrier.Outcome;
import dev.fencecache.postgres.jdbc.JdbcUrl;
import dev.fencecache.postgres.local.LocalServer;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A standby that kept the WAL which a restore removed from the primary confirms nothing. */
class DivergedStandbyIT extends PostgresFixture {
  @Test
  void countsNoStandbyThatIsAheadOfRestoredPrimary() throws Exception {
    installTable("product");
    FailoverMode.FENCED.store(connection);
    LocalServer standby = startStandby();
    server.changeSetting("synchronous_standby_names", "*");
    waitForSenders("sync_state = 'sync'", 1);
    waitUntil(() -> runBarrier(new ReplicationBarrier()) == Outcome.CONFIRMED);

    // The standby reconnects only while both positions are in one WAL segment.
    runSql("SELECT pg_switch_wal()");
    server.stop();
    runShell("cp -a data backup");
    server.start();
    server.runSql("CREATE TABLE mistake AS SELECT generate_series(1, 20000)");
    waitForReplay(standby, server);
    standby.stop();
    server.stop();
    runShell("rm -r data && mv backup data");
    server.start();
    standby.start();
    connection = openSession();
    waitForSenders("sync_state = 'sync' AND flush_lsn > pg_current_wal_flush_lsn()", 1);

    var barrier = new ReplicationBarrier();
    assertThat(
            List.of(runBarrier(barrier), runBarrier(barrier), runBarrier(new ReplicationBarrier())))
        .containsOnly(Outcome.UNPROVEN);
    assertThat(DeploymentCheck.checkDeployment(new JdbcUrl(server.getUrl()), List.of(), List.of()))
        .anyMatch(
            finding ->
                finding.severity() == DeploymentCheck.Severity.ERROR
                    && finding.message().contains("WAL that the primary lacks"));
  }

  private Outcome runBarrier(ReplicationBarrier barrier) {
    try {
      return barrier.awaitReplication(connection, PrimaryStatus.fetchWithoutSchema(connection));
    } catch (SQLException e) {
      throw new IllegalStateException(e);
    }
  }
}
