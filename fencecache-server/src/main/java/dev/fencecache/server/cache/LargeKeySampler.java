package dev.fencecache.server.cache;

import dev.fencecache.core.data.Key;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Estimates a node's largest entries in constant memory. */
final class LargeKeySampler {
  private static final int CANDIDATE_COUNT = 64;

  private final CacheState state;
  private final Set<Key> largeKeys = new HashSet<>();
  private long minLargeBytes;

  LargeKeySampler(CacheState state) {
    this.state = state;
  }

  void recordFill(Key key, int valueBytes) {
    if (valueBytes >= minLargeBytes && largeKeys.add(key) && largeKeys.size() > CANDIDATE_COUNT) {
      List<KeyStatistic> largest = findLargestKeys();
      largeKeys.clear();
      largest.forEach(statistic -> largeKeys.add(statistic.key()));
    }
  }

  List<KeyStatistic> findLargestKeys() {
    List<KeyStatistic> largest = KeyStatistic.selectHighest(largeKeys, state::getEntryBytes);
    minLargeBytes =
        largest.size() < KeyStatistic.REPORTED_KEY_COUNT ? 0 : largest.getLast().value();
    return largest;
  }
}
