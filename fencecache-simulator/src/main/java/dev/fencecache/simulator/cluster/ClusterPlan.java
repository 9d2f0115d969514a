package dev.fencecache.simulator.cluster;

import dev.fencecache.client.engine.ClientSettings;
import dev.fencecache.server.cache.CacheSettings;
import dev.fencecache.server.cache.entries.MemoryAllocator;
import dev.fencecache.server.origin.OriginSettings;
import dev.fencecache.server.relay.RelaySettings;
import dev.fencecache.store.instance.StoreSettings;
import java.time.Duration;

/** The shape and the settings of a simulated cluster. */
public record ClusterPlan(
    DatabaseKind database,
    Shape shape,
    Duration maxDatabaseLatency,
    StoreSettings store,
    OriginSettings origin,
    RelaySettings relay,
    CacheSettings cache,
    ClientSettings client) {
  static final int PRIMARY_GROUP_SIZE = 3;

  /**
   * The process counts besides the primary group, the number of copies of each entry, and the
   * number of zones: 0 for none.
   */
  public record Shape(
      int replicaCount,
      int relayCount,
      int cacheCount,
      int clientCount,
      int copyCount,
      int zoneCount) {
    public Shape(int replicaCount, int relayCount, int cacheCount, int clientCount, int copyCount) {
      this(replicaCount, relayCount, cacheCount, clientCount, copyCount, 0);
    }
  }

  /** Returns a small cluster with the product's default settings. */
  public static ClusterPlan createDefault(
      DatabaseKind database, int cacheCount, double readsPerSecond) {
    return new ClusterPlan(
        database,
        new Shape(2, 2, cacheCount, 3, Math.min(2, cacheCount)),
        Duration.ofNanos(200_000),
        StoreSettings.withReadCapacity(readsPerSecond),
        OriginSettings.DEFAULTS.withReadsPerSecond(readsPerSecond),
        RelaySettings.DEFAULTS,
        CacheSettings.of(1 << 20).withAllocator(MemoryAllocator.HEAP),
        ClientSettings.DEFAULTS);
  }

  public ClusterPlan withoutNearCache() {
    ClientSettings newClient = client.withNearCache(client.nearCache().withMaxBytes(0));
    return new ClusterPlan(
        database, shape, maxDatabaseLatency, store, origin, relay, cache, newClient);
  }

  public ClusterPlan withOrigin(OriginSettings newOrigin) {
    return new ClusterPlan(
        database, shape, maxDatabaseLatency, store, newOrigin, relay, cache, client);
  }

  public ClusterPlan withShape(Shape newShape) {
    return new ClusterPlan(
        database, newShape, maxDatabaseLatency, store, origin, relay, cache, client);
  }

  public ClusterPlan withCache(CacheSettings newCache) {
    return new ClusterPlan(
        database, shape, maxDatabaseLatency, store, origin, relay, newCache, client);
  }
}
