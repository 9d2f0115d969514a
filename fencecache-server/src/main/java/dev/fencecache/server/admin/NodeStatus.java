package dev.fencecache.server.admin;

import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.metrics.MetricId;
import dev.fencecache.core.metrics.Metrics;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A snapshot of one node: the body of {@code /status}.
 *
 * @param cpuNanos user and system time of the process, which restarts from 0 like every counter
 * @param residentBytes resident set size, or 0 on a system without {@code /proc}
 * @param metrics every counter and finite gauge, keyed {@code name} or {@code
 *     name{label=value,...}}
 */
public record NodeStatus(
    String id,
    Role role,
    NodeState state,
    String version,
    long pid,
    long uptimeMillis,
    long cpuNanos,
    long residentBytes,
    Map<String, Double> metrics) {

  private static final Pattern RESIDENT_KIBIBYTES = Pattern.compile("VmRSS:\\s*(\\d+) kB");

  /** Takes a snapshot of this process without involving its event loop. */
  public static NodeStatus capture(
      Member member, NodeState state, Duration uptime, Metrics metrics) {
    var values = new TreeMap<String, Double>();
    metrics
        .getCounters()
        .forEach((id, counter) -> values.put(formatKey(id), (double) counter.getCount()));
    metrics.getGauges().forEach((id, gauge) -> values.put(formatKey(id), gauge.getAsDouble()));
    values.values().removeIf(value -> !Double.isFinite(value));
    ProcessHandle process = ProcessHandle.current();
    long cpuNanos = process.info().totalCpuDuration().orElse(Duration.ZERO).toNanos();
    return new NodeStatus(
        member.id(),
        member.role(),
        state,
        BuildInfo.VERSION,
        process.pid(),
        uptime.toMillis(),
        cpuNanos,
        readResidentBytes(process.pid()),
        values);
  }

  /** Returns the primary. If a deposed one still claims the role, the higher position wins. */
  public static Optional<NodeStatus> findPrimary(Collection<NodeStatus> statuses) {
    return statuses.stream()
        .filter(status -> status.getMetric("is_primary") == 1)
        .max(Comparator.comparingDouble(status -> status.getMetric("applied_position")));
  }

  /** Returns the ids of the store members that any of {@code statuses} cannot reach. */
  public static List<String> listDisconnectedPeers(Collection<NodeStatus> statuses) {
    return statuses.stream()
        .flatMap(status -> status.listLabelValues("raft_peer_disconnected", "peer").stream())
        .distinct()
        .sorted()
        .toList();
  }

  /** Returns the metric that has exactly these alternating label names and values, or 0. */
  public double getMetric(String name, String... labels) {
    return metrics.getOrDefault(formatKey(new MetricId(name, List.of(labels))), 0.0);
  }

  /** Returns the sum of the metric over all of its labels. */
  public double sumMetric(String name) {
    String labelledPrefix = name + "{";
    return metrics.entrySet().stream()
        .filter(entry -> entry.getKey().equals(name) || entry.getKey().startsWith(labelledPrefix))
        .mapToDouble(Map.Entry::getValue)
        .sum();
  }

  /** Returns the values of the metric's only label for which the metric is not 0. */
  public List<String> listLabelValues(String name, String label) {
    String prefix = name + "{" + label + "=";
    return metrics.entrySet().stream()
        .filter(entry -> entry.getKey().startsWith(prefix) && entry.getValue() != 0)
        .map(entry -> entry.getKey().substring(prefix.length(), entry.getKey().length() - 1))
        .toList();
  }

  private static String formatKey(MetricId id) {
    List<String> labels = id.labels();
    if (labels.isEmpty()) {
      return id.name();
    }
    var key = new StringBuilder(id.name());
    for (int index = 0; index < labels.size(); index += 2) {
      key.append(index == 0 ? '{' : ',')
          .append(labels.get(index))
          .append('=')
          .append(labels.get(index + 1));
    }
    return key.append('}').toString();
  }

  /** Returns the resident set size of a process, or 0 if it is unknown. */
  public static long readResidentBytes(long pid) {
    try {
      Matcher matcher =
          RESIDENT_KIBIBYTES.matcher(Files.readString(Path.of("/proc/" + pid + "/status")));
      return matcher.find() ? Long.parseLong(matcher.group(1)) * 1024 : 0;
    } catch (IOException e) {
      return 0;
    }
  }
}
