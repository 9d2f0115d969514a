package dev.fencecache.postgres;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.database.Database;
import dev.fencecache.core.database.DatabaseState.Mode;
import dev.fencecache.postgres.failover.FailoverMode;
import dev.fencecache.postgres.failover.Instance;
import dev.fencecache.postgres.failover.Problem;
import dev.fencecache.postgres.jdbc.JdbcUrl;
import dev.fencecache.postgres.local.LocalServer;
import java.io.IOException;
import java.nio.file.Files;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Origins follow a failover, and refuse to serve while they see two primaries. */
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
  void servesOnlyConfirmedServerWhileOldPrimaryKeepsRunning() {
    TestOrigin oldPrimary = startOrigin(PRIMARY_ID, Mode.PRIMARY, instances);
    TestOrigin newPrimary = startOrigin(STANDBY_ID, Mode.REPLICA, instances);
    waitForReplay(standby, server);
    stopStreaming(standby);
    server.runSql(
        "INSERT INTO product SELECT generate_series(3, 1000)",
        "UPDATE product SET price = 11 WHERE id = 1");
    long lostVersion = oldPrimary.read("product:1").version();
    LogPosition lostPosition = oldPrimary.probe();

    standby.runSql("SELECT pg_promote()");

    TestOrigin.waitUntil(() -> oldPrimary.hasProblem(Problem.SECOND_PRIMARY));
    assertThatThrownBy(oldPrimary::probe, "probe of the old primary")
        .hasMessageContaining("NOT_PRIMARY");
    assertThatThrownBy(() -> oldPrimary.commit(TestOrigin.createWrite("product:2", null)))
        .hasMessageContaining("NOT_PRIMARY");
    assertThat(oldPrimary.getState().primaryId()).isEqualTo(STANDBY_ID);
    standby.runSql(CONFIRM_SQL, "UPDATE product SET price = 12");
    TestOrigin.waitUntil(newPrimary::canProbe);
    assertThat(newPrimary.readText("product:1")).contains("12");
    assertThat(newPrimary.read("product:1").version()).isGreaterThan(lostVersion);
    assertThatThrownBy(() -> newPrimary.readOutbox(lostPosition))
        .hasMessageContaining("HISTORY_MISMATCH");
  }

  @Test
  void refusesProbeAfterPromotionWhileRoundsAreSkipped() {
    TestOrigin origin = startOrigin(PRIMARY_ID, Mode.PRIMARY, instances);
    waitForReplay(standby, server);
    TestOrigin.waitUntil(() -> origin.getCounterValue("postgres_skipped_rounds_total") > 0);

    standby.runSql("SELECT pg_promote()");

    TestOrigin.waitUntil(() -> origin.hasProblem(Problem.SECOND_PRIMARY));
    assertThat(origin.canProbe()).isFalse();
  }

  @Test
  void refusesReplacedPrimaryAfterItsSuccessorStopsUntilItIsConfirmed() {
    TestOrigin origin = startOrigin(PRIMARY_ID, Mode.PRIMARY, instances);
    origin.runWhilePaused(
        () -> standby.runSql("SELECT pg_promote()", CONFIRM_SQL, "UPDATE product SET price = 12"));
    // The origin's first poll can have started before the confirmation.
    TestOrigin.waitUntil(() -> origin.hasProblem(Problem.SECOND_PRIMARY));
    waitForPolls(standby);

    standby.crash();

    TestOrigin.waitUntil(() -> origin.hasProblem(Problem.REPLACED));
    assertThat(origin.canProbe()).isFalse();
    server.runSql(CONFIRM_SQL);
    TestOrigin.waitUntil(() -> canCommit(origin));
  }

  @Test
  void fallbackRefusesServerForAsLongAsOriginDoes() {
    TestOrigin origin = startOrigin(PRIMARY_ID, Mode.PRIMARY, instances);
    assertThat(findFallbackError()).isEmpty();

    standby.runSql("SELECT pg_promote()");
    TestOrigin.waitUntil(() -> findFallbackError().contains("another server was promoted"));

    standby.crash();
    TestOrigin.waitUntil(() -> origin.canProbe() && findFallbackError().isEmpty());
  }

  @Test
  void fallbackRefusesServerWithoutOriginUntilItIsConfirmed() {
    TestOrigin origin = startOrigin(PRIMARY_ID, Mode.PRIMARY, instances);
    standby.runSql("SELECT pg_promote()");
    TestOrigin.waitUntil(() -> findFallbackError().contains("another server was promoted"));

    origin.runWhilePaused(
        () -> {
          server.runSql(CONFIRM_SQL);
          assertThat(findFallbackError()).isEmpty();
        });
  }

  private String findFallbackError() {
    try {
      ListingFixture.readValues(connection, List.of("product:1"), 1);
      return "";
    } catch (SQLException e) {
      return e.toString();
    }
  }

  @Test
  void resumesOnceUnconfirmedServerIsStopped() {
    TestOrigin origin = startOrigin(PRIMARY_ID, Mode.PRIMARY, instances);
    standby.runSql("SELECT pg_promote()");
    TestOrigin.waitUntil(() -> origin.hasProblem(Problem.SECOND_PRIMARY));

    standby.crash();

    TestOrigin.waitUntil(origin::canProbe);
    assertThat(canCommit(origin)).isTrue();
  }

  @Test
  void acknowledgesNoCommitThatRunsAfterPromotion() throws SQLException {
    TestOrigin origin = startOrigin(PRIMARY_ID, Mode.PRIMARY, instances);

    assertThat(commitAfterPromotion(origin, "{\"price\": 11}"))
        .as("commit on the replaced primary")
        .contains("INDETERMINATE", "two PostgreSQL servers accept writes");

    assertThat(canCommit(origin)).isFalse();
    assertThat(queryLong(connection, "SELECT sum(price) FROM product")).isEqualTo(11 + 20);
  }

  @Test
  void reportsNoConstraintViolationThatIsFoundAfterPromotion() throws SQLException {
    runSql("CREATE UNIQUE INDEX ON product (price)");
    TestOrigin origin = startOrigin(PRIMARY_ID, Mode.PRIMARY, instances);

    assertThat(commitAfterPromotion(origin, "{\"price\": 20}")).contains("NOT_PRIMARY");
  }

  @Test
  void refusesBothServersWhileFencedPrimaryKeepsRunning() throws SQLException {
    selectFencedMode();
    TestOrigin oldPrimary = startOrigin(PRIMARY_ID, Mode.PRIMARY, instances);
    TestOrigin newPrimary = startOrigin(STANDBY_ID, Mode.REPLICA, instances);

    standby.runSql("SELECT pg_promote()");

    for (TestOrigin origin : List.of(oldPrimary, newPrimary)) {
      TestOrigin.waitUntil(() -> origin.hasProblem(Problem.SECOND_PRIMARY));
      assertThat(origin.canProbe()).isFalse();
    }
    server.stop();
    TestOrigin.waitUntil(() -> canCommit(newPrimary));
  }

  @Test
  void switchesOverAndBackWhileAnotherStandbyIsDown() throws Exception {
    selectFencedMode();
    LocalServer stopped = registerResource(server.createStandby(findFreePort()));
    // The shared server must keep its timeline, so two of its copies take turns.
    standby.runSql("SELECT pg_promote()");
    LocalServer second = registerResource(standby.createStandby(findFreePort()));
    second.start();
    instances =
        List.of(
            createInstance(PRIMARY_ID, standby),
            createInstance(STANDBY_ID, second),
            createInstance("replica-2", stopped));
    TestOrigin firstOrigin = startOrigin(PRIMARY_ID, Mode.PRIMARY, instances);
    TestOrigin secondOrigin = startOrigin(STANDBY_ID, Mode.REPLICA, instances);
    LogPosition start = firstOrigin.probe();

    switchOver(standby, second);
    TestOrigin.waitUntil(() -> canCommit(secondOrigin));
    firstOrigin.waitForMode(Mode.REPLICA);
    switchOver(second, standby);

    TestOrigin.waitUntil(() -> canCommit(firstOrigin));
    assertThat(firstOrigin.readText("product:1")).contains("\"price\":12");
    assertThat(firstOrigin.getLineage().containsPosition(start)).isTrue();
  }

  @Test
  void endsCallsToSilentPrimaryOnceItsSuccessorAnswers() throws SQLException {
    selectFencedMode();
    TestOrigin oldPrimary = startOrigin(PRIMARY_ID, Mode.PRIMARY, instances);
    TestOrigin newPrimary = startOrigin(STANDBY_ID, Mode.REPLICA, instances);

    runWhilePaused(
        server,
        () -> {
          var probe = oldPrimary.<LogPosition>startCall(Database::probe);
          standby.runSql("SELECT pg_promote()", "UPDATE product SET price = 12");

          TestOrigin.waitUntil(() -> canCommit(newPrimary));
          assertThatThrownBy(probe::join).message().doesNotContain("timeout_ms=15000");
          TestOrigin.waitUntil(() -> STANDBY_ID.equals(oldPrimary.getState().primaryId()));
        });
  }

  @Test
  void refusesBothServersAfterRevertedSuccessorReturns() throws Exception {
    closeResource(startOrigin(PRIMARY_ID, Mode.PRIMARY, instances));
    waitForReplay(standby, server);
    server.crash();
    standby.runSql("SELECT pg_promote()", CONFIRM_SQL);
    standby.crash();
    server.start();
    TestOrigin primary = startOrigin(PRIMARY_ID, Mode.PRIMARY, instances);
    primary.commit(TestOrigin.createWrite("product:1", null));

    standby.start();
    TestOrigin origin = startOrigin(STANDBY_ID, Mode.UNAVAILABLE, instances);

    TestOrigin.waitUntil(() -> origin.hasProblem(Problem.SECOND_PRIMARY));
    TestOrigin.waitUntil(() -> primary.hasProblem(Problem.SECOND_PRIMARY));
    assertThat(origin.canProbe()).as("probe of a server that lacks a commit").isFalse();
    standby.crash();
    server.runSql(CONFIRM_SQL);
    TestOrigin.waitUntil(primary::canProbe);
  }

  @Test
  void refusesProbesAfterPromotedStandbyReturnsToRecovery() throws IOException {
    standby.runSql("SELECT pg_promote()", CONFIRM_SQL, "UPDATE product SET price = 12");
    restartInRecovery(standby);

    TestOrigin origin = startOrigin(PRIMARY_ID, Mode.UNAVAILABLE, instances);

    TestOrigin.waitUntil(() -> origin.hasProblem(Problem.LATER_TIMELINE));
    assertThat(origin.canProbe()).isFalse();
  }

  /** Without a shared archive, both promotions choose timeline 2. */
  @Test
  void refusesProbesWhileOtherServerWritesTimelineWithSameNumber() throws Exception {
    LocalServer other = startStandby();
    other.runSql("SELECT pg_promote()", CONFIRM_SQL);
    standby.runSql("SELECT pg_promote()", CONFIRM_SQL);

    TestOrigin origin =
        startOrigin(
            STANDBY_ID,
            Mode.UNAVAILABLE,
            List.of(instances.getLast(), createInstance("replica-2", other)));

    TestOrigin.waitUntil(() -> origin.hasProblem(Problem.SECOND_PRIMARY));
    assertThat(origin.canProbe()).isFalse();
  }

  @Test
  void servesNoUnpromotableServerAndIgnoresItsPromotion() {
    instances =
        List.of(instances.getFirst(), new Instance(STANDBY_ID, instances.getLast().url(), false));
    TestOrigin primary = startOrigin(PRIMARY_ID, Mode.PRIMARY, instances);
    TestOrigin origin = startOrigin(STANDBY_ID, Mode.REPLICA, instances);

    standby.runSql("SELECT pg_promote()", CONFIRM_SQL);

    TestOrigin.waitUntil(() -> origin.hasProblem(Problem.UNPROMOTABLE));
    waitForPolls(standby);
    assertThat(canCommit(primary)).isTrue();
    server.crash();
    TestOrigin.waitUntil(() -> !primary.canProbe());
    assertThat(origin.canProbe()).isFalse();
  }

  private void selectFencedMode() throws SQLException {
    FailoverMode.FENCED.store(connection);
    waitForReplay(standby, server);
  }

  /** Stops {@code primary}, promotes {@code successor}, writes to it and makes the other follow. */
  private static void switchOver(LocalServer primary, LocalServer successor) throws IOException {
    waitForReplay(successor, primary);
    String url = successor.getUrl();
    primary.changeSetting("primary_slot_name", "");
    primary.changeSetting(
        "primary_conninfo",
        "host=127.0.0.1 user=postgres port=%d password=%s"
            .formatted(new JdbcUrl(url).getPort(), url.substring(url.lastIndexOf('=') + 1)));
    successor.changeSetting("wal_keep_size", "64MB");
    primary.stop();
    successor.runSql("SELECT pg_promote()", "UPDATE product SET price = price + 1 WHERE id = 1");
    Files.createFile(primary.getDirectory().resolve("data/standby.signal"));
    primary.start();
  }

  /** Waits until an origin has read whether the writable {@code target} needs a confirmation. */
  private static void waitForPolls(LocalServer target) {
    String query =
        """
        SELECT pg_stat_get_numscans('fencecache.history'::regclass)
             + pg_stat_get_numscans('fencecache.history_pkey'::regclass)
             + pg_stat_get_numscans('fencecache.history_single_row'::regclass)
        """;
    try (Connection session = target.openConnection()) {
      long firstCount = queryLong(session, query);
      TestOrigin.waitUntil(() -> queryLong(session, query) > firstCount + 20);
    } catch (SQLException e) {
      throw new IllegalStateException(e);
    }
  }

  /**
   * Returns the outcome of a write to {@code product:1} that {@code origin} accepts before the
   * standby's promotion, and that PostgreSQL runs after it.
   */
  private String commitAfterPromotion(TestOrigin origin, String value) throws SQLException {
    Connection blocker = blockWrites("product");
    origin.probe();
    var commit =
        origin.startCommit(
            TestOrigin.createTransaction(TestOrigin.createWrite("product:1", value)));
    waitForBlockedSession();
    standby.runSql("SELECT pg_promote()");
    TestOrigin.waitUntil(() -> origin.hasProblem(Problem.SECOND_PRIMARY));
    blocker.commit();
    return commit
        .handle((_, failure) -> failure == null ? "acknowledged" : failure.getMessage())
        .join();
  }
}
