package dev.fencecache.launcher.node;

import dev.fencecache.client.FenceCacheClient;
import dev.fencecache.core.runtime.Permission;
import dev.fencecache.launcher.Lifetime;
import dev.fencecache.launcher.LocalCluster;
import dev.fencecache.launcher.config.ByteSize;
import dev.fencecache.launcher.config.ClusterConfig;
import dev.fencecache.launcher.config.Deployment;
import dev.fencecache.launcher.config.MemberConfig;
import dev.fencecache.launcher.config.Topology;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Sends typical traffic to the node processes that record the {@link AotCache}. The client and the
 * other nodes, including the one from which slots are copied, run in this JVM, because a node would
 * load every recorded class at each start.
 */
final class TrainingRun {
  private static final Topology TOPOLOGY = new Topology(1, 0, 2, 2, 0);
  private static final List<String> NODE_IDS =
      AotCache.TRAINED_ROLES.stream().map(role -> MemberConfig.formatId(role, 1)).toList();
  private static final int ROW_COUNT = 4000;
  private static final int MAX_READS_PER_ROUND = 24;
  private static final int MAX_VALUE_BYTES = 4096;
  private static final int ROUND_COUNT = 600;

  // Less than the rows need, so that eviction runs too.
  private static final ByteSize CACHE_MEMORY = new ByteSize(256 << 10);

  private TrainingRun() {}

  /** The first argument says whether to use TLS, and the second is the output files' prefix. */
  public static void main(String[] arguments) throws IOException {
    ClusterConfig.Builder settings =
        ClusterConfig.builder()
            .tls(Boolean.parseBoolean(arguments[0]))
            .cacheMemory(CACHE_MEMORY)
            .cacheThreads(1)
            .jvmOptions(AotCache.createTrainingOptions(arguments[1]));
    try (var others =
            new InProcessServer(TOPOLOGY, settings, member -> !NODE_IDS.contains(member.id()));
        var cluster = LocalCluster.open(others.directory, Lifetime.OWNED)) {
      sendRequests(cluster.getDeployment(), ROUND_COUNT / 10);
      NODE_IDS.forEach(cluster::startNode);
      cluster.waitUntilServing(NODE_IDS, InProcessServer.START_TIMEOUT);
      sendRequests(cluster.getDeployment(), ROUND_COUNT);
      // A node writes its cache while it exits, which can exceed the timeout of stopNode.
      List<ProcessHandle> processes =
          NODE_IDS.stream().map(nodeId -> cluster.findProcess(nodeId).orElseThrow()).toList();
      processes.forEach(ProcessHandle::destroy);
      processes.forEach(process -> process.onExit().join());
      for (String nodeId : NODE_IDS) {
        Files.copy(cluster.getDirectory().getLogFile(nodeId), System.out);
      }
    }
  }

  private static void sendRequests(Deployment deployment, int roundCount) {
    var random = new SplittableRandom(1);
    Supplier<String> skewedKeys = () -> "row:" + (int) Math.pow(ROW_COUNT, random.nextDouble());
    try (FenceCacheClient client =
        deployment
            .createClientBuilder(Permission.COMMIT)
            .nearCacheBytes(0)
            .timeout(InProcessServer.START_TIMEOUT)
            .connectTimeout(InProcessServer.START_TIMEOUT)
            .build()) {
      for (int round = 0; round < roundCount; round++) {
        client.commitValue(skewedKeys.get(), new byte[random.nextInt(MAX_VALUE_BYTES)]);
        client.getAll(
            Stream.generate(skewedKeys).limit(random.nextInt(1, MAX_READS_PER_ROUND)).toList());
      }
    }
  }
}
