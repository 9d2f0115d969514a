package dev.fencecache.cli.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.client.FenceCacheClient;
import dev.fencecache.client.ReadOptions;
import dev.fencecache.client.Transaction;
import dev.fencecache.core.data.Limits;
import dev.fencecache.core.runtime.Permission;
import dev.fencecache.launcher.Lifetime;
import dev.fencecache.launcher.LocalCluster;
import dev.fencecache.launcher.config.ByteSize;
import dev.fencecache.launcher.config.ClusterConfig;
import dev.fencecache.launcher.config.Topology;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LongLogRestartIT {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final int HEAP_MEBIBYTES = 384;
  private static final int KEY_COUNT = 8;

  @Test
  void followerReplaysLogThatExceedsItsHeap(@TempDir Path directory) {
    ClusterConfig.Builder config =
        ClusterConfig.builder()
            .storeHeap(ByteSize.ofMebibytes(HEAP_MEBIBYTES))
            .storeMinLog(ByteSize.ofMebibytes(2048));
    try (LocalCluster cluster =
        LocalCluster.create(
            directory.resolve("cluster"), new Topology(3, 0, 0, 0, 0), config, Lifetime.OWNED)) {
      cluster.startAll(TIMEOUT);
      try (FenceCacheClient client =
          cluster
              .getDeployment()
              .createClientBuilder(Permission.COMMIT)
              .timeout(TIMEOUT)
              .connectTimeout(TIMEOUT)
              .build()) {
        Transaction first = Transaction.builder().put("first", new byte[] {1}).build();
        long firstPosition = client.commit(first).getPosition();
        // A change of leader can make the positions jump.
        var versionsByKey = new HashMap<String, Long>();
        for (int index = 0; index < HEAP_MEBIBYTES; index++) {
          String key = "large:" + (index % KEY_COUNT);
          versionsByKey.put(
              key, client.commitValue(key, new byte[Limits.MAX_VALUE_BYTES]).getVersion());
        }
        String leaderId = cluster.findLeader().orElseThrow();

        for (String id : cluster.getNodeIds()) {
          if (!id.equals(leaderId)) {
            cluster.killNode(id);
            cluster.startAll(TIMEOUT);
          }
        }
        cluster.killNode(leaderId);

        assertThat(client.commit(first).getPosition()).isEqualTo(firstPosition);
        assertThat(client.get("first", ReadOptions.primary()).getValue()).containsExactly(1);
        versionsByKey.forEach(
            (key, version) ->
                assertThat(client.get(key, ReadOptions.primary()).getVersion()).isEqualTo(version));
        assertThat(client.commitValue("last", new byte[0]).getPosition())
            .isGreaterThan(Collections.max(versionsByKey.values()));
      }
    }
  }
}
