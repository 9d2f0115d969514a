package dev.fencecache.cli.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.cli.CommandResult;
import dev.fencecache.cli.TestCluster;
import dev.fencecache.client.FenceCacheClient;
import dev.fencecache.core.runtime.Permission;
import dev.fencecache.launcher.MembershipAdmin;
import dev.fencecache.launcher.config.ConfigFile;
import dev.fencecache.launcher.config.Deployment;
import dev.fencecache.launcher.config.MemberConfig;
import dev.fencecache.launcher.process.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class SharedSecretsIT extends DatabaseFixture {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  @Test
  void appliesConfiguredPrefixThatEarlierPublicationRemoved() throws IOException {
    server.runSql(
        "CREATE TABLE stock (id int PRIMARY KEY); CREATE TABLE title (LIKE stock INCLUDING ALL)");
    CommandResult.runCommand(
            "postgres", "install", "--url", server.getUrl(), "--table=stock", "--table=title")
        .assertSuccess();
    Path newConfigFile = directory.resolve("new").resolve(ConfigFile.DEFAULT_NAME);
    String nodesOption;
    try (TestCluster cluster = startCluster("--uncached-prefix=stock:")) {
      Deployment original = cluster.loadDeployment();
      MembershipAdmin.publishConfig(
          original, original.config().toBuilder().uncachedPrefixes(List.of()).build());
      cluster.runCommand("down").assertSuccess();
      // A publication does not change the hosts' files.
      ConfigFile.write(original.configFile(), original.config());
      // With --nodes, up does not compare the file with the published list.
      nodesOption =
          original.config().members().stream()
              .map(MemberConfig::id)
              .collect(Collectors.joining(",", "--nodes=", ""));
      cluster.runCommand("up", nodesOption).assertSuccess();
      try (FenceCacheClient client = connectClient(cluster)) {
        assertThat(Polling.waitUntil(TIMEOUT, () -> isCached(client, "title:1"))).isTrue();
        assertThat(isCached(client, "stock:1")).isFalse();
      }
      original.copyTo(newConfigFile);
      Files.delete(newConfigFile);
      CommandResult.runCommand(
              "init",
              "--output",
              newConfigFile.getParent(),
              "--postgres-url=" + server.getUrl(),
              "--uncached-prefix=stock:")
          .assertSuccess();
      ConfigFile.write(
          newConfigFile,
          ConfigFile.read(newConfigFile).toBuilder().members(original.config().members()).build());
    }

    try (var cluster = TestCluster.start(newConfigFile.getParent(), nodesOption);
        FenceCacheClient client = connectClient(cluster)) {
      assertThat(Polling.waitUntil(TIMEOUT, () -> isCached(client, "title:1"))).isTrue();
      assertThat(isCached(client, "stock:1")).isFalse();
    }
  }

  private static FenceCacheClient connectClient(TestCluster cluster) {
    return cluster
        .loadDeployment()
        .createClientBuilder(Permission.READ)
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
}
