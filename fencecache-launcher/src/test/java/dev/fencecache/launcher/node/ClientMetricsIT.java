package dev.fencecache.launcher.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.client.micrometer.FenceCacheMetrics;
import dev.fencecache.launcher.process.Polling;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class ClientMetricsIT {
  @Test
  void countsReadsAndCommitsUnderTheStandardNames() {
    var registry = new SimpleMeterRegistry();
    try (var server = InProcessServer.start();
        var client = server.createClient()) {
      new FenceCacheMetrics(client, "catalog").bindTo(registry);
      var hits =
          registry.get("cache.gets").tags("cache", "catalog", "result", "hit").functionCounter();
      var misses = registry.get("cache.gets").tag("result", "miss").functionCounter();

      client.commitValue("product:1", new byte[1]);
      client.get("product:2");

      assertThat(registry.get("cache.puts").functionCounter().count()).isEqualTo(1);
      assertThat(misses.count()).isEqualTo(1);
      assertThat(hits.count()).isZero();
      assertThat(
              Polling.waitUntil(
                  Duration.ofSeconds(30),
                  () -> !client.get("product:2").isPresent() && hits.count() > 0))
          .isTrue();
      assertThat(
              registry
                  .get("fencecache.client.read.duration")
                  .tags("view", "product", "source", "database")
                  .timer()
                  .count())
          .isEqualTo((long) misses.count());
    }
  }
}
