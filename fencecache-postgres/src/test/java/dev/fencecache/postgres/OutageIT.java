package dev.fencecache.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.database.DatabaseState.Mode;
import dev.fencecache.postgres.failover.FailoverMode;
import dev.fencecache.postgres.failover.Instance;
import dev.fencecache.postgres.failover.Problem;
import dev.fencecache.postgres.local.LocalServer;
import dev.fencecache.postgres.local.Programs;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A lost origin or a stopped former primary does not keep the other origins from serving. */
class OutageIT extends PostgresFixture {
  /** Yields -1 unless a session is blocked while it sends. */
  private static final String SENDER_LOCK_COUNT_QUERY =
      """
      SELECT coalesce(max((SELECT count(*) FROM pg_locks
                            WHERE pid = a.pid AND locktype IN ('advisory', 'transactionid'))), -1)
        FROM pg_stat_activity a WHERE wait_event = 'ClientWrite'
      """;

  private List<Instance> instances;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void holdsNoLockWhileSendingPages(boolean loadsCheckpoint) throws Exception {
    runSql("CREATE TABLE tag (name text PRIMARY KEY)");
    installTable("tag");
    var proxy = registerResource(new EndpointProxy(server, true));
    proxy.stallAfterBytes(1 << 20);
    instances = List.of(new Instance(PRIMARY_ID, proxy.getUrl(), true));
    TestOrigin origin = startOrigin(PRIMARY_ID, Mode.PRIMARY, instances);
    if (loadsCheckpoint) {
      closeResource(origin);
    }

    runSql("INSERT INTO tag SELECT lpad(n::text, 1000, '0') FROM generate_series(1, 24000) n");
    if (loadsCheckpoint) {
      startOrigin(PRIMARY_ID, Mode.UNAVAILABLE, instances);
    }

    var lockCount = new AtomicLong();
    TestOrigin.waitUntil(
        () -> lockCount.updateAndGet(_ -> queryLong(connection, SENDER_LOCK_COUNT_QUERY)) >= 0);
    assertThat(lockCount).hasValue(0);
  }

  /** REINDEX holds this lock while it waits for the readers of the table's indexes. */
  @Test
  void answersProbesWhileHistoryIsLockedAgainstWrites() throws Exception {
    installTable("product");
    TestOrigin origin = startPrimaryOrigin();
    LogPosition start = origin.probe();
    beginTransaction("LOCK fencecache.history IN SHARE MODE");

    runSql("DELETE FROM product WHERE id = 1");

    assertThat(origin.listInvalidations(start)).containsExactly("product:1");
  }

  @Test
  void servesUpgradedServerWhileFormerPrimaryIsStopped() throws Exception {
    LocalServer standby = startPromotableStandby();
    TestOrigin origin = startOrigin(PRIMARY_ID, Mode.PRIMARY, instances);
    TestOrigin successor = switchOver(origin, standby);

    standby.stop();
    standby.runProgram(
        "initdb",
        "--pgdata=new",
        "--username=postgres",
        "--encoding=UTF8",
        "--no-locale",
        "--wal-segsize=2",
        "--no-sync");
    Path binDirectory = Programs.findProgram("postgres").orElseThrow().toRealPath().getParent();
    standby.runProgram(
        "pg_upgrade",
        "--old-bindir=" + binDirectory,
        "--old-datadir=data",
        "--new-datadir=new",
        "--no-sync");
    runShell(
        "cd %s && cp data/postgresql.conf new && rm -r data && mv new data"
            .formatted(standby.getDirectory()));
    standby.start();

    TestOrigin.waitUntil(successor::canProbe);
    assertThat(successor.readText("product:2")).contains("20");
  }

  @Test
  void fallbackOriginTakesOverAfterFailoverIsReverted() throws Exception {
    LocalServer standby = startPromotableStandby();
    TestOrigin origin = startOrigin(PRIMARY_ID, Mode.PRIMARY, instances);
    origin.startListener();
    TestOrigin successor = switchOver(origin, standby);
    successor.startListener();
    TestOrigin backup = startOrigin("primary-2", Mode.FOLLOWER, instances);
    TestOrigin.waitUntil(() -> "replica-1".equals(backup.getState().primaryId()));

    standby.crash();
    server.start();
    closeResource(origin);

    TestOrigin.waitUntil(() -> backup.canProbe() || backup.hasProblem(Problem.REPLACED));
    assertThat(backup.canProbe()).as("probe before the confirmation").isFalse();
    server.runSql("SELECT fencecache.confirm_primary()");
    TestOrigin.waitUntil(backup::canProbe);
    assertThat(backup.readText("product:2")).contains("20");
  }

  private LocalServer startPromotableStandby() throws Exception {
    installTable("product");
    FailoverMode.FENCED.store(connection);
    LocalServer standby = startStandby();
    instances = List.of(createInstance(PRIMARY_ID, server), createInstance("replica-1", standby));
    return standby;
  }

  /** Returns the origin of {@code standby}, once it has replaced the stopped primary. */
  private TestOrigin switchOver(TestOrigin origin, LocalServer standby) {
    TestOrigin successor = startOrigin("replica-1", Mode.REPLICA, instances);
    TestOrigin.waitUntil(origin::canProbe);
    long position = origin.getState().position();
    TestOrigin.waitUntil(
        () ->
            successor.getState().position() >= position
                && PRIMARY_ID.equals(successor.getState().primaryId()));
    server.stop();
    standby.runSql("SELECT pg_promote()");
    TestOrigin.waitUntil(successor::canProbe);
    return successor;
  }
}
