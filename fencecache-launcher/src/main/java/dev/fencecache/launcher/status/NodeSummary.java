package dev.fencecache.launcher.status;

import dev.fencecache.core.cluster.Role;
import dev.fencecache.launcher.config.MemberConfig;
import dev.fencecache.server.admin.NodeStatus;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One node in a {@link ClusterStatus}. A figure is null if the node does not answer or its role has
 * no such figure.
 *
 * @param state serving, starting, draining, drained or unreachable
 * @param freshnessAgeS the node has applied every write committed more than this long ago
 * @param positionLag the number of positions by which the node trails the primary
 * @param readsPerS database reads on an origin, and key reads on a cache node or gateway
 */
public record NodeSummary(
    String id,
    Role role,
    String address,
    @Nullable String zone,
    String state,
    boolean primary,
    @Nullable Long pid,
    @Nullable Double uptimeS,
    @Nullable Double freshnessAgeS,
    @Nullable Double positionLag,
    @Nullable Double readsPerS,
    @Nullable Double readCapacity,
    @Nullable Double commitsPerS,
    @Nullable Double refusalsPerS,
    @Nullable Double memoryUsedBytes,
    @Nullable Double residentBytes) {
  static final String SERVING = "serving";
  static final String DRAINED = "drained";

  static NodeSummary ofUnreachable(MemberConfig member) {
    return new NodeSummary(
        member.id(),
        member.role(),
        member.formatAddress(member.port()),
        member.zone(),
        member.drained() ? DRAINED : "unreachable",
        false,
        null,
        null,
        null,
        null,
        null,
        null,
        null,
        null,
        null,
        null);
  }

  /** Summarizes {@code current}, with rates since {@code previous}. */
  static NodeSummary of(
      MemberConfig member,
      NodeStatus current,
      @Nullable NodeStatus previous,
      @Nullable NodeStatus primary) {
    Map<String, Double> metrics = current.metrics();
    Double position = metrics.get("applied_position");
    boolean origin = member.role() == Role.PRIMARY_GROUP || member.role() == Role.REPLICA;
    boolean isPrimary = primary != null && primary.id().equals(member.id());
    return new NodeSummary(
        member.id(),
        member.role(),
        member.formatAddress(member.port()),
        member.zone(),
        member.drained() ? DRAINED : current.state().name().toLowerCase(Locale.ROOT),
        isPrimary,
        current.pid(),
        current.uptimeMillis() / 1000.0,
        Stream.of("freshness_age_seconds", "relay_lag_seconds", "replica_lag_seconds")
            .map(metrics::get)
            .filter(Objects::nonNull)
            .findFirst()
            .orElse(null),
        position == null || primary == null
            ? null
            : Math.max(0, primary.getMetric("applied_position") - position),
        member.role() == Role.RELAY
            ? null
            : computeRate(
                status -> status.sumMetric(origin ? "database_reads_total" : "reads_total"),
                current,
                previous),
        isPrimary || member.role() == Role.REPLICA ? metrics.get("read_capacity") : null,
        isPrimary
            ? computeRate(status -> status.sumMetric("commits_total"), current, previous)
            : null,
        computeRate(NodeSummary::countRefusals, current, previous),
        metrics.get("memory_used_bytes"),
        (double) current.residentBytes());
  }

  /** Sums the counters in which origins, cache nodes and gateways respectively record a refusal. */
  private static double countRefusals(NodeStatus status) {
    return status.sumMetric("refusals_total")
        + status.getMetric("reads_total", "result", "refused")
        + status.getMetric("reads_total", "result", "error");
  }

  private static @Nullable Double computeRate(
      ToDoubleFunction<NodeStatus> counter, NodeStatus current, @Nullable NodeStatus previous) {
    if (previous == null
        || previous.pid() != current.pid()
        || previous.uptimeMillis() >= current.uptimeMillis()) {
      return null;
    }
    return (counter.applyAsDouble(current) - counter.applyAsDouble(previous))
        * 1000
        / (current.uptimeMillis() - previous.uptimeMillis());
  }
}
