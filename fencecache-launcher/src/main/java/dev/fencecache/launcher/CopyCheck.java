package dev.fencecache.launcher;

import dev.fencecache.launcher.config.Deployment;
import dev.fencecache.launcher.config.MemberConfig;
import dev.fencecache.server.admin.NodeStatus;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.nio.file.Files;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * Keeps a data directory apart from its copies. They have the same ports and credentials, so a node
 * would accept the commands and the nodes of each.
 */
public final class CopyCheck {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  private CopyCheck() {}

  /**
   * Throws {@link IllegalStateException} if a node of another data directory answers as a member of
   * this one.
   */
  public static void checkNoCopyRuns(ClusterDirectory directory) {
    Map<Boolean, List<RunningNode>> nodesByOwnership =
        RunningNode.listAll().stream()
            .collect(Collectors.partitioningBy(node -> node.belongsTo(directory)));
    var suspectsByPid = new HashMap<Long, RunningNode>();
    var suspectIds = new HashSet<String>();
    for (RunningNode node : nodesByOwnership.getOrDefault(false, List.of())) {
      if (Files.exists(node.getClusterDirectory().getConfigFile())) {
        suspectsByPid.put(node.handle().pid(), node);
        suspectIds.add(node.nodeId());
      }
    }
    nodesByOwnership
        .getOrDefault(true, List.of())
        .forEach(node -> suspectIds.remove(node.nodeId()));
    Deployment deployment = Deployment.load(directory.getConfigFile());
    // The nodes of another PID or mount namespace are not among the suspects.
    String directoryId = directory.readDirectoryId();
    boolean comparesDirectories =
        !directoryId.isEmpty() && nodesByOwnership.getOrDefault(true, List.of()).isEmpty();
    List<MemberConfig> members =
        deployment.config().members().stream()
            .filter(
                member ->
                    suspectIds.contains(member.id())
                        || (comparesDirectories && hasLocalListener(member)))
            .toList();
    // A directory without this credential is no copy of one in which nodes have run.
    if (members.isEmpty() || !deployment.secrets().hasMonitoringCredential()) {
      return;
    }
    // Only an answer shows that the process has these ports, credentials and network namespace.
    try (var adminClient = new AdminClient(deployment)) {
      for (NodeStatus status : adminClient.fetchStatuses(members, TIMEOUT).values()) {
        RunningNode node = suspectsByPid.get(status.pid());
        if (node != null) {
          throw new IllegalStateException(
              "node_id=%s runs from data_directory=%s, which has the same ports and credentials as data_directory=%s; stop that cluster first"
                  .formatted(status.id(), node.getClusterDirectory().root(), directory.root()));
        }
        if (comparesDirectories) {
          String nodeDirectoryId =
              adminClient.fetchDirectoryId(deployment.config().getMember(status.id()));
          if (!nodeDirectoryId.isEmpty() && !nodeDirectoryId.equals(directoryId)) {
            throw new IllegalStateException(
                "node_id=%s runs from another data directory, which has the same ports and credentials as data_directory=%s; stop that cluster first"
                    .formatted(status.id(), directory.root()));
          }
        }
      }
    }
  }

  /** Returns whether the member's admin port is open on this machine. */
  private static boolean hasLocalListener(MemberConfig member) {
    try (var socket = new Socket(Proxy.NO_PROXY)) {
      // Fails for another machine's address.
      socket.bind(new InetSocketAddress(member.host(), 0));
      socket.connect(
          new InetSocketAddress(member.host(), member.adminPort()), (int) TIMEOUT.toMillis());
      return true;
    } catch (IOException e) {
      return false;
    }
  }
}
