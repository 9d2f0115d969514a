package dev.fencecache.server.admin;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;

/** The most requested and the largest keys, each in descending order. */
public record KeyStatistics(List<HotKey> hottest, List<LargeKey> largest) {
  public static final KeyStatistics EMPTY = new KeyStatistics(List.of(), List.of());

  private static final int MAX_KEY_COUNT = 10;

  /** A key and the estimated rate of its requests. */
  public record HotKey(String key, double readsPerS) {}

  /** A key and the size of its value. */
  public record LargeKey(String key, int valueBytes) {}

  /** Sorts both lists and keeps their leading entries. */
  public KeyStatistics {
    hottest =
        hottest.stream()
            .sorted(
                Comparator.comparingDouble(HotKey::readsPerS).reversed().thenComparing(HotKey::key))
            .limit(MAX_KEY_COUNT)
            .toList();
    largest =
        largest.stream()
            .sorted(
                Comparator.comparingInt(LargeKey::valueBytes)
                    .reversed()
                    .thenComparing(LargeKey::key))
            .limit(MAX_KEY_COUNT)
            .toList();
  }

  /** Combines the statistics of several nodes, which can hold copies of one key. */
  public static KeyStatistics merge(List<KeyStatistics> statistics) {
    var rates = new HashMap<String, Double>();
    var sizes = new HashMap<String, Integer>();
    for (KeyStatistics node : statistics) {
      node.hottest.forEach(hot -> rates.merge(hot.key, hot.readsPerS, Double::sum));
      node.largest.forEach(large -> sizes.merge(large.key, large.valueBytes, Math::max));
    }
    return new KeyStatistics(
        rates.entrySet().stream()
            .map(entry -> new HotKey(entry.getKey(), entry.getValue()))
            .toList(),
        sizes.entrySet().stream()
            .map(entry -> new LargeKey(entry.getKey(), entry.getValue()))
            .toList());
  }
}
