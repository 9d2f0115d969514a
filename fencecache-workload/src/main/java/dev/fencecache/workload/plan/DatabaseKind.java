package dev.fencecache.workload.plan;

import dev.fencecache.launcher.Lifetime;
import dev.fencecache.launcher.LocalCluster;
import dev.fencecache.launcher.config.ClusterConfig;
import dev.fencecache.launcher.config.Deployment;
import dev.fencecache.workload.database.DatabaseServers;
import dev.fencecache.workload.database.WorkloadDatabase;
import dev.fencecache.workload.format.EnumNames;
import dev.fencecache.workload.format.Fault;
import dev.fencecache.workload.format.InvalidWorkloadException;
import dev.fencecache.workload.format.Workload;
import dev.fencecache.workload.generator.TransactionWriter;
import dev.fencecache.workload.postgres.MachineServers;
import dev.fencecache.workload.postgres.PostgresWorkloadDatabase;
import dev.fencecache.workload.postgres.ReceiptResolver;
import dev.fencecache.workload.postgres.SqlWriter;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The values of {@code --database}. */
public enum DatabaseKind {
  BUILTIN,
  POSTGRES;

  /**
   * Returns the database's part in the runner's process.
   *
   * @param installed whether fencecache is installed in it
   */
  public WorkloadDatabase createDatabase(Workload workload, boolean installed) {
    return switch (this) {
      case BUILTIN ->
          (directory, topology, settings) ->
              LocalCluster.create(directory, topology, settings, Lifetime.OWNED);
      case POSTGRES -> new PostgresWorkloadDatabase(workload, installed);
    };
  }

  /** Returns the configuration for a run on many machines, and stores the secrets that it needs. */
  public ClusterConfig planRemoteServers(Deployment deployment) {
    return this == BUILTIN ? deployment.config() : MachineServers.planServers(deployment);
  }

  /** Starts the planned servers behind the origins among {@code nodeIds}. */
  public DatabaseServers startServers(
      Workload workload, Deployment deployment, List<String> nodeIds, boolean installed) {
    return this == BUILTIN
        ? new DatabaseServers() {}
        : new MachineServers(workload, deployment, nodeIds, installed);
  }

  /** Returns a load generator's writer for {@code sql_share}, if the database has SQL. */
  public Optional<TransactionWriter> createSqlWriter(
      Workload workload, Deployment deployment, boolean installed) {
    return switch (this) {
      case BUILTIN -> Optional.empty();
      case POSTGRES -> Optional.of(new SqlWriter(workload, deployment, installed));
    };
  }

  /** Returns a resolver if the SQL writers' receipts get their versions only after the run. */
  public Optional<ReceiptResolver> createReceiptResolver(
      Workload workload, Deployment deployment, boolean installed) {
    return this == POSTGRES && installed
        ? ReceiptResolver.createResolver(workload, deployment)
        : Optional.empty();
  }

  /** Returns whether a write's version is the position of its outbox record. */
  public boolean hasExactPositions() {
    return this == BUILTIN;
  }

  /** Throws {@link InvalidWorkloadException} if {@code workload} needs another database. */
  public void checkSupport(Workload workload) {
    if (this != BUILTIN) {
      return;
    }
    if (workload.keyspace().catalog()) {
      throw new InvalidWorkloadException("a catalog requires --database postgres");
    }
    if (workload.hasFault(Fault.Kind.PROMOTE)) {
      throw new InvalidWorkloadException("a fault of type promote requires --database postgres");
    }
  }

  /** Returns the addresses of the database's own servers, by the id of the origin beside each. */
  public Map<String, InetSocketAddress> listServerAddresses(Deployment deployment) {
    return this == BUILTIN ? Map.of() : MachineServers.listAddresses(deployment);
  }

  @Override
  public String toString() {
    return EnumNames.formatName(this);
  }
}
