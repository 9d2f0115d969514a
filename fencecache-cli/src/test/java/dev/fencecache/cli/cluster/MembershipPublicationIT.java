package dev.fencecache.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.cli.CommandResult;
import dev.fencecache.cli.TestCluster;
import dev.fencecache.client.FenceCacheClient;
import dev.fencecache.client.ReadOptions;
import dev.fencecache.core.cluster.Membership;
import dev.fencecache.core.cluster.MembershipRow;
import dev.fencecache.core.cluster.ReadPolicy;
import dev.fencecache.core.codec.MembershipCodec;
import dev.fencecache.core.runtime.Permission;
import dev.fencecache.launcher.MembershipAdmin;
import dev.fencecache.launcher.config.ClusterConfig;
import dev.fencecache.launcher.config.ConfigFile;
import dev.fencecache.launcher.config.Deployment;
import dev.fencecache.launcher.config.FileOperations;
import dev.fencecache.launcher.config.MemberConfig;
import dev.fencecache.launcher.process.Polling;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MembershipPublicationIT {
  private static final byte[] ROW_KEY = Membership.ROW_KEY.getBytes();
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final String[] SMALL_CLUSTER = {"--replicas=0", "--relays=1", "--caches=1"};

  @Test
  void removesConfiguredPrefixAndAddsAnotherAfterRowWasSetBack(@TempDir Path directory) {
    try (var cluster =
            TestCluster.start(
                directory, "--replicas=0", "--relays=1", "--caches=1", "--uncached-prefix=title:");
        FenceCacheClient client = connectClient(cluster)) {
      Deployment first = publishPrefixes(cluster.loadDeployment());
      assertThat(Polling.waitUntil(TIMEOUT, () -> isCached(client, "title:1"))).isTrue();
      byte[] firstRow = client.get(ROW_KEY, ReadOptions.primary()).getValue();
      MembershipAdmin.publishConfig(first, first.config().toBuilder().copyCount(3).build());
      client.commitValue(ROW_KEY, firstRow);

      publishPrefixes(first, "stock:");

      assertThat(isCached(client, "stock:1")).isFalse();
      assertThat(Polling.waitUntil(TIMEOUT, () -> isCached(client, "title:1"))).isTrue();
    }
  }

  @Test
  void appliesConfiguredPrefixThatEarlierClusterRemoved(@TempDir Path directory) {
    try (var cluster =
        TestCluster.start(
            directory, "--replicas=0", "--relays=1", "--caches=1", "--uncached-prefix=stock:")) {
      Deployment original = cluster.loadDeployment();
      publishPrefixes(original);
      cluster.runCommand("down").assertSuccess();
      ConfigFile.write(original.configFile(), original.config());
      original.secrets().writeSecret("signing.secret", "0".repeat(64));

      cluster.runCommand("up").assertSuccess();

      assertStockIsUncached(cluster);
    }
  }

  @Test
  void keepsPrefixAfterRowIsSetBackToItsEarlierRemoval(@TempDir Path directory) {
    try (var cluster =
            TestCluster.start(
                directory, "--replicas=0", "--relays=1", "--caches=1", "--uncached-prefix=stock:");
        FenceCacheClient client = connectClient(cluster)) {
      Deployment removed = publishPrefixes(cluster.loadDeployment());
      byte[] earlierRow = client.get(ROW_KEY, ReadOptions.primary()).getValue();
      publishPrefixes(removed, "stock:");
      client.commitValue(ROW_KEY, earlierRow);
      cluster.runCommand("down").assertSuccess();
      cluster.runCommand("up").assertSuccess();

      assertStockIsUncached(cluster);
    }
  }

  @Test
  void appliesConfiguredPrefixThatRowLacks(@TempDir Path directory) {
    try (var cluster =
        TestCluster.start(
            directory, "--replicas=0", "--relays=1", "--caches=1", "--uncached-prefix=stock:")) {
      Deployment original = cluster.loadDeployment();
      publishPrefixes(original);
      cluster.runCommand("down").assertSuccess();
      ConfigFile.write(original.configFile(), original.config());

      cluster.runCommand("up").assertSuccess();

      assertStockIsUncached(cluster);
    }
  }

  @Test
  void keepsPrefixAfterRestoreOfBackupThatPrecedesIt(@TempDir Path directory) {
    try (var cluster = TestCluster.start(directory, SMALL_CLUSTER)) {
      Deployment original = cluster.loadDeployment();
      Path backup = directory.resolve("backup");
      cluster.runCommand("backup", backup).assertSuccess();
      publishPrefixes(original, "stock:");
      cluster.runCommand("down").assertSuccess();
      FileOperations.deleteRecursively(directory.resolve("nodes"));
      cluster.runCommand("restore", backup).assertSuccess();
      // With --nodes, up does not publish the file.
      cluster
          .runCommand(
              "up",
              original.config().members().stream()
                  .map(MemberConfig::id)
                  .collect(Collectors.joining(",", "--nodes=", "")))
          .assertSuccess();

      assertStockIsUncached(cluster);
    }
  }

  @Test
  void publishesPrefixOnlyOnceEveryOriginHasItInItsFile(
      @TempDir Path directory, @TempDir Path operatorDirectory) {
    try (var cluster = TestCluster.start(directory, SMALL_CLUSTER)) {
      Deployment original = cluster.loadDeployment();
      ClusterConfig edited =
          original.config().toBuilder().uncachedPrefixes(List.of("stock:")).build();
      Path copy = operatorDirectory.resolve(ConfigFile.DEFAULT_NAME);
      original.copyTo(copy);
      ConfigFile.write(copy, edited);

      CommandResult.runCommand("config", "publish", "--config", copy)
          .assertError(1, "node_id=primary-2 has []");
      ConfigFile.write(original.configFile(), edited);
      cluster.runCommand("stop", "primary-3").assertSuccess();
      CommandResult.runCommand("config", "publish", "--config", copy)
          .assertError(1, "node_id=primary-3 does not answer");
      cluster.runCommand("start", "primary-3").assertSuccess();
      CommandResult.runCommand("config", "publish", "--config", copy).assertSuccess();

      assertStockIsUncached(cluster);
    }
  }

  @Test
  void startsNewClusterAfterRestoreOfBackupWithPrefix(@TempDir Path directory) {
    try (var cluster = TestCluster.start(directory, SMALL_CLUSTER);
        FenceCacheClient client = connectClient(cluster)) {
      client.commitValue(
          ROW_KEY,
          MembershipCodec.encodeRow(
              new MembershipRow(
                  new Membership(1, List.of(), 2), new ReadPolicy(List.of("stock:")))));
      cluster.runCommand("stop", "primary-1", "primary-2", "primary-3").assertSuccess();

      cluster.runCommand("up").assertSuccess();
    }
  }

  @Test
  void keepsPrefixOfBackupInClusterThatHasPublished(@TempDir Path directory) {
    try (var cluster = TestCluster.start(directory, SMALL_CLUSTER);
        FenceCacheClient client = connectClient(cluster)) {
      publishPrefixes(cluster.loadDeployment());
      client.commitValue(
          ROW_KEY,
          MembershipCodec.encodeRow(
              new MembershipRow(
                  new Membership(1, List.of(), 2), new ReadPolicy(List.of("stock:")))));

      cluster.runCommand("up").assertSuccess();

      assertThat(cluster.loadDeployment().config().uncachedPrefixes()).containsExactly("stock:");
      assertStockIsUncached(cluster);
      publishPrefixes(cluster.loadDeployment());
      assertThat(Polling.waitUntil(TIMEOUT, () -> isCached(client, "stock:1"))).isTrue();
    }
  }

  @Test
  void appliesPrefixOfFileAfterRollingRestartUntilItsRemoval(@TempDir Path directory) {
    try (var cluster = TestCluster.start(directory, SMALL_CLUSTER)) {
      Deployment published = publishPrefixes(cluster.loadDeployment());
      ConfigFile.write(
          published.configFile(),
          published.config().toBuilder().uncachedPrefixes(List.of("stock:")).build());

      cluster.runCommand("restart").assertSuccess();

      try (FenceCacheClient client = connectClient(cluster)) {
        assertThat(Polling.waitUntil(TIMEOUT, () -> isCached(client, "title:1"))).isTrue();
        assertThat(isCached(client, "stock:1")).isFalse();

        publishPrefixes(cluster.loadDeployment());
        assertThat(Polling.waitUntil(TIMEOUT, () -> isCached(client, "stock:1"))).isTrue();
      }
    }
  }

  @Test
  void publishesOverUnusedMembersOfEarlierCluster(@TempDir Path directory) {
    try (var cluster = TestCluster.start(directory, SMALL_CLUSTER)) {
      Deployment original = cluster.loadDeployment();
      MembershipAdmin.publishConfig(original, original.config().toBuilder().copyCount(3).build());
      ConfigFile.write(original.configFile(), original.config());
      original.secrets().writeSecret("signing.secret", "0".repeat(64));
      cluster.runCommand("config", "publish").assertError(1, "published_version=1 to overwrite");
      cluster.runCommand("down").assertSuccess();
      cluster.runCommand("up").assertSuccess();

      cluster.runCommand("config", "publish").assertSuccess();

      assertThat(cluster.loadDeployment().config().publishedVersion()).isEqualTo(2);
    }
  }

  @Test
  void waitsForPrefixThatInterruptedPublicationCommitted(@TempDir Path directory) {
    try (var cluster = TestCluster.start(directory, SMALL_CLUSTER);
        FenceCacheClient client = connectClient(cluster)) {
      Deployment deployment = cluster.loadDeployment();
      List<String> prefixes = List.of("stock:");
      Membership membership = deployment.config().toMembership();
      ConfigFile.write(
          deployment.configFile(),
          deployment.config().toBuilder().uncachedPrefixes(prefixes).publishedVersion(1).build());
      long startNanos = System.nanoTime();
      client.commitValue(
          ROW_KEY,
          MembershipCodec.encodeRow(
              new MembershipRow(
                  new Membership(1, membership.members(), membership.copyCount()),
                  new ReadPolicy(prefixes))));

      cluster.runCommand("config", "publish").assertSuccess();

      assertThat(System.nanoTime() - startNanos)
          .isGreaterThanOrEqualTo(Duration.ofSeconds(5).toNanos());
    }
  }

  private static void assertStockIsUncached(TestCluster cluster) {
    try (FenceCacheClient client = connectClient(cluster)) {
      assertThat(Polling.waitUntil(TIMEOUT, () -> isCached(client, "title:1"))).isTrue();
      assertThat(isCached(client, "stock:1")).isFalse();
    }
  }

  private static FenceCacheClient connectClient(TestCluster cluster) {
    return cluster
        .loadDeployment()
        .createClientBuilder(Permission.ADMIN)
        .timeout(TIMEOUT)
        .connectTimeout(TIMEOUT)
        .build();
  }

  private static boolean isCached(FenceCacheClient client, String key) {
    client.get(key);
    long readCount = client.getStatistics().databaseReadCount();
    client.get(key);
    return client.getStatistics().databaseReadCount() == readCount;
  }

  private static Deployment publishPrefixes(Deployment deployment, String... prefixes) {
    return MembershipAdmin.publishConfig(
        deployment, deployment.config().toBuilder().uncachedPrefixes(List.of(prefixes)).build());
  }
}
