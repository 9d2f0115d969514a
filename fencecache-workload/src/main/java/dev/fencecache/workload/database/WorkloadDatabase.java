package dev.fencecache.workload.database;

import dev.fencecache.launcher.LocalCluster;
import dev.fencecache.launcher.config.ClusterConfig;
import dev.fencecache.launcher.config.Topology;
import dev.fencecache.workload.process.ManagedProcess;
import dev.fencecache.workload.traffic.Table;
import java.nio.file.Path;

/** The database behind the origins of a run on one machine. */
public interface WorkloadDatabase extends AutoCloseable {
  /**
   * Starts the database's own servers, if it has any, and creates the cluster without starting it.
   *
   * @param topology the node counts for the built-in store
   */
  LocalCluster createCluster(Path dataDirectory, Topology topology, ClusterConfig.Builder settings);

  /** Stores the initial rows. Runs once every node serves. */
  default void loadTable(Table table, DatabaseClient client) {
    TableLoader.loadTable(table, client);
  }

  /** Extends the faults and samples of {@code node} to the database server beside it, if any. */
  default ManagedProcess wrapNode(ManagedProcess node) {
    return node;
  }

  @Override
  default void close() {}
}
