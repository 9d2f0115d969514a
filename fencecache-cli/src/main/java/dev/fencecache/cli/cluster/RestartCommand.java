package dev.fencecache.cli.cluster;

import dev.fencecache.cli.common.Console;
import dev.fencecache.cli.common.DataDirectoryOption;
import dev.fencecache.core.cluster.Role;
import dev.fencecache.launcher.LocalCluster;
import dev.fencecache.launcher.MembershipAdmin;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** The {@code restart} command. */
@Command(
    name = "restart",
    description =
        "Restart nodes of the local cluster one at a time, each after the previous one serves.")
public final class RestartCommand implements Runnable {
  @Mixin private final DataDirectoryOption dataDirectory = new DataDirectoryOption();
  @Mixin private final StartTimeoutOption timeoutOption = new StartTimeoutOption();
  @Mixin private final Console console = new Console();

  @Parameters(
      paramLabel = "NODE_ID",
      description = "The nodes to restart. By default, every running node.")
  private @Nullable List<String> nodeIds;

  @Override
  public void run() {
    Duration timeout = timeoutOption.getTimeout();
    try (LocalCluster cluster = dataDirectory.openCluster()) {
      List<String> selectedIds =
          nodeIds != null
              ? nodeIds
              : cluster.getNodeIds().stream()
                  .filter(nodeId -> cluster.findProcess(nodeId).isPresent())
                  .toList();
      cluster.checkNodeIds(selectedIds);
      if (selectedIds.isEmpty()) {
        throw new IllegalStateException(
            "no node is running; start the cluster with `fencecache up`");
      }
      if (nodeIds == null && cluster.getConfig().postgres() == null) {
        selectedIds =
            sortStoreNodes(
                selectedIds,
                nodeId -> cluster.getConfig().getMember(nodeId).role(),
                cluster.findLeader().orElse(null));
      }
      for (String nodeId : selectedIds) {
        MembershipAdmin.checkQuorumWithout(cluster.getDeployment(), nodeId);
        cluster.stopNode(nodeId);
        cluster.startNode(nodeId);
        cluster.waitUntilServing(List.of(nodeId), timeout);
        console.printLine("Restarted: %s", nodeId);
      }
    }
  }

  /**
   * Returns the order of an upgrade. Replicas must be able to read what the members write, and only
   * the leader of an earlier release is certain to have the acknowledged writes.
   */
  static List<String> sortStoreNodes(
      List<String> nodeIds, Function<String, Role> roleFunction, @Nullable String leaderId) {
    return nodeIds.stream()
        .sorted(
            Comparator.comparingInt(
                nodeId ->
                    switch (roleFunction.apply(nodeId)) {
                      case REPLICA -> 0;
                      case PRIMARY_GROUP -> nodeId.equals(leaderId) ? 2 : 1;
                      default -> 3;
                    }))
        .toList();
  }
}
