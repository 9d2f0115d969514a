package dev.fencecache.cli.scenario;

import static dev.fencecache.cli.scenario.OpenLoopLoad.startReads;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.cli.CommandResult;
import dev.fencecache.launcher.Lifetime;
import dev.fencecache.launcher.LocalCluster;
import dev.fencecache.launcher.config.ClusterConfig;
import dev.fencecache.launcher.config.PostgresConfig;
import dev.fencecache.launcher.config.Topology;
import dev.fencecache.launcher.process.OwnedProcesses;
import dev.fencecache.launcher.process.Polling;
import dev.fencecache.postgres.jdbc.Sql;
import dev.fencecache.postgres.local.LocalServer;
import dev.fencecache.server.admin.NodeStatus;
import dev.fencecache.transport.PortReservation;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Like {@link StoreScenarioIT}, for the failures that need open transactions or SQL errors. */
class PostgresScenarioIT {
  private static final String CACHE_ID = "cache-1";
  private static final int HOT_READS_PER_SECOND = 5000;
  private static final int OUTAGE_SECONDS = 10;

  private static PortReservation ports;
  private static LocalServer server;
  private static LocalCluster nodes;
  private static ScenarioCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    ports = PortReservation.reserve(1);
    server =
        LocalServer.createPrimary(OwnedProcesses::start, ports.getPorts().getFirst(), List.of());
    server.start();
    // A superuser's reads cannot be made to fail by revoking a privilege.
    String url = server.getUrl().replace("user=postgres", "user=shop");
    server.runSql(
        "CREATE ROLE shop LOGIN PASSWORD "
            + Sql.quoteLiteral(url.substring(url.lastIndexOf('=') + 1)),
        "ALTER DATABASE postgres OWNER TO shop",
        "CREATE TABLE product (id integer PRIMARY KEY, body bytea NOT NULL)",
        "ALTER TABLE product OWNER TO shop");
    CommandResult.runCommand(
            "postgres", "install", "--url", url, "--table=product", "--value-column=body")
        .assertSuccess();
    nodes =
        LocalCluster.create(
            directory,
            new Topology(1, 0, 1, 1, 0),
            ClusterConfig.builder().postgres(new PostgresConfig(List.of())),
            Lifetime.OWNED);
    PostgresConfig.writeUrls(nodes.getDeployment().secrets(), List.of(url));
    cluster = new ScenarioCluster(nodes);
  }

  @AfterEach
  void assertRecovery() {
    cluster.assertRecovery();
  }

  @AfterAll
  static void stopCluster() {
    try (var _ = ports;
        var _ = server;
        var _ = nodes;
        var _ = cluster) {
      // Closes those that exist.
    }
  }

  @Test
  void invalidatesWriteThatCommitsAfterLaterOneWasDelivered() throws SQLException {
    TrackedRow lateRow = cluster.createRow();
    TrackedRow rolledBackRow = cluster.createRow();
    TrackedRow promptRow = cluster.createRow();
    var rows = List.of(lateRow, rolledBackRow, promptRow);
    cluster.loadRows(rows);
    try (var _ = startReads(cluster.reader, 200, rows);
        Connection late = server.openConnection();
        Connection rolledBack = server.openConnection()) {
      beginUpdate(late, lateRow, "v1");
      beginUpdate(rolledBack, rolledBackRow, "uncommitted");
      commitUpdate(promptRow, "v1");
      // The stream has now passed a write that began after both open transactions wrote.
      cluster.waitUntilCached(promptRow, "v1");
      Polling.sleep(Duration.ofSeconds(15));
      cluster.waitUntilCached(lateRow, "v0");

      commitTransaction(late, lateRow, "v1");
      cluster.waitUntilCached(lateRow, "v1");
      rolledBack.rollback();
      commitUpdate(promptRow, "v2");

      cluster.waitUntilCached(promptRow, "v2");
      cluster.waitUntilCached(rolledBackRow, "v0");
    }
  }

  @Test
  void databaseErrorsOnHotKeyCauseNoStampedeAndEvictNothing() {
    TrackedRow hotRow = cluster.createRow();
    cluster.loadRows(List.of(hotRow));
    try (var _ = startReads(cluster.reader, HOT_READS_PER_SECOND, List.of(hotRow))) {
      // A commit needs the revoked privilege too.
      cluster.runWithoutCommitLoad(
          () -> {
            ScenarioCluster.waitUntil(
                "an entry for every row",
                () ->
                    cluster.rows.stream()
                        .allMatch(row -> cluster.protocol.findEntry(row).isPresent()));
            server.runSql("SELECT fencecache.trust_catalog(); REVOKE SELECT ON product FROM shop");
            try {
              commitUpdate(hotRow, "v1");
              assertLoadIsBoundedDuringErrors(hotRow);
            } finally {
              server.runSql("GRANT SELECT ON product TO shop");
            }
          });

      cluster.waitUntilCached(hotRow, "v1");
      cluster.assertRecovery();
    }
  }

  private static void assertLoadIsBoundedDuringErrors(TrackedRow hotRow) {
    double databaseReadCount = cluster.sumOriginMetric("database_reads_total");
    for (int second = 0; second < OUTAGE_SECONDS; second++) {
      Polling.sleep(Duration.ofSeconds(1));
      NodeStatus status = cluster.fetchStatus(CACHE_ID);
      assertThat(status.getMetric("leases")).isLessThanOrEqualTo(4);
      assertThat(status.getMetric("entries")).isGreaterThanOrEqualTo(cluster.rows.size());
    }
    assertThat(cluster.sumOriginMetric("database_reads_total") - databaseReadCount)
        .isStrictlyBetween(0.0, 0.1 * HOT_READS_PER_SECOND * OUTAGE_SECONDS);
    assertThat(cluster.reader.readState(hotRow).join()).isEqualTo(CheckedClient.REFUSED);
    assertThat(server.getDirectory().resolve("server.log"))
        .content()
        .contains("permission denied for table product");
  }

  private static void commitUpdate(TrackedRow row, String state) {
    Assertions.assertDoesNotThrow(
        () -> {
          try (Connection connection = server.openConnection()) {
            beginUpdate(connection, row, state);
            commitTransaction(connection, row, state);
          }
        });
  }

  private static void beginUpdate(Connection connection, TrackedRow row, String state)
      throws SQLException {
    connection.setAutoCommit(false);
    Sql.runStatements(
        connection, "UPDATE product SET body = convert_to(?, 'UTF8') WHERE id = ?", state, row.id);
  }

  private static void commitTransaction(Connection connection, TrackedRow row, String state) {
    row.writeState(
        state,
        _ -> {
          Assertions.assertDoesNotThrow(connection::commit);
          return null;
        });
  }
}
