package dev.fencecache.launcher.node;

import dev.fencecache.client.FenceCacheClient;
import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.runtime.Permission;
import dev.fencecache.launcher.Lifetime;
import dev.fencecache.launcher.LocalCluster;
import dev.fencecache.launcher.config.ByteSize;
import dev.fencecache.launcher.config.ClusterConfig;
import dev.fencecache.launcher.config.Deployment;
import dev.fencecache.launcher.config.MemberConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Sends typical traffic to a cache node process that records the {@link AotCache}. The client and
 * the other nodes, including the one from which it copies its slots, run in this JVM, because the
 * node would load every recorded class at each start.
 */
final class TrainingRun {
  private static final String NODE_ID = MemberConfig.formatId(Role.CACHE, 1);
  private static final int ROW_COUNT = 4000;
  private static final int MAX_READS_PER_ROUND = 24;
  private static final int MAX_VALUE_BYTES = 4096;
  private static final int ROUND_COUNT = 600;

  // Less than the rows need, so that eviction runs too.
  private static final ByteSize CACHE_MEMORY = new ByteSize(256 << 10);

  private TrainingRun() {}

  /** The first argument says whether to use TLS, and the others are the node's JVM options. */
  public static void main(String[] arguments) throws IOException {
    ClusterConfig.Builder settings =
        ClusterConfig.builder()
            .tls(Boolean.parseBoolean(arguments[0]))
            .cacheMemory(CACHE_MEMORY)
            .cacheThreads(1)
            .jvmOptions(Map.of(Role.CACHE, List.of(arguments).subList(1, arguments.length)));
    try (var others = new InProcessServer(2, settings, member -> !member.id().equals(NODE_ID));
        var cluster = LocalCluster.open(others.directory, Lifetime.OWNED)) {
      sendRequests(cluster.getDeployment(), ROUND_COUNT / 10);
      cluster.startNode(NODE_ID);
      cluster.waitUntilServing(List.of(NODE_ID), InProcessServer.START_TIMEOUT);
      sendRequests(cluster.getDeployment(), ROUND_COUNT);
      // The node writes the cache while it exits, which can exceed the timeout of stopNode.
      ProcessHandle process = cluster.findProcess(NODE_ID).orElseThrow();
      process.destroy();
      process.onExit().join();
      Files.copy(cluster.getDirectory().getLogFile(NODE_ID), System.out);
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
