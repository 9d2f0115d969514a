package dev.fencecache.workload.run;

import dev.fencecache.core.cluster.Role;
import dev.fencecache.launcher.ClusterDirectory;
import dev.fencecache.launcher.Lifetime;
import dev.fencecache.launcher.LocalCluster;
import dev.fencecache.launcher.config.Deployment;
import dev.fencecache.launcher.process.Polling;
import dev.fencecache.workload.database.DatabaseServers;
import dev.fencecache.workload.format.Workload;
import dev.fencecache.workload.plan.RunPlan;
import dev.fencecache.workload.process.AbsentNode;
import dev.fencecache.workload.process.ManagedProcess;
import dev.fencecache.workload.report.MachineSummary;
import dev.fencecache.workload.system.ServerAddress;
import dev.fencecache.workload.system.SystemUnderTest;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * A server machine's whole part in a run on many machines, from the start of its servers to their
 * end.
 */
public final class ServerRun {
  private static final Duration START_TIMEOUT = Duration.ofMinutes(5);

  private ServerRun() {}

  /**
   * Runs the nodes or peer servers {@code ids}. The machine of the first primary group member loads
   * the table.
   */
  public static void runServers(
      Path dataDirectory, List<String> ids, Path outputDirectory, PrintWriter output)
      throws IOException {
    RunPlan plan = RunPlan.readFrom(dataDirectory);
    Workload workload = plan.options().parseWorkload();
    SystemUnderTest system = plan.options().createSystem();
    Deployment deployment = Deployment.load(new ClusterDirectory(dataDirectory).getConfigFile());
    List<ServerAddress> peerServers =
        ServerAddress.readList(deployment).stream()
            .filter(address -> ids.contains(address.id()))
            .toList();
    var nodeIds = new ArrayList<>(ids);
    peerServers.forEach(address -> nodeIds.remove(address.id()));
    try (var cluster = LocalCluster.open(dataDirectory, Lifetime.OWNED)) {
      cluster.checkNodeIds(nodeIds);
      try (DatabaseServers database =
              plan.options()
                  .database()
                  .startServers(workload, deployment, nodeIds, plan.options().usesOrigins());
          var machine = new MachineRun(dataDirectory, output)) {
        var servers = new ArrayList<ManagedProcess>();
        peerServers.forEach(
            address ->
                servers.add(system.startServer(workload, plan.memory(), deployment, address)));
        if (plan.options().usesOrigins()) {
          cluster.startNodes(nodeIds);
          cluster.waitUntilServing(nodeIds, START_TIMEOUT);
          if (nodeIds.contains(cluster.getNodeIds(Role.PRIMARY_GROUP).getFirst())) {
            machine.loadTable(database::loadTable);
          }
          machine.listNodes(cluster).forEach(node -> servers.add(database.wrapNode(node)));
        } else {
          nodeIds.forEach(
              id ->
                  servers.add(
                      database.wrapNode(new AbsentNode(deployment.config().getMember(id)))));
        }
        MachineSummary summary = machine.runServers(servers, null);
        summary.writeTo(outputDirectory);
        if (nodeIds.stream()
            .map(id -> deployment.config().getMember(id).role())
            .anyMatch(Set.of(Role.PRIMARY_GROUP, Role.REPLICA)::contains)) {
          try (var barrier = new StartBarrier(deployment, plan.options(), null)) {
            barrier.waitForFinishedClients();
          }
        } else {
          Polling.sleep(workload.getTimeout());
        }
      }
    } finally {
      system.stopServers();
    }
  }
}
