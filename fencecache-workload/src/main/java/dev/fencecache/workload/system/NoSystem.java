package dev.fencecache.workload.system;

import dev.fencecache.launcher.config.ClusterConfig;
import dev.fencecache.launcher.config.Deployment;
import dev.fencecache.launcher.config.Topology;
import dev.fencecache.workload.format.Fault;
import dev.fencecache.workload.format.InvalidWorkloadException;
import dev.fencecache.workload.format.Workload;
import dev.fencecache.workload.generator.ResultHandler;
import dev.fencecache.workload.generator.SystemClient;
import dev.fencecache.workload.traffic.Request;

/** The control of a run on PostgreSQL. Its workload has only writes in plain SQL. */
public final class NoSystem implements SystemUnderTest, SystemClient {
  @Override
  public void checkSupport(Workload workload) {
    if (workload.hasFault(Fault.Kind.PROMOTE)) {
      throw new InvalidWorkloadException("--system none supports no fault of type promote");
    }
  }

  @Override
  public Topology createTopology(Workload workload) {
    return new Topology(Topology.PRIMARY_GROUP_SIZE, workload.topology().replicaCount(), 0, 0, 0);
  }

  @Override
  public MemoryBudget divideMemory(Workload workload, long totalBytes) {
    return MemoryBudget.divideMemory(workload.topology(), totalBytes, false);
  }

  @Override
  public ClusterConfig planRemoteServers(Deployment deployment) {
    return deployment.config();
  }

  @Override
  public SystemClient connectClient(ClientEnvironment environment) {
    return this;
  }

  @Override
  public void readKeys(Request.Read read, ResultHandler handler) {
    throw new IllegalStateException("--system=none has no cache for request=" + read);
  }

  @Override
  public void commitTransaction(Request.Commit commit, ResultHandler handler) {
    throw new IllegalStateException("--system=none has no cache for request=" + commit);
  }
}
