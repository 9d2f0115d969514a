package dev.fencecache.workload.system;

import dev.fencecache.launcher.ClusterDirectory;
import dev.fencecache.launcher.config.Topology;
import dev.fencecache.workload.format.Workload;
import dev.fencecache.workload.generator.SystemClient;
import dev.fencecache.workload.process.ManagedProcess;
import java.util.List;

/** A cache in front of the run's database. */
public interface SystemUnderTest {
  /** Throws {@link InvalidWorkloadException} if the system cannot run {@code workload}. */
  default void checkSupport(Workload workload) {}

  /** Returns the fencecache nodes that the system needs. */
  Topology createTopology(Workload workload);

  /** Divides the workload's cache memory among the system's processes. */
  MemoryBudget divideMemory(Workload workload, long totalBytes);

  /** Starts the system's cache servers that are not fencecache nodes. */
  default List<ManagedProcess> startServers(
      Workload workload, MemoryBudget memory, ClusterDirectory directory) {
    return List.of();
  }

  /** Kills the servers that {@link #startServers} started. */
  default void stopServers() {}

  SystemClient connectClient(ClientEnvironment environment);
}
