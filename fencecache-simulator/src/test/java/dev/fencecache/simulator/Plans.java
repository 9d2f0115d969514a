package dev.fencecache.simulator;

import dev.fencecache.simulator.cluster.ClusterPlan;
import dev.fencecache.simulator.cluster.DatabaseKind;

/** Plans for scenarios with more clients than the default plan has. */
final class Plans {
  private static final long SMALL_NEAR_CACHE_BYTES = 3_000_000;

  private Plans() {}

  static ClusterPlan createWithSmallClients(int cacheCount, int clientCount) {
    ClusterPlan plan = ClusterPlan.createDefault(DatabaseKind.EXACT, cacheCount, 30_000);
    return new ClusterPlan(
        plan.database(),
        new ClusterPlan.Shape(2, 2, cacheCount, clientCount, 2),
        plan.maxDatabaseLatency(),
        plan.store(),
        plan.origin(),
        plan.relay(),
        plan.cache(),
        plan.client()
            .withNearCache(plan.client().nearCache().withMaxBytes(SMALL_NEAR_CACHE_BYTES)));
  }
}
