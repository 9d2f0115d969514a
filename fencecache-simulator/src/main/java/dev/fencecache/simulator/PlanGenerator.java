package dev.fencecache.simulator;

import dev.fencecache.client.engine.ClientSettings;
import dev.fencecache.client.engine.near.NearCacheSettings;
import dev.fencecache.server.cache.CacheSettings;
import dev.fencecache.server.cache.entries.MemoryAllocator;
import dev.fencecache.server.origin.OriginSettings;
import dev.fencecache.server.relay.RelaySettings;
import dev.fencecache.simulator.cluster.ClusterPlan;
import dev.fencecache.simulator.cluster.DatabaseKind;
import dev.fencecache.store.instance.StoreSettings;
import java.util.List;

/** Draws a cluster's shape and settings. Each limit is often tiny, so that runs reach it. */
final class PlanGenerator {
  private static final int LARGE_CLUSTER_CACHE_COUNT = 20;

  private PlanGenerator() {}

  /** Draws a plan with {@code cacheCount} cache nodes, or a few if that is 0. */
  static ClusterPlan drawPlan(Choices choices, int cacheCount) {
    int readsPerSecond = choices.chooseInt(30, 200, 30_000, 30_000);
    return new ClusterPlan(
        choices.chooseElement(List.of(DatabaseKind.values())),
        drawShape(choices, cacheCount == 0 ? drawCacheCount(choices) : cacheCount),
        choices.chooseMillis(0, 1, 1, 20),
        drawStoreSettings(choices, readsPerSecond),
        new OriginSettings(
            readsPerSecond,
            choices.chooseInt(0, 20, 50_000, 50_000),
            choices.chooseInt(20, 100_000),
            OriginSettings.DEFAULTS.maxQueueWait(),
            choices.chooseInt(4, 50_000, 50_000),
            choices.chooseInt(1024, 1 << 20),
            choices.chooseInt(1, 3, 4096)),
        new RelaySettings(
            choices.chooseMillis(500, 75_000),
            choices.chooseInt(2048, 1 << 20),
            choices.chooseMillis(25, 100, 200),
            choices.chooseInt(1, 3, 4096)),
        CacheSettings.of(choices.drawChance(10) ? 1 << 18 : choices.chooseInt(4096, 8192, 65_536))
            .withAllocator(MemoryAllocator.HEAP)
            .withRefreshes(choices.drawChance(50))
            .withFenceCapacity(choices.chooseInt(1, 2, 64))
            .withMaxLeaseCount(choices.chooseInt(2, 16_384, 16_384)),
        ClientSettings.DEFAULTS
            .withTimeout(choices.chooseMillis(1000, 3000, 10_000))
            .withProbeInterval(choices.chooseMillis(100, 500, 2000))
            .withMinHedgeDelay(choices.chooseMillis(1, 3, 100))
            .withNearCache(
                new NearCacheSettings(
                    choices.chooseInt(0, 4096, 65_536),
                    choices.chooseMillis(0, 150, 5000),
                    choices.chooseInt(0, 100_000, 100_000_000)))
            .withLimits(choices.chooseInt(32, 65_536), 1 << 20, choices.chooseInt(1, 2, 1024)));
  }

  /** Forwarded reads need six nodes, and such a run costs several times as much. */
  private static int drawCacheCount(Choices choices) {
    return choices.drawChance(8) ? choices.chooseInt(7, 8, 9) : choices.chooseInt(1, 2, 2, 3, 5);
  }

  private static ClusterPlan.Shape drawShape(Choices choices, int cacheCount) {
    int copyCount = choices.chooseInt(1, 2, 2, 3);
    int zoneCount = choices.chooseInt(0, 0, 2, 3);
    return cacheCount >= LARGE_CLUSTER_CACHE_COUNT
        ? new ClusterPlan.Shape(6, 3, cacheCount, 16, copyCount, zoneCount)
        : new ClusterPlan.Shape(
            choices.chooseInt(0, 1, 2, 2),
            choices.chooseInt(1, 2, 2, 3),
            cacheCount,
            choices.chooseBetween(2, 4),
            copyCount,
            zoneCount);
  }

  private static StoreSettings drawStoreSettings(Choices choices, int readsPerSecond) {
    return new StoreSettings(
        readsPerSecond,
        choices.chooseMillis(2000, 75_000),
        choices.chooseInt(4096, 1 << 20),
        choices.chooseMillis(1, 5),
        choices.chooseInt(512, 65_536),
        1 << 20,
        choices.chooseInt(4096, 1 << 20),
        choices.chooseInt(4096, 1 << 20));
  }
}
