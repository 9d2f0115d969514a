package dev.fencecache.launcher.node;

import dev.fencecache.client.FenceCacheClient;
import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.runtime.InjectedFaults;
import dev.fencecache.core.runtime.Permission;
import dev.fencecache.launcher.config.ByteSize;
import dev.fencecache.launcher.config.ClusterConfig;
import dev.fencecache.launcher.config.Deployment;
import dev.fencecache.launcher.config.FileOperations;
import dev.fencecache.launcher.config.MemberConfig;
import dev.fencecache.launcher.config.Topology;
import dev.fencecache.launcher.process.Polling;
import dev.fencecache.server.admin.NodeState;
import dev.fencecache.store.StoreNode;
import dev.fencecache.store.instance.StoreSettings;
import dev.fencecache.transport.NettyRuntime;
import dev.fencecache.transport.PortReservation;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Predicate;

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
  static final Duration START_TIMEOUT = Duration.ofSeconds(60);

  final Path directory = FileOperations.createTemporaryDirectory();
  private final Deque<Node> nodes = new ArrayDeque<>();
  private final PortReservation ports;
  private final Deployment deployment;

  /** Starts the members that pass {@code filter}, and waits until they serve. */
  InProcessServer(
      Topology topology, ClusterConfig.Builder settings, Predicate<MemberConfig> filter) {
    ports = PortReservation.reserve(topology.countPorts());
    try {
      deployment = Deployment.createLocal(directory, topology, settings, ports.getPorts());
      deployment.config().members().stream().filter(filter).forEach(this::startNode);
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

  /** Starts a server with the default settings, and returns when it serves. */
  public static InProcessServer start() {
    return start(ClusterConfig.builder().cacheMemory(ByteSize.ofMebibytes(16)));
  }

  /**
   * Starts a server with {@code settings}, such as uncached prefixes, and returns when it serves.
   * It holds only a test's rows, so it needs no credential unless they enable TLS or
   * authentication.
   */
  public static InProcessServer start(ClusterConfig.Builder settings) {
    return new InProcessServer(
        new Topology(1, 0, 1, 1, 0), settings.allowAnonymousLoopbackStore(), _ -> true);
  }

  /** Returns the {@code host:port} addresses for {@link FenceCacheClient.Builder#seeds}. */
  public List<String> getSeeds() {
    return deployment.listSeeds();
  }

  /** Returns the directory of the credentials and, with TLS, {@code ca.pem}. */
  public Path getSecretsDirectory() {
    return deployment.secrets().directory();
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

  private void startNode(MemberConfig member) {
    nodes.add(
        new Node(
            deployment,
            member.id(),
            directory.resolve(member.id()),
            InjectedFaults.NONE,
            InProcessServer::startServer,
            Node.createCodec()));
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
