package dev.fencecache.server.cache;

import dev.fencecache.core.data.Key;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.ToLongFunction;

/** A measurement of one key, in the unit that the method returning it states. */
public record KeyStatistic(Key key, long value) {
  static final int REPORTED_KEY_COUNT = 10;

  static List<KeyStatistic> selectHighest(Set<Key> keys, ToLongFunction<Key> measure) {
    return keys.stream()
        .map(key -> new KeyStatistic(key, measure.applyAsLong(key)))
        .filter(statistic -> statistic.value() > 0)
        .sorted(Comparator.comparingLong(KeyStatistic::value).reversed())
        .limit(REPORTED_KEY_COUNT)
        .toList();
  }
}
