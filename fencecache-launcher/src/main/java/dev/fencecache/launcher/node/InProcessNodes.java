package dev.fencecache.launcher.node;

import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.runtime.InjectedFaults;
import dev.fencecache.launcher.config.ClusterConfig;
import dev.fencecache.launcher.config.ConfigFile;
import dev.fencecache.launcher.config.Deployment;
import dev.fencecache.launcher.config.MemberConfig;
import dev.fencecache.launcher.config.Topology;
import dev.fencecache.launcher.process.Polling;
import dev.fencecache.launcher.process.PortReservation;
import dev.fencecache.server.admin.NodeState;
import dev.fencecache.store.StoreNode;
import dev.fencecache.store.instance.StoreSettings;
import dev.fencecache.transport.NettyRuntime;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Predicate;

/** Runs members of a deployment in this JVM, with an in-memory database as the primary. */
final class InProcessNodes implements AutoCloseable {

  static final Duration START_TIMEOUT = Duration.ofSeconds(60);

  private final Deque<Node> nodes = new ArrayDeque<>();

  /** Starts the members that pass {@code filter}, and waits until they serve. */
  InProcessNodes(Deployment deployment, Predicate<MemberConfig> filter) {
    try {
      for (MemberConfig member : deployment.config().members()) {
        if (filter.test(member)) {
          nodes.add(
              new Node(
                  deployment,
                  member.id(),
                  deployment.configFile().resolveSibling(member.id()),
                  InjectedFaults.NONE,
                  InProcessNodes::startServer));
        }
      }
      if (!Polling.waitUntil(
          START_TIMEOUT,
          () -> nodes.stream().allMatch(node -> node.getState() == NodeState.SERVING))) {
        throw new IllegalStateException(
            "the nodes are not serving after timeout=" + START_TIMEOUT.toSeconds() + " s");
      }
    } catch (RuntimeException e) {
      close();
      throw e;
    }
  }

  /** Writes into {@code directory} a deployment that this class can run. */
  static Deployment createDeployment(
      Path directory, Topology topology, ClusterConfig.Builder settings, PortReservation ports) {
    return Deployment.save(
        directory.resolve(ConfigFile.DEFAULT_NAME),
        settings.members(topology.createLoopbackMembers(ports.getPorts().iterator())).build());
  }

  @Override
  public void close() {
    while (!nodes.isEmpty()) {
      nodes.removeLast().close();
    }
  }

  private static RoleServer startServer(NodeEnvironment environment) {
    if (environment.member().role() != Role.PRIMARY_GROUP) {
      return RoleFactory.startServer(environment);
    }
    NettyRuntime runtime = environment.runtime();
    StoreSettings settings =
        StoreSettings.withReadCapacity(environment.getConfig().primaryReadsPerS());
    return new OriginServer(
        environment,
        RoleFactory.adaptStore(runtime.call(() -> StoreNode.startInMemory(runtime, settings))));
  }
}
