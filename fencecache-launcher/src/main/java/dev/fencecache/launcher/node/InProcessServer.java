package dev.fencecache.launcher.node;

import dev.fencecache.client.FenceCacheClient;
import dev.fencecache.core.runtime.Permission;
import dev.fencecache.launcher.config.ByteSize;
import dev.fencecache.launcher.config.ClusterConfig;
import dev.fencecache.launcher.config.Deployment;
import dev.fencecache.launcher.config.FileOperations;
import dev.fencecache.launcher.config.Topology;
import dev.fencecache.launcher.process.PortReservation;
import java.nio.file.Path;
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

  private final Path directory = FileOperations.createTemporaryDirectory();
  private final PortReservation ports = PortReservation.reserve(TOPOLOGY.countPorts());
  private final Deployment deployment;
  private final InProcessNodes nodes;

  private InProcessServer(ClusterConfig.Builder settings) {
    try {
      deployment = InProcessNodes.createDeployment(directory, TOPOLOGY, settings, ports);
      nodes = new InProcessNodes(deployment, _ -> true);
    } catch (RuntimeException e) {
      releaseResources();
      throw e;
    }
  }

  /** Starts a server with the default settings, and returns when it serves. */
  public static InProcessServer start() {
    return start(ClusterConfig.builder().cacheMemory(ByteSize.ofMebibytes(16)));
  }

  /**
   * Starts a server with {@code settings}, such as uncached prefixes, and returns when it serves.
   */
  public static InProcessServer start(ClusterConfig.Builder settings) {
    return new InProcessServer(settings);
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
    return deployment
        .createClientBuilder(Permission.COMMIT)
        .connectTimeout(InProcessNodes.START_TIMEOUT)
        .build();
  }

  @Override
  public synchronized void close() {
    nodes.close();
    releaseResources();
  }

  private void releaseResources() {
    ports.close();
    FileOperations.deleteRecursively(directory);
  }
}
