package dev.fencecache.launcher.node;

import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.runtime.InjectedFaults;
import dev.fencecache.launcher.ClusterDirectory;
import dev.fencecache.launcher.config.Deployment;
import dev.fencecache.launcher.config.MemberConfig;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** The entry point of a process that runs every member of a cluster. */
public final class StandaloneMain {
  /** Takes the position of the node id among the process's arguments. */
  public static final String PROCESS_ID = "standalone";

  /** Each role follows those that it calls. The members stop in the reverse order. */
  private static final List<Role> START_ORDER =
      List.of(Role.PRIMARY_GROUP, Role.REPLICA, Role.RELAY, Role.CACHE, Role.GATEWAY);

  private StandaloneMain() {}

  /** Returns the arguments of {@link #main}. They are a node's, by which {@code down} finds it. */
  public static List<String> createArguments(ClusterDirectory directory) {
    return NodeMain.createArguments(
        directory.getConfigFile(), PROCESS_ID, directory.getNodeDirectory(PROCESS_ID));
  }

  /** Runs the members until SIGTERM or SIGINT, and then exits with 0. */
  public static void main(String[] arguments) {
    NodeMain.runNodes(
        () ->
            createNodes(
                Deployment.load(Path.of(arguments[0])),
                ClusterDirectory.ofNodeDirectory(Path.of(arguments[2]))));
  }

  private static List<Node> createNodes(Deployment deployment, ClusterDirectory directory) {
    var members = new ArrayList<>(deployment.config().members());
    members.sort(Comparator.comparingInt(member -> START_ORDER.indexOf(member.role())));
    var nodes = new ArrayList<Node>();
    for (MemberConfig member : members) {
      nodes.add(
          new Node(
              deployment,
              member.id(),
              directory.getNodeDirectory(member.id()),
              InjectedFaults.NONE,
              RoleFactory::startServer,
              Node.createCodec()));
    }
    return nodes;
  }
}
