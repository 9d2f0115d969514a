package dev.fencecache.client.micrometer;

import dev.fencecache.client.ClientStatistics;
import dev.fencecache.client.FenceCacheClient;
import dev.fencecache.client.internal.ClientInternals;
import dev.fencecache.core.metrics.MetricId;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.binder.MeterBinder;
import java.util.List;
import java.util.function.ToLongFunction;

/**
 * Reports a client's statistics to Micrometer, under the standard cache meter names where they
 * apply. The application supplies {@code micrometer-core}.
 *
 * <pre>{@code
 * new FenceCacheMetrics(client, "catalog").bindTo(registry);
 * }</pre>
 */
public final class FenceCacheMetrics implements MeterBinder {
  private final FenceCacheClient client;
  private final String cacheName;

  /** Creates a binder whose meters have the tag {@code cache=cacheName}. */
  public FenceCacheMetrics(FenceCacheClient client, String cacheName) {
    this.client = client;
    this.cacheName = cacheName;
  }

  @Override
  public void bindTo(MeterRegistry registry) {
    createCounter(
            "cache.gets", statistics -> statistics.cacheHitCount() + statistics.nearCacheHitCount())
        .tag("result", "hit")
        .register(registry);
    createCounter("cache.gets", ClientStatistics::databaseReadCount)
        .tag("result", "miss")
        .register(registry);
    createCounter("cache.puts", ClientStatistics::commitCount).register(registry);
    createCounter("fencecache.client.near.hits", ClientStatistics::nearCacheHitCount)
        .register(registry);
    createCounter("fencecache.client.bypass.reads", ClientStatistics::bypassReadCount)
        .register(registry);
    createCounter("fencecache.client.failed.reads", ClientStatistics::failedReadCount)
        .register(registry);
    createCounter("fencecache.client.failed.commits", ClientStatistics::failedCommitCount)
        .register(registry);
    Gauge.builder("cache.size", client, FenceCacheMetrics::readNearCacheSize)
        .tag("cache", cacheName)
        .register(registry);
  }

  private FunctionCounter.Builder<FenceCacheClient> createCounter(
      String name, ToLongFunction<ClientStatistics> count) {
    return FunctionCounter.builder(
            name, client, source -> (double) count.applyAsLong(source.getStatistics()))
        .tag("cache", cacheName);
  }

  private static double readNearCacheSize(FenceCacheClient client) {
    return ClientInternals.getMetrics(client)
        .getGauges()
        .getOrDefault(new MetricId("near_cache_entries", List.of()), () -> 0)
        .getAsDouble();
  }
}
