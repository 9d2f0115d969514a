package dev.fencecache.workload.postgres;

import dev.fencecache.launcher.LocalCluster;
import dev.fencecache.launcher.config.ClusterConfig;
import dev.fencecache.launcher.config.Deployment;
import dev.fencecache.launcher.config.PostgresConfig;
import dev.fencecache.launcher.config.Topology;
import dev.fencecache.postgres.local.LocalServer;
import dev.fencecache.workload.database.DatabaseClient;
import dev.fencecache.workload.database.WorkloadDatabase;
import dev.fencecache.workload.format.Fault;
import dev.fencecache.workload.format.Workload;
import dev.fencecache.workload.process.ManagedProcess;
import dev.fencecache.workload.traffic.Table;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Runs a workload on a real PostgreSQL primary and one standby per replica. */
public final class PostgresWorkloadDatabase implements WorkloadDatabase {
  private final Workload workload;
  private final boolean installed;
  private final ServerGroup group;
  private @Nullable Deployment deployment;

  public PostgresWorkloadDatabase(Workload workload, boolean installed) {
    this.installed = installed;
    this.workload = workload;
    this.group =
        new ServerGroup(workload.topology().replicaCount(), new Table(workload).computeByteCount());
  }

  @Override
  public LocalCluster createCluster(
      Path dataDirectory, Topology topology, ClusterConfig.Builder settings) {
    try {
      LocalServer primary = group.startPrimary(SqlWriter.countAllConnections(workload));
      try (Connection connection = primary.openConnection()) {
        WorkloadSchema.selectSchema(workload, installed)
            .createTables(connection, new Table(workload));
        if (installed) {
          ServerGroup.selectFailoverMode(workload).store(connection);
        }
      }
      group.startStandbys();
      if (workload.hasFault(Fault.Kind.PROMOTE)) {
        group.requireAllStandbys();
      }
      LocalCluster cluster = group.createCluster(dataDirectory, topology, settings);
      deployment = cluster.getDeployment();
      SqlWriter.redirectWriters(deployment, primary.getUrl());
      return cluster;
    } catch (IOException | SQLException e) {
      throw new IllegalStateException("PostgreSQL could not be prepared: " + e.getMessage(), e);
    }
  }

  /** The rows were loaded before the standbys were copied. */
  @Override
  public void loadTable(Table rows, DatabaseClient client) {}

  @Override
  public ManagedProcess wrapNode(ManagedProcess node) {
    int index =
        PostgresConfig.listOriginIds(Objects.requireNonNull(deployment).config())
            .indexOf(node.getId());
    return index < 0 ? node : new PostgresNode(node, group.getServers().get(index), deployment);
  }

  @Override
  public void close() {
    group.close();
  }
}
