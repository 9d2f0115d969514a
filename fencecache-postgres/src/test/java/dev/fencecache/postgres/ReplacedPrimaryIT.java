package dev.fencecache.postgres;

import static dev.fencecache.postgres.TestOrigin.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.database.DatabaseState.Mode;
import dev.fencecache.postgres.failover.FailoverMode;
import dev.fencecache.postgres.failover.PrimaryStatus;
import dev.fencecache.postgres.failover.Problem;
import dev.fencecache.postgres.jdbc.Sql;
import dev.fencecache.postgres.local.LocalServer;
import java.io.IOException;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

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
  void changesLineageAtConfirmationAndPassesItToPromotedCopy() throws IOException, SQLException {
    String originalId = fetchLineageId(server);
    server.runSql(CONFIRM_SQL);
    String confirmedId = fetchLineageId(server);
    LocalServer standby = startStandby();
    standby.runSql("SELECT pg_promote()");

    assertThat(fetchLineageId(standby)).isEqualTo(confirmedId).isNotEqualTo(originalId);
  }

  private static String fetchLineageId(LocalServer primary) throws SQLException {
    try (Connection session = DriverManager.getConnection(primary.getUrl())) {
      return PrimaryStatus.decodeRow(Sql.queryRow(session, PrimaryStatus.QUERY)).lineageId();
    }
  }

  private static void restartPrimary(TestOrigin origin) throws IOException {
    server.stop();
    waitUntil(() -> origin.hasProblem(Problem.UNREACHABLE));
    server.start();
  }
}
