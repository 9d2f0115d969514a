package dev.fencecache.server.admin;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.fencecache.core.metrics.Counter;
import dev.fencecache.core.metrics.Histogram;
import dev.fencecache.core.metrics.MetricId;
import dev.fencecache.core.metrics.Metrics;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.binder.jvm.JvmGcMetrics;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.FileDescriptorMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.core.instrument.binder.system.UptimeMetrics;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.prometheus.metrics.model.registry.MultiCollector;
import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.DoubleSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Exports the metrics of a process and its JVM in the Prometheus text format. Micrometer is loaded
 * by the first scrape, so that it does not delay start-up. Thread-safe.
 */
public final class PrometheusExporter {
  private static final String PREFIX = "fencecache_";

  private final Metrics metrics;
  private final String[] labels;
  private final Set<MetricId> registeredIds = new HashSet<>();
  private @Nullable PrometheusMeterRegistry registry;

  private PrometheusExporter(Metrics metrics, String[] labels) {
    this.labels = labels;
    this.metrics = metrics;
  }

  /**
   * Returns the route {@code /metrics}. Every series gets the alternating names and values in
   * {@code labels}.
   */
  public static Route createRoute(Metrics metrics, String... labels) {
    return Route.ofGet(
        "/metrics",
        Route.Access.MONITORING,
        new PrometheusExporter(metrics, labels)::scrapeMetrics);
  }

  private synchronized Route.Response scrapeMetrics() {
    if (registry == null) {
      registry = createRegistry();
    }
    registerNewMetrics(registry);
    return new Route.Response(
        200, "text/plain; version=0.0.4; charset=utf-8", registry.scrape().getBytes(UTF_8));
  }

  private void registerNewMetrics(PrometheusMeterRegistry target) {
    metrics
        .getCounters()
        .forEach(
            (id, counter) -> {
              if (registeredIds.add(id)) {
                FunctionCounter.builder(PREFIX + id.name(), counter, Counter::getCount)
                    .tags(id.labels().toArray(String[]::new))
                    .register(target);
              }
            });
    Map<MetricId, DoubleSupplier> gauges = metrics.getGauges();
    gauges.forEach(
        (id, supplier) -> {
          if (registeredIds.add(id)) {
            // The lookup is repeated at each scrape because a gauge's supplier can be replaced.
            Gauge.builder(PREFIX + id.name(), () -> gauges.getOrDefault(id, supplier).getAsDouble())
                .tags(id.labels().toArray(String[]::new))
                .register(target);
          }
        });
  }

  private PrometheusMeterRegistry createRegistry() {
    var registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    registry.config().commonTags(labels);
    Gauge.builder(PREFIX + "build.info", () -> 1)
        .tag("version", BuildInfo.VERSION)
        .register(registry);
    List.of(
            new JvmGcMetrics(),
            new JvmMemoryMetrics(),
            new ProcessorMetrics(),
            new FileDescriptorMetrics(),
            new UptimeMetrics())
        .forEach(binder -> binder.bindTo(registry));
    registry.getPrometheusRegistry().register((MultiCollector) this::collectHistograms);
    return registry;
  }

  /** Micrometer cannot export buckets that were counted before it was loaded. */
  private MetricSnapshots collectHistograms() {
    var buildersByName = new HashMap<String, HistogramSnapshot.Builder>();
    metrics
        .getHistograms()
        .forEach(
            (id, histogram) ->
                buildersByName
                    .computeIfAbsent(
                        id.name(), name -> HistogramSnapshot.builder().name(PREFIX + name))
                    .dataPoint(createDataPoint(id, histogram)));
    MetricSnapshots.Builder snapshots = MetricSnapshots.builder();
    buildersByName.values().forEach(builder -> snapshots.metricSnapshot(builder.build()));
    return snapshots.build();
  }

  private HistogramDataPointSnapshot createDataPoint(MetricId id, Histogram histogram) {
    return HistogramDataPointSnapshot.builder()
        .labels(Labels.of(labels).merge(Labels.of(id.labels().toArray(String[]::new))))
        .classicHistogramBuckets(
            ClassicHistogramBuckets.of(Histogram.listBoundSeconds(), histogram.copyCounts()))
        .sum(histogram.getSumSeconds())
        .build();
  }
}
