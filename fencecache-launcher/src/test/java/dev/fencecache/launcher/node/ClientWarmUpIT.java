package dev.fencecache.launcher.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.client.ClientStatistics;
import dev.fencecache.client.FenceCacheClient;
import dev.fencecache.client.internal.ClientInternals;
import dev.fencecache.core.metrics.Counter;
import dev.fencecache.launcher.process.Polling;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ClientWarmUpIT {
  private static final int HOT_KEY_COUNT = 100;

  @Test
  void returnsWithoutReadsFromIdleCluster() {
    try (var server = InProcessServer.start();
        var client = buildClient(server, Duration.ofHours(1))) {
      assertThat(client.getStatistics()).isEqualTo(new ClientStatistics(0, 0, 0, 0, 0, 0, 0));
    }
  }

  @Test
  void readsHotKeysFromCacheNodeAndNearCacheBeforeReturning() {
    List<String> keys =
        IntStream.range(0, HOT_KEY_COUNT).mapToObj(index -> "product:" + index).toList();
    try (var server = InProcessServer.start();
        var runningClient = server.createClient()) {
      Counter pushedCounter =
          ClientInternals.getMetrics(runningClient).getCounter("near_cache_pushed_entries_total");
      boolean hasHotKeys =
          Polling.waitUntil(
              Duration.ofSeconds(60),
              () -> {
                runningClient.getAll(keys);
                return pushedCounter.getCount() >= HOT_KEY_COUNT;
              });
      assertThat(hasHotKeys).isTrue();

      try (var client = buildClient(server, Duration.ofSeconds(1))) {
        ClientStatistics statistics = client.getStatistics();
        // More hits than keys show that the near cache did not absorb the remote reads.
        assertThat(statistics.cacheHitCount()).isGreaterThan(HOT_KEY_COUNT);
        assertThat(statistics.nearCacheHitCount()).isPositive();
        assertThat(statistics.failedReadCount()).isZero();
      }
    }
  }

  private static FenceCacheClient buildClient(InProcessServer server, Duration warmUpTimeout) {
    return FenceCacheClient.builder().seeds(server.getSeeds()).warmUpTimeout(warmUpTimeout).build();
  }
}
