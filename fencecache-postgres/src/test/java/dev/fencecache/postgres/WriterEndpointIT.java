package dev.fencecache.postgres;

import static dev.fencecache.postgres.TestOrigin.createWrite;
import static dev.fencecache.postgres.TestOrigin.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.database.Database;
import dev.fencecache.core.database.DatabaseState.Mode;
import dev.fencecache.postgres.DeploymentCheck.Severity;
import dev.fencecache.postgres.failover.FailoverMode;
import dev.fencecache.postgres.failover.Instance;
import dev.fencecache.postgres.failover.Problem;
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
import org.junit.jupiter.params.provider.EnumSource;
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
  void servesWhileStandbyIsDown() throws Exception {
    var endpoint = registerResource(new EndpointProxy(server, true));
    assertThat(new DeploymentCheck(true, null).runChecks(endpoint.getUrl(), List.of(), List.of()))
        .anyMatch(
            finding ->
                finding.severity() == Severity.ERROR && finding.message().contains("--failover"));
    FailoverMode.FENCED.store(connection);
    assertThat(new DeploymentCheck(true, null).runChecks(endpoint.getUrl(), List.of(), List.of()))
        .noneMatch(finding -> finding.severity() == Severity.ERROR);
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

  @Test
  void missesNoWriteAfterEndpointLeavesRunningPrimary() throws Exception {
    var endpoint = registerResource(new EndpointProxy(server, true));
    TestOrigin origin =
        startOrigin(PRIMARY_ID, Mode.PRIMARY, listInstances(endpoint).subList(0, 1));
    long oldHistoryId = origin.probe().historyId();

    standby.runSql("SELECT pg_promote()");
    endpoint.setTarget(standby);
    // The old primary's lease expires, but the origin's connections to it stay open.
    Thread.sleep(400);
    standby.runSql(CONFIRM_SQL);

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

    standby.runSql("UPDATE product SET price = 12");
    assertThat(origin.readText("product:1")).contains("12");
  }

  @Test
  void refusesProbesUntilEndpointFollowsPromotedReader() throws Exception {
    var endpoint = registerResource(new EndpointProxy(server, true));
    TestOrigin origin = startEndpointOrigin(PRIMARY_ID, Mode.PRIMARY, endpoint);

    standby.runSql("SELECT pg_promote()", CONFIRM_SQL, "UPDATE product SET price = 12");

    waitUntil(() -> origin.hasProblem(Problem.SECOND_PRIMARY));
    assertThat(origin.canProbe()).isFalse();
    endpoint.setTarget(standby);
    waitUntil(origin::canProbe);
    assertThat(origin.readText("product:1")).contains("12");
  }

  @ParameterizedTest
  @EnumSource(names = {"READ_ONLY", "UNPROMOTABLE_READ_ONLY"})
  void commitsWithoutSynchronousStandbyOnlyIfReaderIsUnpromotable(Instance.Kind kind)
      throws Exception {
    var endpoint = registerResource(new EndpointProxy(server, true));
    var reader = new Instance(STANDBY_ID, new JdbcUrl(standby.getUrl()), kind);
    standby.crash();
    waitForSenders("true", 0);

    TestOrigin origin = startDefaultOrigin(List.of(listInstances(endpoint).getFirst(), reader));

    assertThat(canCommit(origin)).isEqualTo(!reader.isPromotable());
  }

  @Test
  void servesPointInTimeRestoreOnceItIsConfirmed() throws Exception {
    LocalServer restored = registerResource(server.createStandby(findFreePort()));
    var endpoint = registerResource(new EndpointProxy(server, true));
    TestOrigin origin = startEndpointOrigin(PRIMARY_ID, Mode.PRIMARY, endpoint);
    LogPosition lost =
        new LogPosition(
            origin.getState().historyId(),
            origin.commit(createWrite("product:1", null)).position());
    server.crash();

    Files.writeString(
        restored.getDirectory().resolve("data/postgresql.auto.conf"),
        "recovery_target = immediate\nrecovery_target_action = promote\n",
        StandardOpenOption.APPEND);
    restored.start();
    endpoint.setTarget(restored);

    waitUntil(() -> origin.hasProblem(Problem.UNCONFIRMED));
    restored.runSql(CONFIRM_SQL);
    waitUntil(origin::canProbe);
    assertThat(origin.getLineage().containsPosition(lost)).isFalse();
  }

  @Test
  void servesNoReplacedPrimaryToWhichPoolerStillLeads() throws Exception {
    var endpoint = registerResource(new EndpointProxy(server, true));
    List<Instance> instances = listInstances(endpoint).subList(0, 1);
    TestOrigin origin = startOrigin(PRIMARY_ID, Mode.PRIMARY, instances);
    waitUntil(origin::canProbe);
    long oldHistoryId = origin.getState().historyId();
    standby.runSql("SELECT pg_promote()", CONFIRM_SQL);
    endpoint.setTarget(standby);
    waitUntil(() -> origin.canProbe() && origin.getState().historyId() != oldHistoryId);

    endpoint.setTarget(server);

    waitUntil(() -> origin.hasProblem(Problem.REPLACED));
    assertThat(origin.canProbe()).isFalse();
    server.stop();
    server.start();
    origin.assertRefusesProbes(Duration.ofSeconds(3));
    waitUntil(() -> origin.hasProblem(Problem.REPLACED));
    server.runSql(CONFIRM_SQL);
    waitUntil(origin::canProbe);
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
