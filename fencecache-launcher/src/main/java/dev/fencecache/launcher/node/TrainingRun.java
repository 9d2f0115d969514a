package dev.fencecache.launcher.node;

import dev.fencecache.client.FenceCacheClient;
import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.runtime.Permission;
import dev.fencecache.launcher.AdminClient;
import dev.fencecache.launcher.config.ByteSize;
import dev.fencecache.launcher.config.ClusterConfig;
import dev.fencecache.launcher.config.Deployment;
import dev.fencecache.launcher.config.FileOperations;
import dev.fencecache.launcher.config.MemberConfig;
import dev.fencecache.launcher.config.Topology;
import dev.fencecache.launcher.process.OwnedProcesses;
import dev.fencecache.launcher.process.Polling;
import dev.fencecache.launcher.process.PortReservation;
import dev.fencecache.server.admin.NodeState;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Sends typical traffic to a cache node process that records the {@link AotCache}. The client and
 * the other nodes, including the one from which it copies its slots, run in this JVM, because the
 * node would load every recorded class at each start.
 */
final class TrainingRun {
  private static final Topology TOPOLOGY = new Topology(1, 0, 1, 2, 0);
  private static final int ROW_COUNT = 4000;
  private static final int MAX_READS_PER_ROUND = 24;
  private static final int MAX_VALUE_BYTES = 4096;
  private static final int ROUND_COUNT = 600;

  // Less than the rows need, so that eviction runs too.
  private static final ByteSize CACHE_MEMORY = new ByteSize(256 << 10);

  private TrainingRun() {}

  /** The first argument says whether to use TLS, and the others are the node's JVM options. */
  public static void main(String[] arguments) {
    Path directory = FileOperations.createTemporaryDirectory();
    try (var ports = PortReservation.reserve(TOPOLOGY.countPorts())) {
      ClusterConfig.Builder settings =
          ClusterConfig.builder().tls(Boolean.parseBoolean(arguments[0])).cacheMemory(CACHE_MEMORY);
      trainNode(
          InProcessNodes.createDeployment(directory, TOPOLOGY, settings, ports),
          List.of(arguments).subList(1, arguments.length));
    } finally {
      FileOperations.deleteRecursively(directory);
    }
  }

  private static void trainNode(Deployment deployment, List<String> jvmOptions) {
    MemberConfig member = deployment.config().getMembers(Role.CACHE).getFirst();
    try (var _ = new InProcessNodes(deployment, other -> !other.equals(member))) {
      sendRequests(deployment, ROUND_COUNT / 10);
      runNode(deployment, member, jvmOptions);
    }
  }

  private static void runNode(Deployment deployment, MemberConfig member, List<String> jvmOptions) {
    List<String> nodeArguments =
        NodeMain.createArguments(
            deployment.configFile(),
            member.id(),
            deployment.configFile().resolveSibling(member.id()));
    Process process =
        OwnedProcesses.start(
            NodeMain.createCommand(jvmOptions, nodeArguments)
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.INHERIT));
    try (var adminClient = new AdminClient(deployment)) {
      if (!Polling.waitUntil(
          InProcessNodes.START_TIMEOUT,
          () ->
              adminClient
                  .fetchStatus(member)
                  .join()
                  .filter(status -> status.state() == NodeState.SERVING)
                  .isPresent())) {
        throw new IllegalStateException("node_id=" + member.id() + " is not serving");
      }
      sendRequests(deployment, ROUND_COUNT);
    } finally {
      process.destroy();
      process.onExit().join();
    }
  }

  private static void sendRequests(Deployment deployment, int roundCount) {
    var random = new SplittableRandom(1);
    Supplier<String> skewedKeys = () -> "row:" + (int) Math.pow(ROW_COUNT, random.nextDouble());
    try (FenceCacheClient client =
        deployment
            .createClientBuilder(Permission.COMMIT)
            .nearCacheBytes(0)
            .timeout(InProcessNodes.START_TIMEOUT)
            .connectTimeout(InProcessNodes.START_TIMEOUT)
            .build()) {
      for (int round = 0; round < roundCount; round++) {
        client.commitValue(skewedKeys.get(), new byte[random.nextInt(MAX_VALUE_BYTES)]);
        client.getAll(
            Stream.generate(skewedKeys).limit(random.nextInt(1, MAX_READS_PER_ROUND)).toList());
      }
    }
  }
}
