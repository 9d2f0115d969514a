package dev.fencecache.benchmarks.peers;

import java.util.Locale;

/** The comparisons with other caches. */
public enum ComparisonKind {
  CLIENT_NEAR_CACHE("cpu_us_per_read", false),
  CLIENT_REMOTE("cpu_us_per_read", false),
  BLOCKING_CALLERS_1("cpu_us_per_read", false),
  BLOCKING_CALLERS_200("cpu_us_per_read", false),
  NODE_DEPTH_16("hits_per_core_s", true),
  NODE_DEPTH_1("hits_per_core_s", true),
  ENTRY_OVERHEAD("bytes_per_entry", false),
  GATEWAY_RESP("hits_per_core_s", true);

  final String unit;
  final boolean higherIsBetter;

  ComparisonKind(String unit, boolean higherIsBetter) {
    this.unit = unit;
    this.higherIsBetter = higherIsBetter;
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
