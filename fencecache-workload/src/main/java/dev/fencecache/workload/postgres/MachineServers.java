package dev.fencecache.workload.postgres;

import dev.fencecache.core.cluster.Role;
import dev.fencecache.launcher.config.ClusterConfig;
import dev.fencecache.launcher.config.Deployment;
import dev.fencecache.launcher.config.MemberConfig;
import dev.fencecache.launcher.config.PostgresConfig;
import dev.fencecache.launcher.process.OwnedProcesses;
import dev.fencecache.launcher.process.Polling;
import dev.fencecache.postgres.jdbc.JdbcUrl;
import dev.fencecache.postgres.jdbc.Sql;
import dev.fencecache.postgres.local.LocalServer;
import dev.fencecache.workload.database.DatabaseClient;
import dev.fencecache.workload.database.DatabaseServers;
import dev.fencecache.workload.format.Workload;
import dev.fencecache.workload.process.ManagedProcess;
import dev.fencecache.workload.traffic.Table;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/**
 * One machine's PostgreSQL servers in a run on many machines: one beside each origin, with the
 * origin's certificate.
 */
public final class MachineServers implements DatabaseServers {
  private static final String PASSWORD_SECRET = "workload-database.password";
  private static final Duration LOAD_TIMEOUT = Duration.ofMinutes(10);
  private static final Duration POLL_INTERVAL = Duration.ofSeconds(2);

  private final Deployment deployment;
  private final Map<String, LocalServer> serversByNodeId = new ConcurrentHashMap<>();

  /** Starts the servers of those {@code nodeIds} that have one, and waits for all servers. */
  public MachineServers(
      Workload workload, Deployment deployment, List<String> nodeIds, boolean installed) {
    this.deployment = deployment;
    // Deletes the data directories after Ctrl-C too.
    Runtime.getRuntime().addShutdownHook(new Thread(this::close));
    List<String> originIds = PostgresConfig.listOriginIds(deployment.config());
    if (nodeIds.stream().anyMatch(originIds::contains)) {
      ServerGroup.installPostgres();
    }
    try {
      if (nodeIds.contains(originIds.getFirst())) {
        startPrimary(workload, originIds, installed);
      }
      waitForServer(originIds.getFirst());
      List<String> standbyIds = originIds.subList(1, originIds.size());
      for (String nodeId : standbyIds) {
        if (nodeIds.contains(nodeId)) {
          String sourceId = selectSource(workload, originIds, nodeId);
          waitForServer(sourceId);
          startServer(
              nodeId,
              LocalServer.createStandby(
                  OwnedProcesses::start,
                  findAddress(deployment, sourceId),
                  findAddress(deployment, nodeId).getPort(),
                  deployment.secrets().readSecret(PASSWORD_SECRET),
                  "standby_" + originIds.indexOf(nodeId)));
        }
      }
      // The copies of a large table outlast the timeouts of the nodes' start and of the barrier.
      for (String nodeId : standbyIds) {
        waitForServer(nodeId);
      }
    } catch (IOException | SQLException e) {
      close();
      throw new IllegalStateException("PostgreSQL could not be prepared: " + e.getMessage(), e);
    }
  }

  /** Stores the URLs of the servers, and returns the configuration with PostgreSQL's origins. */
  public static ClusterConfig planServers(Deployment deployment) {
    var members = new ArrayList<>(deployment.config().members());
    members.removeAll(
        deployment.config().getMembers(Role.PRIMARY_GROUP).stream()
            .skip(PostgresConfig.PRIMARY_GROUP_SIZE)
            .toList());
    ClusterConfig config =
        ServerGroup.selectPostgres(deployment.config().toBuilder()).members(members).build();
    String password = UUID.randomUUID().toString();
    deployment.secrets().writeSecret(PASSWORD_SECRET, password);
    List<String> urls =
        PostgresConfig.listOriginIds(config).stream()
            .map(
                id ->
                    "jdbc:postgresql://%s/postgres?user=postgres&password=%s&sslmode=%s"
                        .formatted(
                            config.getMember(id).formatAddress(selectPort(config, id)),
                            password,
                            config.tls() ? "require" : "disable"))
            .toList();
    PostgresConfig.writeUrls(deployment.secrets(), urls);
    SqlWriter.redirectWriters(deployment, urls.getFirst());
    return config;
  }

  /** The rows were loaded before the standbys were copied. */
  @Override
  public void loadTable(Table table, DatabaseClient client) {}

  @Override
  public ManagedProcess wrapNode(ManagedProcess node) {
    LocalServer server = serversByNodeId.get(node.getId());
    return server == null ? node : new PostgresNode(node, server, deployment);
  }

  @Override
  public synchronized void close() {
    serversByNodeId.values().forEach(LocalServer::close);
    serversByNodeId.clear();
  }

  /** The servers' ports follow the highest port of any member. */
  private static int selectPort(ClusterConfig config, String originId) {
    int lastPort =
        config.members().stream()
            .flatMap(member -> member.listPorts().stream())
            .max(Integer::compare)
            .orElseThrow();
    return lastPort + 1 + PostgresConfig.listOriginIds(config).indexOf(originId);
  }

  /** Returns the address of each server of a run, by the id of its origin. */
  public static Map<String, InetSocketAddress> listAddresses(Deployment deployment) {
    return PostgresConfig.listOriginIds(deployment.config()).stream()
        .collect(Collectors.toMap(id -> id, id -> findAddress(deployment, id)));
  }

  private static InetSocketAddress findAddress(Deployment deployment, String originId) {
    URI uri =
        URI.create(
            URI.create(PostgresConfig.readUrl(deployment.secrets(), originId))
                .getRawSchemeSpecificPart());
    return InetSocketAddress.createUnresolved(
        deployment.config().getMember(originId).host(), uri.getPort());
  }

  /**
   * Returns the server that a standby follows: its zone's first standby, or else the primary. The
   * WAL then enters each zone once, and the primary's link carries one copy per zone.
   */
  private static String selectSource(Workload workload, List<String> originIds, String standbyId) {
    int zoneCount = workload.topology().zoneCount();
    int standbyIndex = originIds.indexOf(standbyId) - 1;
    return zoneCount == 1 || standbyIndex < zoneCount
        ? originIds.getFirst()
        : originIds.get(1 + standbyIndex % zoneCount);
  }

  private void startPrimary(Workload workload, List<String> originIds, boolean installed)
      throws IOException, SQLException {
    ServerSizes sizes =
        ServerSizes.selectSizes(new Table(workload).computeByteCount(), /* localServerCount= */ 1);
    LocalServer server =
        LocalServer.createPrimary(
            OwnedProcesses::start,
            findAddress(deployment, originIds.getFirst()).getPort(),
            ServerGroup.createSettings(
                sizes, originIds.size(), SqlWriter.countAllConnections(workload)),
            deployment.secrets().readSecret(PASSWORD_SECRET),
            ServerGroup.WAL_SEGMENT_MEBIBYTES);
    sizes.prepareWal(server);
    startServer(originIds.getFirst(), server);
    try (Connection connection = server.openConnection()) {
      WorkloadSchema.selectSchema(workload, installed)
          .createTables(connection, new Table(workload));

      Sql.runStatements(
          connection, "CREATE TABLE barrier (id text PRIMARY KEY, value bytea NOT NULL)");
      if (installed) {
        WorkloadTable.installTable(connection, "barrier", BARRIER_KEY_PREFIX);
        ServerGroup.selectFailoverMode(workload).store(connection);
      }
      Sql.runStatements(connection, "INSERT INTO barrier VALUES ('loaded', '')");
    }
  }

  private void startServer(String nodeId, LocalServer server) throws IOException {
    serversByNodeId.put(nodeId, server);
    Path directory = server.getDirectory().resolve("data");
    var hosts =
        new TreeSet<>(
            List.of(MemberConfig.LOOPBACK_HOST, deployment.config().getMember(nodeId).host()));
    Files.write(
        directory.resolve("postgresql.conf"),
        List.of(
            "listen_addresses = '" + String.join(",", hosts) + "'",
            "ssl = " + deployment.config().tls()),
        StandardOpenOption.APPEND);
    Files.write(
        directory.resolve("pg_hba.conf"), List.of("host all,replication all all scram-sha-256"));
    if (deployment.config().tls()) {
      copyPrivateFile(
          deployment.secrets().getCertificateFile(nodeId), directory.resolve("server.crt"));
      copyPrivateFile(deployment.secrets().getKeyFile(nodeId), directory.resolve("server.key"));
    }
    server.start();
  }

  private static void copyPrivateFile(Path source, Path destination) throws IOException {
    Files.copy(source, destination, StandardCopyOption.REPLACE_EXISTING);
    Files.setPosixFilePermissions(destination, PosixFilePermissions.fromString("rw-------"));
    Files.setOwner(destination, Files.getOwner(destination.resolveSibling("")));
  }

  /** Waits until the server of {@code originId} answers, and has the loaded tables. */
  private void waitForServer(String originId) throws SQLException {
    var url = new JdbcUrl(PostgresConfig.readUrl(deployment.secrets(), originId));
    long deadlineNanos = System.nanoTime() + LOAD_TIMEOUT.toNanos();
    while (true) {
      try (Connection connection = url.openConnection(Duration.ofSeconds(10))) {
        if (!Sql.queryRows(connection, "SELECT id FROM barrier WHERE id = 'loaded'").isEmpty()) {
          return;
        }
        throw new SQLException("the server of node_id=" + originId + " has not loaded its tables");
      } catch (SQLException e) {
        if (System.nanoTime() - deadlineNanos > 0) {
          throw e;
        }
        Polling.sleep(POLL_INTERVAL);
      }
    }
  }
}
