package dev.fencecache.workload.system;

import dev.fencecache.launcher.config.ClusterConfig;
import dev.fencecache.launcher.config.Deployment;
import dev.fencecache.launcher.config.Topology;
import dev.fencecache.workload.format.Workload;
import dev.fencecache.workload.generator.SystemClient;
import dev.fencecache.workload.process.ManagedProcess;

/** A cache in front of the run's database. */
public interface SystemUnderTest {
  /** Throws {@link InvalidWorkloadException} if the system cannot run {@code workload}. */
  default void checkSupport(Workload workload) {}

  /** Returns the fencecache nodes that the system needs. */
  Topology createTopology(Workload workload);

  /** Divides the workload's cache memory among the system's processes. */
  MemoryBudget divideMemory(Workload workload, long totalBytes);

  /**
   * Lists the system's own cache servers at the addresses of the cache nodes, and returns the
   * configuration without those nodes.
   */
  default ClusterConfig planRemoteServers(Deployment deployment) {
    return deployment.config();
  }

  /** Lists the system's own cache servers at free loopback ports. */
  default void planLocalServers(Workload workload, Deployment deployment) {}

  /** Starts one of the servers that were listed. */
  default ManagedProcess startServer(
      Workload workload, MemoryBudget memory, Deployment deployment, ServerAddress address) {
    throw new IllegalArgumentException("the planned system has no server with id=" + address.id());
  }

  /** Kills the servers that {@link #startServer} started. */
  default void stopServers() {}

  SystemClient connectClient(ClientEnvironment environment);
}
