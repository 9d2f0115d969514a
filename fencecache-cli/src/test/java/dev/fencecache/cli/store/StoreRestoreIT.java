package dev.fencecache.cli.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fencecache.cli.TestCluster;
import dev.fencecache.cli.gateway.GatewayWrites;
import dev.fencecache.core.cluster.Role;
import dev.fencecache.launcher.Lifetime;
import dev.fencecache.launcher.LocalCluster;
import dev.fencecache.launcher.process.Polling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import redis.clients.jedis.Jedis;
import redis.clients.jedis.exceptions.JedisDataException;

/**
 * All three members stop and start again, with and without older files, while the other nodes run.
 */
@Timeout(300)
class StoreRestoreIT {
  private static final Duration TIMEOUT = Duration.ofSeconds(90);

  @Test
  void restartFailsNoConnectionAndCopiedFilesServeNoLostValue(@TempDir Path directory)
      throws IOException {
    try (TestCluster cluster =
            TestCluster.start(
                directory.resolve("cluster"),
                "--no-authentication",
                "--caches=1",
                "--replicas=1",
                "--gateways=1");
        LocalCluster nodes = LocalCluster.open(cluster.directory(), Lifetime.DETACHED);
        var connection =
            new Jedis(
                nodes.getConfig().getMember("gateway-1").host(),
                nodes.getConfig().getMember("gateway-1").respPort(),
                10_000)) {
      List<String> memberIds = nodes.getNodeIds(Role.PRIMARY_GROUP);
      commitValue(connection, "key", "kept");
      memberIds.forEach(nodes::killNode);
      for (String id : memberIds) {
        copyDirectory(nodes.getDirectory().getNodeDirectory(id), directory.resolve(id));
      }
      startMembers(nodes, connection);
      assertThat(connection.get("key")).isEqualTo("kept");

      commitValue(connection, "key", "lost");
      long lostVersion = commitValue(connection, "key", "lost");
      assertThat(connection.get("key")).isEqualTo("lost");
      memberIds.forEach(nodes::killNode);
      for (String id : memberIds) {
        Path nodeDirectory = nodes.getDirectory().getNodeDirectory(id);
        Files.move(nodeDirectory, directory.resolve(id + "-lost"));
        Files.move(directory.resolve(id), nodeDirectory);
      }

      assertThatThrownBy(() -> startMembers(nodes, connection))
          .hasMessageStartingWith("HISTORYCHANGED");
      assertThat(connection.get("key")).isEqualTo("kept");
      assertThat(commitValue(connection, "key", "new")).isGreaterThan(lostVersion);
      assertThat(connection.get("key")).isEqualTo("new");
    }
  }

  /** Returns once {@code connection} has read from the new primary. */
  private static void startMembers(LocalCluster nodes, Jedis connection) {
    nodes.startNodes(nodes.getNodeIds(Role.PRIMARY_GROUP));
    nodes.waitUntilServing(nodes.getNodeIds(Role.PRIMARY_GROUP), TIMEOUT);
    assertThat(Polling.waitUntil(TIMEOUT, () -> tryReadPrimary(connection))).isTrue();
  }

  private static boolean tryReadPrimary(Jedis connection) {
    try {
      connection.sendCommand(() -> "DB.GET".getBytes(UTF_8), "key", "PRIMARY");
      return true;
    } catch (JedisDataException e) {
      if (String.valueOf(e.getMessage()).startsWith("UNAVAILABLE")) {
        return false;
      }
      throw e;
    }
  }

  private static long commitValue(Jedis connection, String key, String value) {
    return GatewayWrites.putValue(connection, key, value);
  }

  private static void copyDirectory(Path source, Path target) throws IOException {
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        Files.copy(path, target.resolve(source.relativize(path)));
      }
    }
  }
}
