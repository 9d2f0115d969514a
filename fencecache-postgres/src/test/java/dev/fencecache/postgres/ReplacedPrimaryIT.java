package dev.fencecache.postgres;

import static dev.fencecache.postgres.TestOrigin.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fencecache.core.database.DatabaseState.Mode;
import dev.fencecache.postgres.failover.FailoverMode;
import dev.fencecache.postgres.failover.PrimaryLocator;
import dev.fencecache.postgres.failover.PrimaryStatus;
import dev.fencecache.postgres.failover.Problem;
import dev.fencecache.postgres.failover.Term;
import dev.fencecache.postgres.jdbc.Sql;
import dev.fencecache.postgres.local.LocalServer;
import java.io.IOException;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An origin refuses a server that shows, or has shown, that it is no longer the primary. */
class ReplacedPrimaryIT extends PostgresFixture {
  @BeforeEach
  void installProduct() throws SQLException {
    installTable("product");
    FailoverMode.FENCED.store(connection);
  }

  @Test
  void refusesIdlePrimaryWhileItIsReadOnly() {
    TestOrigin origin = startPrimaryOrigin();
    waitUntil(() -> origin.getCounterValue("postgres_skipped_rounds_total") > 0);

    server.changeSetting("default_transaction_read_only", "on");
    try {
      waitUntil(() -> !origin.canProbe() && origin.hasProblem(Problem.READ_ONLY));
    } finally {
      server.changeSetting("default_transaction_read_only", "off");
    }

    waitUntil(origin::canProbe);
    assertThat(origin.readText("product:1")).contains("10");
  }

  @Test
  void refusesReplacedPrimaryAfterItsRestartUntilItIsConfirmed() throws IOException {
    LocalServer standby = startStandby();
    TestOrigin origin =
        startOrigin(
            PRIMARY_ID,
            Mode.PRIMARY,
            List.of(createInstance(PRIMARY_ID, server), createInstance("replica-1", standby)));
    standby.runSql("SELECT pg_promote()");
    waitUntil(() -> origin.hasProblem(Problem.SECOND_PRIMARY));
    standby.stop();

    restartPrimary(origin);
    waitUntil(() -> origin.canProbe() || origin.hasProblem(Problem.REPLACED));

    assertThat(origin.canProbe()).as("probe of the replaced primary").isFalse();
    server.runSql(CONFIRM_SQL);
    waitUntil(origin::canProbe);
    restartPrimary(origin);
    waitUntil(origin::canProbe);
  }

  @Test
  void refusesServerInWhichOtherOriginHasStoredSuccessor() throws IOException {
    // It lists no other server, so it never sees the successor.
    TestOrigin origin = startPrimaryOrigin();
    LocalServer standby = startStandby();
    TestOrigin witness =
        startOrigin(
            "replica-1",
            Mode.REPLICA,
            List.of(createInstance(PRIMARY_ID, server), createInstance("replica-1", standby)));
    server.stop();
    try {
      standby.runSql("SELECT pg_promote()");
      waitUntil(witness::canProbe);
      standby.stop();
    } finally {
      server.start();
    }
    waitUntil(() -> origin.hasProblem(Problem.REPLACED));

    var locator =
        new PrimaryLocator(
            List.of(createInstance(PRIMARY_ID, server)), null, _ -> Optional.empty());
    assertThatThrownBy(locator::findPrimary).hasMessageContaining("was replaced by");
    server.runSql(CONFIRM_SQL);
    assertThat(locator.findPrimary().nodeId()).isEqualTo(PRIMARY_ID);
    waitUntil(origin::canProbe);
  }

  @Test
  void startsTermAtPromotionAndConfirmationButNotAtRestart() throws IOException {
    LocalServer first = startStandby();
    LocalServer second = startStandby();
    var termNumbers = new ArrayList<>(List.of(fetchStatus(server).term().number()));
    for (LocalServer standby : List.of(first, second)) {
      standby.runSql("SELECT pg_promote()");
      assertThat(fetchStatus(standby).term().number()).isGreaterThan(termNumbers.getFirst());
      standby.runSql("SELECT fencecache.accept_timeline()");
      termNumbers.add(fetchStatus(standby).term().number());
    }
    server.runSql(CONFIRM_SQL);
    termNumbers.add(fetchStatus(server).term().number());
    first.stop();
    first.start();
    first.runSql("SELECT fencecache.accept_timeline()");

    assertThat(termNumbers).isSorted().doesNotHaveDuplicates();
    assertThat(fetchStatus(first).term().number()).isEqualTo(termNumbers.get(1));
  }

  @Test
  void confirmsServerWhoseSuccessorHasLaterClock() {
    server.runSql("UPDATE fencecache.history SET successor_term = term_base + 3600e6", CONFIRM_SQL);

    PrimaryStatus status = fetchStatus(server);
    assertThat(status.term().number()).isGreaterThan(status.storedSuccessor().termNumber());
  }

  @Test
  void ordersPromotedCopyAfterSourceWhoseClockWasAhead() throws IOException {
    server.runSql("UPDATE fencecache.history SET term_base = term_base + 3600e6");
    Term source = fetchStatus(server).term();
    LocalServer standby = startStandby();

    standby.runSql("SELECT pg_promote()", CONFIRM_SQL);

    Term promoted = fetchStatus(standby).term();
    assertThat(promoted.number()).isGreaterThan(promoted.knownNumber());
    assertThat(promoted.knownNumber()).isEqualTo(source.number() + 1);
    assertThat(promoted.startMicros()).isBetween(source.startMicros() + 1, source.number());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void startsNoTermAtFirstRoundAfterRestartOfPromotedServer(boolean isCrash) throws IOException {
    LocalServer standby = startStandby();
    // A crash recovery replays this commit.
    standby.runSql("SELECT pg_promote()", "CREATE TABLE replayed ()");
    Term promoted = fetchStatus(standby).term();
    if (isCrash) {
      standby.crash();
    } else {
      standby.stop();
    }
    standby.start();

    standby.runSql("SELECT fencecache.accept_timeline()");

    assertThat(fetchStatus(standby).term()).isEqualTo(promoted);
    assertThat(promoted.number()).isGreaterThan(fetchStatus(server).term().number());
  }

  private static PrimaryStatus fetchStatus(LocalServer primary) {
    try (Connection session = DriverManager.getConnection(primary.getUrl())) {
      return PrimaryStatus.decodeRow(Sql.queryRow(session, PrimaryStatus.QUERY));
    } catch (SQLException e) {
      throw new IllegalStateException(e);
    }
  }

  private static void restartPrimary(TestOrigin origin) throws IOException {
    server.stop();
    waitUntil(() -> origin.hasProblem(Problem.UNREACHABLE));
    server.start();
  }
}
