package dev.fencecache.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.database.DatabaseState.Mode;
import dev.fencecache.postgres.failover.FailoverCandidates;
import dev.fencecache.postgres.failover.Instance;
import dev.fencecache.postgres.jdbc.JdbcUrl;
import dev.fencecache.postgres.local.LocalServer;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The old primary answers no probe or commit once a standby is, or may have been, promoted. */
class PromotionIT extends PostgresFixture {
  private static final String STANDBY_ID = "replica-1";

  private LocalServer standby;
  private List<Instance> instances;

  @BeforeEach
  void installAndStartStandby() throws SQLException, IOException {
    installTable("product");
    standby = startStandby();
    instances = List.of(createInstance(PRIMARY_ID, server), createInstance(STANDBY_ID, standby));
  }

  @Test
  void refusesFirstProbeAfterPromotionOfLaggingStandby() {
    TestOrigin oldPrimary = startOrigin(PRIMARY_ID, Mode.PRIMARY, instances);
    TestOrigin newPrimary = startOrigin(STANDBY_ID, Mode.REPLICA, instances);
    waitForReplay(standby, server);
    stopStreaming(standby);
    server.runSql(
        "INSERT INTO product SELECT generate_series(3, 1000)",
        "UPDATE product SET price = 11 WHERE id = 1");
    long lostVersion = oldPrimary.read("product:1").version();
    LogPosition lostPosition = oldPrimary.probe();

    standby.runSql("SELECT pg_promote()", "UPDATE product SET price = 12");

    assertThatThrownBy(oldPrimary::probe).hasMessageContaining("NOT_PRIMARY");
    assertThatThrownBy(() -> oldPrimary.commit(TestOrigin.createWrite("product:2", null)))
        .hasMessageContaining("NOT_PRIMARY");
    assertThat(oldPrimary.getState().primaryId()).isEqualTo(STANDBY_ID);
    TestOrigin.waitUntil(newPrimary::canProbe);
    assertThat(newPrimary.readText("product:1")).contains("12");
    assertThat(newPrimary.read("product:1").version()).isGreaterThan(lostVersion);
    assertThatThrownBy(() -> newPrimary.readOutbox(lostPosition))
        .hasMessageContaining("HISTORY_MISMATCH");

    standby.crash();
    assertThat(oldPrimary.canProbe()).isFalse();
    assertThat(startOrigin(PRIMARY_ID, Mode.PRIMARY, instances).canProbe()).isFalse();
  }

  @Test
  void acknowledgesNoCommitThatRunsAfterPromotion() throws SQLException {
    TestOrigin origin = startOrigin(PRIMARY_ID, Mode.PRIMARY, instances);

    assertThat(commitAfterPromotion(origin, "{\"price\": 11}"))
        .as("commit on the replaced primary")
        .contains("INDETERMINATE", "may have been promoted");

    assertThatThrownBy(() -> origin.commit(TestOrigin.createWrite("product:2", null)))
        .hasMessageContaining("UNAVAILABLE");
    assertThat(queryLong(connection, "SELECT sum(price) FROM product")).isEqualTo(11 + 20);
  }

  @Test
  void reportsNoConstraintViolationThatIsFoundAfterPromotion() throws SQLException {
    runSql("CREATE UNIQUE INDEX ON product (price)");
    TestOrigin origin = startOrigin(PRIMARY_ID, Mode.PRIMARY, instances);

    assertThat(commitAfterPromotion(origin, "{\"price\": 20}"))
        .contains("UNAVAILABLE", "may have been promoted");
  }

  @Test
  void servesFromPromotedStandbyWithoutContactToOldPrimary() {
    long historyId = startOrigin(PRIMARY_ID, Mode.PRIMARY, instances).probe().historyId();
    TestOrigin standbyOrigin = startStandbyOrigin(standby);
    TestOrigin.waitUntil(() -> standbyOrigin.getState().historyId() == historyId);
    server.crash();
    standby.runSql("SELECT pg_promote()");

    assertThat(startOrigin(STANDBY_ID, Mode.PRIMARY, instances).probe().historyId())
        .isNotEqualTo(historyId);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void refusesProbesAfterStandbyIsPromotedAndStoppedBetweenTwoChecks(boolean isCleanStop) {
    TestOrigin origin = startOrigin(PRIMARY_ID, Mode.PRIMARY, instances);
    startOrigin(STANDBY_ID, Mode.REPLICA, instances).startListener();
    origin.probe();

    origin.runWhilePaused(
        () -> {
          standby.runSql("SELECT pg_promote()", CONFIRM_SQL, "UPDATE product SET price = 12");
          if (isCleanStop) {
            standby.stop();
          } else {
            standby.crash();
          }
        });

    assertThat(origin.canProbe()).isFalse();
    assertThat(origin.canProbe()).isFalse();
    assertThatThrownBy(startOrigin(PRIMARY_ID, Mode.PRIMARY, instances)::probe)
        .hasMessageContaining("may have been promoted");
  }

  /** A failover tool can restart a crashed primary as a standby before it promotes it again. */
  @Test
  void refusesProbesAfterPromotedStandbyReturnsToRecovery() throws IOException {
    TestOrigin origin = startOrigin(PRIMARY_ID, Mode.PRIMARY, instances);
    origin.probe();

    origin.runWhilePaused(
        () -> {
          standby.runSql("SELECT pg_promote()", CONFIRM_SQL, "UPDATE product SET price = 12");
          standby.crash();
          runShell("touch '" + standby.getDirectory().resolve("data/standby.signal") + "'");
        });

    assertThat(origin.canProbe()).isFalse();
    standby.start();
    assertThatThrownBy(startOrigin(PRIMARY_ID, Mode.PRIMARY, instances)::probe)
        .hasMessageContaining("timeline=2");
  }

  @Test
  void refusesProbesAfterCopyTakesOverUrlOfPromotedStandby() throws Exception {
    int port = findFreePort();
    closeResource(standby);
    LocalServer copy = registerResource(server.createStandby(port));
    standby = registerResource(server.createStandby(port));
    standby.start();
    instances = List.of(instances.getFirst(), createInstance(STANDBY_ID, standby));
    TestOrigin origin = startOrigin(PRIMARY_ID, Mode.PRIMARY, instances);
    standby.runSql("SELECT pg_promote()", CONFIRM_SQL, "UPDATE product SET price = 12");
    assertThat(origin.canProbe()).isFalse();

    standby.stop();
    copy.start();

    origin.waitForMode(Mode.PRIMARY);
    assertThat(origin.canProbe()).as("probe after a copy has taken the URL").isFalse();
    TestOrigin.waitUntil(() -> origin.listUnlistedStandbys().contains(STANDBY_ID));
    closeResource(origin);
    TestOrigin restarted = startOrigin(PRIMARY_ID, Mode.PRIMARY, instances);
    assertThatThrownBy(restarted::probe).hasMessageContaining("postgres exclude " + STANDBY_ID);
    new FailoverCandidates(instances).excludeInstance(STANDBY_ID);
    TestOrigin.waitUntil(restarted::canProbe);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void keepsProbingWhileStandbyIsStopped(boolean isSuperuser) throws SQLException {
    String url = standby.getUrl();
    if (!isSuperuser) {
      runSql("CREATE ROLE watcher LOGIN PASSWORD 'secret'");
      Connection session = registerResource(standby.openConnection());
      TestOrigin.waitUntil(
          () -> queryLong(session, "SELECT count(*) FROM pg_roles WHERE rolname = 'watcher'") == 1);
      url = url.replaceFirst("user=.*", "user=watcher&password=secret");
    }
    TestOrigin origin =
        startOrigin(
            PRIMARY_ID,
            Mode.PRIMARY,
            List.of(instances.getFirst(), new Instance(STANDBY_ID, new JdbcUrl(url), true)));
    LogPosition start = origin.probe();

    standby.crash();

    assertThat(origin.probe().historyId()).isEqualTo(start.historyId());
    assertThatThrownBy(() -> origin.commit(TestOrigin.createWrite("product:1", null)))
        .hasMessageContaining("lacks the primary's WAL");
    assertThat(origin.canProbe()).isTrue();
  }

  @Test
  void keepsProbingWhileOriginOfStoppedStandbyReadsItsDataDirectory() throws Exception {
    closeResource(startPrimaryOrigin());
    TestOrigin standbyOrigin = startOrigin(STANDBY_ID, Mode.REPLICA, instances);
    standbyOrigin.startListener();
    TestOrigin.waitUntil(() -> standbyOrigin.fetchStandbyTimeline() == 1);
    standby.crash();

    // This origin never saw the standby run, and so does not know its directory.
    TestOrigin origin = startOrigin(PRIMARY_ID, Mode.PRIMARY, instances);

    TestOrigin.waitUntil(origin::canProbe);
    standbyOrigin.runWhilePaused(() -> assertThat(origin.canProbe()).isFalse());
  }

  @Test
  void keepsProbingWhileStandbyIsPaused() {
    TestOrigin origin = startOrigin(PRIMARY_ID, Mode.PRIMARY, instances);
    origin.probe();
    String pids =
        standby.listProcesses().stream()
            .map(process -> Long.toString(process.pid()))
            .collect(Collectors.joining(" "));

    runShell("kill -STOP " + pids + " || true");
    try {
      assertThat(origin.canProbe()).isTrue();
      assertThatThrownBy(() -> origin.commit(TestOrigin.createWrite("product:1", null)))
          .hasMessageContaining("lacks the primary's WAL");
      assertThat(origin.canProbe()).isTrue();
    } finally {
      runShell("kill -CONT " + pids + " || true");
    }
  }

  @Test
  void keepsProbingWithoutEvidenceAboutUnpromotableStandby() {
    standby.crash();
    var unpromotable = new Instance(STANDBY_ID, new JdbcUrl(standby.getUrl()), false);

    assertThat(
            startOrigin(PRIMARY_ID, Mode.PRIMARY, List.of(instances.getFirst(), unpromotable))
                .canProbe())
        .isTrue();
  }

  @Test
  void resumesProbesAfterExclusionUntilStandbyReturns() throws IOException {
    standby.crash();
    TestOrigin origin = startOrigin(PRIMARY_ID, Mode.PRIMARY, instances);
    assertThatThrownBy(origin::probe).hasMessageContaining("postgres exclude " + STANDBY_ID);
    assertThatThrownBy(() -> origin.commit(TestOrigin.createWrite("product:1", null)))
        .hasMessageContaining("may have been promoted");

    new FailoverCandidates(instances).excludeInstance(STANDBY_ID);

    TestOrigin.waitUntil(origin::canProbe);
    standby.start();
    TestOrigin.waitUntil(() -> countExclusions() == 0);
    origin.runWhilePaused(
        () -> {
          standby.runSql("SELECT pg_promote()");
          standby.crash();
        });
    assertThat(origin.canProbe()).isFalse();
  }

  @Test
  void keepsExclusionOfRunningStandbyUntilItIsIncluded() {
    var candidates = new FailoverCandidates(instances);
    assertThatThrownBy(() -> candidates.excludeInstance(PRIMARY_ID))
        .hasMessageContaining("is the primary");
    candidates.excludeInstance(STANDBY_ID);
    TestOrigin origin = startOrigin(PRIMARY_ID, Mode.PRIMARY, instances);

    long startNanos = System.nanoTime();
    TestOrigin.waitUntil(
        () ->
            origin.canProbe() && System.nanoTime() - startNanos > Duration.ofSeconds(1).toNanos());

    assertThat(countExclusions()).isOne();
    candidates.includeInstance(STANDBY_ID);
    assertThat(countExclusions()).isZero();
  }

  @Test
  void endsRestoredExclusionOfRunningStandby() throws Exception {
    TestOrigin origin = startOrigin(PRIMARY_ID, Mode.PRIMARY, instances);
    TestOrigin.waitUntil(origin::canProbe);
    new FailoverCandidates(instances).excludeInstance(STANDBY_ID);
    assertThat(countExclusions()).isOne();

    // A restored dump has the identity of its source.
    server.runSql("UPDATE fencecache.history SET database_identity = 'source'");

    TestOrigin.waitUntil(() -> origin.canProbe() && countExclusions() == 0);
  }

  @Test
  void endsExclusionAfterOutageWithoutRestart() throws Exception {
    new FailoverCandidates(instances).excludeInstance(STANDBY_ID);
    startOrigin(PRIMARY_ID, Mode.PRIMARY, instances);
    Connection session = registerResource(standby.openConnection());

    // Each termination makes one query of the origin fail.
    TestOrigin.waitUntil(
        () -> {
          queryLong(
              session,
              """
          SELECT count(pg_terminate_backend(pid)) FROM pg_stat_activity
           WHERE backend_type = 'client backend' AND pid <> pg_backend_pid()
             AND backend_start < now() - interval '2 s'
          """);
          return countExclusions() == 0;
        });
  }

  @Test
  void excludesNoCandidateThatHasPrimaryIdOfEarlierCluster() throws Exception {
    closeResource(
        startOrigin(
            STANDBY_ID,
            Mode.PRIMARY,
            List.of(createInstance(STANDBY_ID, server), createInstance(PRIMARY_ID, standby))));
    standby.crash();
    server.stop();
    server.start();

    TestOrigin origin = startOrigin(PRIMARY_ID, Mode.PRIMARY, instances);

    assertThatThrownBy(origin::probe).hasMessageContaining("postgres exclude " + STANDBY_ID);
  }

  /** Without a shared archive, both promotions choose timeline 2. */
  @Test
  void refusesProbesAfterCandidateWasPrimaryOnTimelineWithSameNumber() throws Exception {
    LocalServer other = startStandby();
    other.runSql("SELECT pg_promote()", CONFIRM_SQL);
    closeResource(
        startOrigin("replica-2", Mode.PRIMARY, List.of(createInstance("replica-2", other))));
    restartInRecovery(other);
    standby.runSql("SELECT pg_promote()", CONFIRM_SQL);

    TestOrigin origin =
        startOrigin(
            STANDBY_ID,
            Mode.PRIMARY,
            List.of(instances.getLast(), createInstance("replica-2", other)));

    assertThatThrownBy(origin::probe).hasMessageContaining("postgres exclude replica-2");
  }

  /**
   * Returns the outcome of a write to {@code product:1} that {@code origin} accepts before the
   * standby's promotion, and that PostgreSQL runs once the promoted standby is down.
   */
  private String commitAfterPromotion(TestOrigin origin, String value) throws SQLException {
    Connection blocker = blockWrites("product");
    origin.probe();
    var commit =
        origin.startCommit(
            TestOrigin.createTransaction(TestOrigin.createWrite("product:1", value)));
    waitForBlockedSession();
    origin.runWhilePaused(
        () -> {
          standby.runSql("SELECT pg_promote()", CONFIRM_SQL, "DELETE FROM product");
          standby.crash();
        });
    blocker.commit();
    return commit
        .handle((_, failure) -> failure == null ? "acknowledged" : failure.getMessage())
        .join();
  }

  private long countExclusions() {
    return queryLong(connection, "SELECT count(*) FROM fencecache.reserved_row");
  }
}
