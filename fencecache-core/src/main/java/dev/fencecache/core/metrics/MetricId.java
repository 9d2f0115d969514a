package dev.fencecache.core.metrics;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A metric's identity.
 *
 * @param name in Prometheus style, without the product prefix; a counter's ends in {@code _total}
 * @param labels alternating label names and values
 */
public record MetricId(String name, List<String> labels) {
  // The JDK's cache of generated record methods would keep a closed client's class loader alive.
  @Override
  public boolean equals(@Nullable Object object) {
    return object instanceof MetricId other
        && name.equals(other.name)
        && labels.equals(other.labels);
  }

  @Override
  public int hashCode() {
    return 31 * name.hashCode() + labels.hashCode();
  }
}
