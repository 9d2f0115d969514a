package dev.fencecache.core.metrics;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.DoubleSupplier;

/**
 * The counters, gauges and histograms of one process. Monitoring exports them, and the simulator
 * reads them to count the branches reached. Thread-safe.
 */
public final class Metrics {
  private final Map<MetricId, Counter> counters = new ConcurrentHashMap<>();
  private final Map<MetricId, Histogram> histograms = new ConcurrentHashMap<>();
  private final Map<MetricId, DoubleSupplier> gauges = new ConcurrentHashMap<>();

  /** Returns the counter, creating it on first use. Hot paths keep the result in a field. */
  public Counter getCounter(String name, String... labels) {
    return counters.computeIfAbsent(new MetricId(name, List.of(labels)), id -> new Counter());
  }

  /** Like {@link #getCounter}. The name ends in {@code _seconds}. */
  public Histogram getHistogram(String name, String... labels) {
    return histograms.computeIfAbsent(new MetricId(name, List.of(labels)), id -> new Histogram());
  }

  /**
   * Registers or replaces a gauge. Any thread may call {@code supplier}, so it should only read
   * fields.
   */
  public void registerGauge(String name, DoubleSupplier supplier, String... labels) {
    gauges.put(new MetricId(name, List.of(labels)), supplier);
  }

  public Map<MetricId, Counter> getCounters() {
    return Collections.unmodifiableMap(counters);
  }

  public Map<MetricId, Histogram> getHistograms() {
    return Collections.unmodifiableMap(histograms);
  }

  public Map<MetricId, DoubleSupplier> getGauges() {
    return Collections.unmodifiableMap(gauges);
  }
}
