package dev.fencecache.launcher.node;

import dev.fencecache.client.FenceCacheClient;
import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.runtime.InjectedFaults;
import dev.fencecache.core.runtime.Permission;
import dev.fencecache.launcher.config.ClusterConfig;
import dev.fencecache.launcher.config.ConfigFile;
import dev.fencecache.launcher.config.Deployment;
import dev.fencecache.launcher.config.FileOperations;
import dev.fencecache.launcher.config.MemberConfig;
import dev.fencecache.launcher.config.Topology;
import dev.fencecache.launcher.process.Polling;
import dev.fencecache.launcher.process.PortReservation;
import dev.fencecache.server.admin.NodeState;
import dev.fencecache.store.StoreNode;
import dev.fencecache.store.instance.StoreSettings;
import dev.fencecache.transport.NettyRuntime;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/**
 * An empty cluster inside this JVM, for the tests of an application: an in-memory database, a relay
 * and a cache node, on free loopback ports. Its rows are lost when it is closed. Thread-safe.
 *
 * <pre>{@code
 * try (var server = InProcessServer.start(); var client = server.createClient()) {
 *   client.commitValue("product:42", bytes);
 * }
 * }</pre>
 */
public final class InProcessServer implements AutoCloseable {
  private static final Topology TOPOLOGY = new Topology(1, 0, 1, 1, 0);
  private static final Duration START_TIMEOUT = Duration.ofSeconds(60);

  private final PortReservation ports = PortReservation.reserve(TOPOLOGY.countPorts());
  private final Deque<Node> nodes = new ArrayDeque<>();
  private final Path directory;
  private final Deployment deployment;

  private InProcessServer(ClusterConfig.Builder settings) throws IOException {
    ClusterConfig config =
        settings.members(TOPOLOGY.createLoopbackMembers(ports.getPorts().iterator())).build();
    directory = Files.createTempDirectory("fencecache-server");
    deployment = Deployment.save(directory.resolve(ConfigFile.DEFAULT_NAME), config);
  }

  /** Starts a server with the default settings, and returns when it serves. */
  public static InProcessServer start() {
    return start(ClusterConfig.builder());
  }

  /**
   * Starts a server with {@code settings}, such as uncached prefixes, and returns when it serves.
   */
  public static InProcessServer start(ClusterConfig.Builder settings) {
    try {
      var server = new InProcessServer(settings);
      server.startNodes();
      return server;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns the {@code host:port} addresses for {@link FenceCacheClient.Builder#seeds}. */
  public List<String> getSeeds() {
    return deployment.listSeeds();
  }

  /** Returns a new connected client, which the caller closes. */
  public FenceCacheClient createClient() {
    return deployment.createClientBuilder(Permission.COMMIT).connectTimeout(START_TIMEOUT).build();
  }

  @Override
  public synchronized void close() {
    while (!nodes.isEmpty()) {
      nodes.removeLast().close();
    }
    ports.close();
    FileOperations.deleteRecursively(directory);
  }

  private synchronized void startNodes() {
    try {
      for (MemberConfig member : deployment.config().members()) {
        nodes.add(
            new Node(
                deployment,
                member.id(),
                directory,
                InjectedFaults.NONE,
                InProcessServer::startServer));
      }
      if (!Polling.waitUntil(
          START_TIMEOUT,
          () -> nodes.stream().allMatch(node -> node.getState() == NodeState.SERVING))) {
        throw new IllegalStateException(
            "the server is not serving after timeout=" + START_TIMEOUT.toSeconds() + " s");
      }
    } catch (RuntimeException e) {
      close();
      throw e;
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
