package dev.fencecache.client.micrometer;

import dev.fencecache.client.ClientStatistics;
import dev.fencecache.client.FenceCacheClient;
import dev.fencecache.client.engine.operation.ViewMeters;
import dev.fencecache.client.internal.ClientInternals;
import dev.fencecache.core.metrics.MetricId;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import io.micrometer.core.instrument.binder.MeterBinder;
import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;

/**
 * Reports a client's statistics to Micrometer, under the standard cache meter names where they
 * apply. The application supplies {@code micrometer-core}.
 *
 * <pre>{@code
 * new FenceCacheMetrics(client, "catalog").bindTo(registry);
 * }</pre>
 */
public final class FenceCacheMetrics implements MeterBinder {
  private static final Duration[] DURATION_BOUNDS =
      LongStream.of(1, 2, 5, 10, 20, 50, 100, 500)
          .mapToObj(Duration::ofMillis)
          .toArray(Duration[]::new);

  // Spring Boot binds to each of an application's registries in turn.
  private final CompositeMeterRegistry registries = new CompositeMeterRegistry();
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
    ClientInternals.getEngine(client).getCounters().setViewMeters(createViewMeters(registry));
  }

  private ViewMeters createViewMeters(MeterRegistry registry) {
    registries.add(registry);
    return new ViewMeters(
        new ViewMeters.Factory() {
          @Override
          public LongConsumer createTimer(String view, String source) {
            Timer timer =
                Timer.builder("fencecache.client.read.duration")
                    .tags("cache", cacheName, "view", view, "source", source)
                    .serviceLevelObjectives(DURATION_BOUNDS)
                    .register(registries);
            return nanos -> timer.record(nanos, TimeUnit.NANOSECONDS);
          }

          @Override
          public LongConsumer createNearHitCounter(String view) {
            Counter counter =
                registries.counter(
                    "fencecache.client.view.near.hits", "cache", cacheName, "view", view);
            return count -> counter.increment((double) count);
          }
        });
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
