package dev.fencecache.launcher.node;

import dev.fencecache.client.FenceCacheClient;
import dev.fencecache.core.runtime.Permission;
import dev.fencecache.launcher.AdminClient;
import dev.fencecache.launcher.config.Deployment;
import java.nio.file.Path;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The program whose loaded classes and method profiles the {@link AotCache} records. For each
 * configuration file in its arguments, it sends typical traffic through every role.
 */
final class TrainingRun {
  private static final int ROW_COUNT = 4000;
  private static final int MAX_READS_PER_ROUND = 24;
  private static final int MAX_VALUE_BYTES = 4096;
  private static final int ROUND_COUNT = 1000;

  private TrainingRun() {}

  public static void main(String[] arguments) {
    for (String configFile : arguments) {
      Deployment deployment = Deployment.load(Path.of(configFile));
      try (var nodes = new InProcessNodes(deployment);
          FenceCacheClient client =
              deployment
                  .createClientBuilder(Permission.COMMIT)
                  .timeout(InProcessNodes.START_TIMEOUT)
                  .connectTimeout(InProcessNodes.START_TIMEOUT)
                  .build();
          var adminClient = new AdminClient(deployment)) {
        nodes.startAdminServers();
        sendRequests(client);
        adminClient.fetchStatuses(deployment.config().members(), InProcessNodes.START_TIMEOUT);
      }
    }
  }

  private static void sendRequests(FenceCacheClient client) {
    var random = new SplittableRandom(1);
    Supplier<String> skewedKeys = () -> "row:" + (int) Math.pow(ROW_COUNT, random.nextDouble());
    for (int round = 0; round < ROUND_COUNT; round++) {
      client.commitValue(skewedKeys.get(), new byte[random.nextInt(MAX_VALUE_BYTES)]);
      client.getAll(
          Stream.generate(skewedKeys).limit(random.nextInt(1, MAX_READS_PER_ROUND)).toList());
    }
  }
}
