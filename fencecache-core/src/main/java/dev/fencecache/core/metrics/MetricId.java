package dev.fencecache.core.metrics;

import java.util.List;

/**
 * A metric's identity.
 *
 * @param name in Prometheus style, without the product prefix; a counter's ends in {@code _total}
 * @param labels alternating label names and values
 */
public record MetricId(String name, List<String> labels) {}
