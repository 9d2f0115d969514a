package dev.fencecache.postgres;

import static dev.fencecache.postgres.TestOrigin.createTransaction;
import static dev.fencecache.postgres.TestOrigin.createWrite;
import static dev.fencecache.postgres.TestOrigin.getOutcome;
import static dev.fencecache.postgres.TestOrigin.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.data.TransactionRequest;
import dev.fencecache.core.database.Database;
import dev.fencecache.core.database.DatabaseState.Mode;
import dev.fencecache.postgres.DeploymentCheck.Severity;
import dev.fencecache.postgres.failover.FailoverCandidates;
import dev.fencecache.postgres.failover.Instance;
import dev.fencecache.postgres.jdbc.JdbcUrl;
import dev.fencecache.postgres.local.LocalServer;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.sql.Connection;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The primary's URL follows failovers. */
class WriterEndpointIT extends PostgresFixture {
  private static final String STANDBY_ID = "replica-1";

  private LocalServer standby;

  @BeforeEach
  void installAndStartStandby() throws Exception {
    installTable("product");
    closeResource(startPrimaryOrigin());
    standby = startStandby();
  }

  @Test
  void servesWithoutEvidenceAboutAnyStandby() throws Exception {
    var endpoint = registerResource(new EndpointProxy(server, true));
    waitUntil(() -> queryLong(connection, "SELECT count(*) FROM pg_stat_replication") == 1);
    assertThat(DeploymentCheck.checkWriterEndpoint(endpoint.getUrl(), List.of(), List.of()))
        .noneMatch(finding -> finding.severity() == Severity.ERROR);
    runSql("INSERT INTO fencecache.unlisted_standby VALUES ('silent', 'silent', '{}')");
    // As in a record that an older format stored before the cluster had a writer endpoint.
    runSql("UPDATE fencecache.unlisted_standby SET timeline = NULL");
    standby.crash();

    TestOrigin origin = startEndpointOrigin(PRIMARY_ID, Mode.PRIMARY, endpoint);

    assertThat(origin.commit(createWrite("product:1", null)).historyId())
        .isEqualTo(origin.probe().historyId());
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void followsEndpointToPromotedStandby(boolean forwardsClose) throws Exception {
    var endpoint = registerResource(new EndpointProxy(server, forwardsClose));
    TestOrigin origin = startEndpointOrigin(PRIMARY_ID, Mode.PRIMARY, endpoint);
    TestOrigin replica = startEndpointOrigin(STANDBY_ID, Mode.REPLICA, endpoint);
    LogPosition start = origin.probe();
    waitUntil(() -> replica.getState().position() >= start.position());

    server.crash();
    standby.runSql(
        "SELECT pg_promote()", CONFIRM_SQL, "UPDATE product SET price = 12 WHERE id = 1");
    endpoint.setTarget(standby);

    waitUntil(origin::canProbe);
    assertThat(origin.listInvalidations(origin.getLineage().translatePosition(start)))
        .containsExactly("product:1");
    long historyId = origin.commit(createWrite("product:2", null)).historyId();
    waitUntil(() -> replica.getState().historyId() == historyId);
    assertThat(replica.getState().mode()).isEqualTo(Mode.REPLICA);
    assertThat(replica.readText("product:2")).isNull();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void missesNoWriteAfterEndpointLeavesRunningPrimary(boolean isConfirmedByOperator)
      throws Exception {
    var endpoint = registerResource(new EndpointProxy(server, true));
    TestOrigin origin =
        startOrigin(
            PRIMARY_ID,
            Mode.PRIMARY,
            List.of(new Instance(PRIMARY_ID, endpoint.getUrl(), Instance.Kind.WRITER_ENDPOINT)));
    long oldHistoryId = origin.probe().historyId();

    standby.runSql("SELECT pg_promote()");
    long moveNanos = System.nanoTime();
    endpoint.setTarget(standby);
    if (isConfirmedByOperator) {
      // The old primary's lease expires, but the origin's connections to it stay open.
      Thread.sleep(400);
      standby.runSql(CONFIRM_SQL);
    }
    Connection session = registerResource(standby.openConnection());
    waitUntil(
        () -> {
          boolean acceptsWrites =
              queryLong(session, "fencecache.needs_confirmation()::integer") == 0;
          long historyId =
              origin
                  .<LogPosition>startCall(Database::probe)
                  .thenApply(LogPosition::historyId)
                  .exceptionally(_ -> LogPosition.NO_HISTORY)
                  .join();
          assertThat(acceptsWrites && historyId == oldHistoryId)
              .as("probe of the old primary")
              .isFalse();
          return historyId != oldHistoryId && historyId != LogPosition.NO_HISTORY;
        });

    if (!isConfirmedByOperator) {
      assertThat(Duration.ofNanos(System.nanoTime() - moveNanos))
          .as("delay for another origin's lease and cached DNS answer")
          .isGreaterThanOrEqualTo(Duration.ofSeconds(3));
    }
    standby.runSql("UPDATE product SET price = 12");
    assertThat(origin.readText("product:1")).contains("12");
  }

  @Test
  void refusesProbesUntilPromotedReaderIsExcluded() throws Exception {
    var endpoint = registerResource(new EndpointProxy(server, true));
    TestOrigin origin = startEndpointOrigin(PRIMARY_ID, Mode.PRIMARY, endpoint);

    standby.runSql("SELECT pg_promote()", CONFIRM_SQL);

    waitUntil(() -> !origin.canProbe());
    new FailoverCandidates(listInstances(endpoint)).excludeInstance(STANDBY_ID);
    waitUntil(origin::canProbe);
  }

  @Test
  void acknowledgesNoCommitUntilStoppedStandbyHasIt() throws Exception {
    var endpoint = registerResource(new EndpointProxy(server, true));
    TestOrigin origin = startEndpointOrigin(PRIMARY_ID, Mode.PRIMARY, endpoint);
    waitForGuardedStandbys(1);
    assertThat(origin.listUnlistedStandbys()).isEmpty();
    TransactionRequest transaction = createTransaction(createWrite("product:1", null));

    standby.crash();

    assertThat(getOutcome(origin.startCommit(transaction))).isIn("UNAVAILABLE", "INDETERMINATE");
    waitUntil(origin::canProbe);
    standby.start();
    waitUntil(() -> getOutcome(origin.startCommit(transaction)).equals("OK"));
    server.crash();
    standby.runSql("SELECT pg_promote()");
    endpoint.setTarget(standby);
    waitUntil(() -> canCommit(origin));
    assertThat(origin.readText("product:1")).isNull();
  }

  @Test
  void resumesCommitsOncePlatformDropsSlotOfStandby() throws Exception {
    var endpoint = registerResource(new EndpointProxy(server, true));
    TestOrigin origin = startEndpointOrigin(PRIMARY_ID, Mode.PRIMARY, endpoint);
    waitForGuardedStandbys(1);
    standby.crash();
    waitUntil(() -> origin.listUnlistedStandbys().size() == 1);
    assertThat(canCommit(origin)).isFalse();

    runSql("SELECT pg_drop_replication_slot(name) FROM fencecache.unlisted_standby");

    waitUntil(() -> canCommit(origin));
  }

  @Test
  void waitsForListedReaderThatHasNoWalSender() throws Exception {
    stopStreaming(standby);
    waitUntil(() -> queryLong(connection, "SELECT count(*) FROM pg_stat_replication") == 0);
    var endpoint = registerResource(new EndpointProxy(server, true));
    TestOrigin origin = startEndpointOrigin(PRIMARY_ID, Mode.PRIMARY, endpoint);

    assertThat(canCommit(origin)).isFalse();

    new FailoverCandidates(listInstances(endpoint)).excludeInstance(STANDBY_ID);
    waitUntil(() -> canCommit(origin));
  }

  @Test
  void confirmsNoServerThatLacksAcknowledgedCommit() throws Exception {
    LocalServer unseen = registerResource(server.createStandby(findFreePort()));
    var endpoint = registerResource(new EndpointProxy(server, true));
    TestOrigin origin = startEndpointOrigin(PRIMARY_ID, Mode.PRIMARY, endpoint);
    waitUntil(() -> canCommit(origin));
    server.crash();
    unseen.start();

    unseen.runSql("SELECT pg_promote()");
    endpoint.setTarget(unseen);

    assertThatThrownBy(() -> unseen.runSql("UPDATE product SET price = 12"))
        .hasMessageContaining(CONFIRM_SQL);
    unseen.runSql(CONFIRM_SQL);
    waitUntil(origin::canProbe);
  }

  @Test
  void confirmsPointInTimeRestoreThatLacksAcknowledgedCommit() throws Exception {
    LocalServer restored = registerResource(server.createStandby(findFreePort()));
    var endpoint = registerResource(new EndpointProxy(server, true));
    TestOrigin origin = startEndpointOrigin(PRIMARY_ID, Mode.PRIMARY, endpoint);
    waitUntil(() -> canCommit(origin));
    long oldHistoryId = origin.getState().historyId();
    server.crash();

    Files.writeString(
        restored.getDirectory().resolve("data/postgresql.auto.conf"),
        "recovery_target = immediate\nrecovery_target_action = promote\n",
        StandardOpenOption.APPEND);
    restored.start();
    endpoint.setTarget(restored);

    waitUntil(() -> origin.getState().historyId() != oldHistoryId && origin.canProbe());
  }

  @Test
  void endsExclusionOfStalledStandbyOnceItHasCaughtUp() throws Exception {
    var endpoint = registerResource(new EndpointProxy(server, true));
    TestOrigin origin =
        startOrigin(PRIMARY_ID, Mode.PRIMARY, listInstances(endpoint).subList(0, 1));
    waitForGuardedStandbys(1);
    waitUntil(() -> canCommit(origin));
    long receiverPid =
        queryLong(
            registerResource(standby.openConnection()), "SELECT pid FROM pg_stat_wal_receiver");

    runShell("kill -STOP " + receiverPid);
    try {
      assertThat(canCommit(origin)).isFalse();
      runSql("UPDATE fencecache.unlisted_standby SET is_excluded = true");
      waitUntil(() -> canCommit(origin));
    } finally {
      runShell("kill -CONT " + receiverPid);
    }

    waitForGuardedStandbys(1);
  }

  @Test
  void doesNotWaitForUnpromotableReader() throws Exception {
    TestOrigin origin =
        startOrigin(
            PRIMARY_ID,
            Mode.PRIMARY,
            List.of(
                new Instance(
                    PRIMARY_ID, new JdbcUrl(server.getUrl()), Instance.Kind.WRITER_ENDPOINT),
                new Instance(
                    STANDBY_ID,
                    new JdbcUrl(standby.getUrl()),
                    Instance.Kind.UNPROMOTABLE_READ_ONLY)));
    // The scan that finds this standby has also seen the reader.
    startStandby();
    waitForGuardedStandbys(1);

    standby.crash();

    waitUntil(() -> canCommit(origin));
  }

  @Test
  void servesNoReplacedPrimaryToWhichPoolerStillLeads() throws Exception {
    var endpoint = registerResource(new EndpointProxy(server, true));
    List<Instance> instances = listInstances(endpoint).subList(0, 1);
    TestOrigin origin = startOrigin(PRIMARY_ID, Mode.PRIMARY, instances);
    waitUntil(origin::canProbe);
    long oldHistoryId = origin.getState().historyId();
    standby.runSql("SELECT pg_promote()");
    endpoint.setTarget(standby);
    waitUntil(() -> origin.canProbe() && origin.getState().historyId() != oldHistoryId);

    endpoint.setTarget(server);

    waitUntil(
        () ->
            !origin.canProbe()
                && queryLong(
                        connection,
                        "SELECT count(replaced_server_started_at) FROM fencecache.history")
                    == 1);
    assertThatThrownBy(() -> runSql("SELECT fencecache.append_batch('primary-1', 0, 0)"))
        .hasMessageContaining("has replaced this one");
    server.stop();
    server.start();
    waitUntil(origin::canProbe);
  }

  @Test
  void servesNoReplacedPrimaryAfterRestartOfOrigin() throws Exception {
    var endpoint = registerResource(new EndpointProxy(server, true));
    TestOrigin origin =
        startOrigin(PRIMARY_ID, Mode.PRIMARY, listInstances(endpoint).subList(0, 1));
    waitUntil(origin::canProbe);
    long oldHistoryId = origin.getState().historyId();
    standby.runSql("SELECT pg_promote()", CONFIRM_SQL);
    endpoint.setTarget(standby);
    waitUntil(() -> origin.getState().historyId() != oldHistoryId && origin.canProbe());
    closeResource(origin);

    endpoint.setTarget(server);
    TestOrigin restarted = registerResource(origin.restartOrigin());

    waitUntil(
        () -> {
          assertThat(restarted.canProbe()).as("probe of the replaced primary").isFalse();
          return queryLong(
                  connection, "SELECT count(replaced_server_started_at) FROM fencecache.history")
              == 1;
        });
  }

  @Test
  void refusesProbesWithinMarginOfBoundAfterEndpointMoves() throws Exception {
    var endpoint = registerResource(new EndpointProxy(server, true));
    TestOrigin origin = startEndpointOrigin(PRIMARY_ID, Mode.PRIMARY, endpoint);
    standby.crash();
    waitUntil(origin::canProbe);

    endpoint.setTarget(standby);
    Thread.sleep(400);

    assertThat(origin.canProbe()).isFalse();
  }

  @Test
  void reconnectsWhileEndpointLeadsToStandby() throws Exception {
    var endpoint = registerResource(new EndpointProxy(standby, true));
    TestOrigin origin = startEndpointOrigin(PRIMARY_ID, Mode.REPLICA, endpoint);

    endpoint.setTarget(server);

    origin.waitForMode(Mode.PRIMARY);
    assertThat(origin.canProbe()).isTrue();
  }

  private TestOrigin startEndpointOrigin(String nodeId, Mode expectedMode, EndpointProxy endpoint) {
    return startOrigin(nodeId, expectedMode, listInstances(endpoint));
  }

  private List<Instance> listInstances(EndpointProxy endpoint) {
    return List.of(
        new Instance(PRIMARY_ID, endpoint.getUrl(), Instance.Kind.WRITER_ENDPOINT),
        new Instance(STANDBY_ID, new JdbcUrl(standby.getUrl()), Instance.Kind.READ_ONLY));
  }
}
