package dev.fencecache.workload.database;

import dev.fencecache.launcher.LocalCluster;
import dev.fencecache.launcher.config.ClusterConfig;
import dev.fencecache.launcher.config.Topology;
import java.nio.file.Path;

/** The database behind the origins of a run on one machine. */
public interface WorkloadDatabase extends DatabaseServers {
  /**
   * Starts the database's own servers, if it has any, and creates the cluster without starting it.
   *
   * @param topology the node counts for the built-in store
   */
  LocalCluster createCluster(Path dataDirectory, Topology topology, ClusterConfig.Builder settings);
}
