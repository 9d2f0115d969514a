package dev.fencecache.workload.monitor;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BinaryOperator;

/** Numbers by group and name, such as a counter by role. Absent values are 0. Not thread-safe. */
public final class ValueTable {
  private final Map<String, Map<String, Double>> groups;

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  ValueTable(Map<String, Map<String, Double>> groups) {
    this.groups = groups;
  }

  static ValueTable createEmpty() {
    return new ValueTable(new TreeMap<>());
  }

  @JsonValue
  public Map<String, Map<String, Double>> getGroups() {
    return groups;
  }

  public Map<String, Double> getGroup(String group) {
    return groups.getOrDefault(group, Map.of());
  }

  public double getValue(String group, String name) {
    return getGroup(group).getOrDefault(name, 0.0);
  }

  public double sumGroup(String group) {
    return getGroup(group).values().stream().mapToDouble(Double::doubleValue).sum();
  }

  /** Returns the sum of the metric {@code name} over all groups and all of its labels. */
  public double sumMetric(String name) {
    return groups.values().stream()
        .flatMap(values -> values.entrySet().stream())
        .filter(entry -> entry.getKey().equals(name) || entry.getKey().startsWith(name + "{"))
        .mapToDouble(Map.Entry::getValue)
        .sum();
  }

  void mergeValue(String group, String name, double value, BinaryOperator<Double> operator) {
    if (value != 0) {
      groups.computeIfAbsent(group, _ -> new TreeMap<>()).merge(name, value, operator);
    }
  }

  void mergeAll(ValueTable other, BinaryOperator<Double> operator) {
    other.groups.forEach(
        (group, values) ->
            values.forEach((name, value) -> mergeValue(group, name, value, operator)));
  }
}
