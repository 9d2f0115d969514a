package dev.fencecache.workload.report;

import dev.fencecache.workload.statistics.Distribution;

/** Percentiles of a duration, in milliseconds. */
public record Percentiles(double p50, double p99, double p999, double max) {
  static Percentiles fromDistribution(Distribution distribution) {
    return new Percentiles(
        distribution.getPercentileMillis(50),
        distribution.getPercentileMillis(99),
        distribution.getPercentileMillis(99.9),
        distribution.getMaxMillis());
  }
}
