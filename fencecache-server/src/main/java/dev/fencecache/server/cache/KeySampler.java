package dev.fencecache.server.cache;

import dev.fencecache.core.data.Key;
import dev.fencecache.core.runtime.NodeContext;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToLongFunction;

/** Estimates a node's most read and largest keys in constant memory. */
final class KeySampler {
  private static final int REPORTED_KEY_COUNT = 10;
  private static final int CANDIDATE_COUNT = 64;
  private static final int MEAN_SAMPLE_INTERVAL = 32;
  private static final long WINDOW_NANOS = Duration.ofSeconds(10).toNanos();

  private final NodeContext context;
  private final CacheState state;
  // A Misra-Gries summary of the reads sampled since windowStartNanos.
  private final Map<Key, Integer> sampleCounts = new HashMap<>();
  private final Set<Key> largeKeys = new HashSet<>();
  private long windowStartNanos;
  private int readsUntilSample;
  private long minLargeBytes;

  KeySampler(NodeContext context, CacheState state) {
    this.context = context;
    this.state = state;
    windowStartNanos = context.getClock().readNanos();
  }

  void recordRead(Key key) {
    if (--readsUntilSample > 0) {
      return;
    }
    readsUntilSample = context.getRandom().nextInt(1, 2 * MEAN_SAMPLE_INTERVAL);
    recordReads(key, MEAN_SAMPLE_INTERVAL);
  }

  /** Adds a sample that stands for {@code readCount} reads. */
  void recordReads(Key key, int readCount) {
    decaySamples();
    sampleCounts.merge(key, Math.ceilDiv(readCount, MEAN_SAMPLE_INTERVAL), Integer::sum);
    if (sampleCounts.size() > CANDIDATE_COUNT) {
      sampleCounts.replaceAll((_, count) -> count - 1);
      sampleCounts.values().removeIf(count -> count <= 0);
    }
  }

  void recordFill(Key key, int valueBytes) {
    if (valueBytes >= minLargeBytes && largeKeys.add(key) && largeKeys.size() > CANDIDATE_COUNT) {
      List<KeyStatistic> largest = findLargestKeys();
      largeKeys.clear();
      largest.forEach(statistic -> largeKeys.add(statistic.key()));
    }
  }

  List<KeyStatistic> findHottestKeys() {
    decaySamples();
    double seconds =
        Math.max(1, (double) (context.getClock().readNanos() - windowStartNanos) / 1e9);
    return selectHighest(
        sampleCounts.keySet(),
        key -> Math.round(sampleCounts.getOrDefault(key, 0) / seconds * MEAN_SAMPLE_INTERVAL));
  }

  List<KeyStatistic> findLargestKeys() {
    List<KeyStatistic> largest = selectHighest(largeKeys, state::getEntryBytes);
    minLargeBytes = largest.size() < REPORTED_KEY_COUNT ? 0 : largest.getLast().value();
    return largest;
  }

  /** Shortens a full window to half its length, scaling the counts to match. */
  private void decaySamples() {
    long nowNanos = context.getClock().readNanos();
    long elapsedNanos = nowNanos - windowStartNanos;
    if (elapsedNanos > WINDOW_NANOS) {
      sampleCounts.replaceAll((_, count) -> (int) (count * (WINDOW_NANOS / 2) / elapsedNanos));
      windowStartNanos = nowNanos - WINDOW_NANOS / 2;
    }
  }

  private static List<KeyStatistic> selectHighest(Set<Key> keys, ToLongFunction<Key> measure) {
    return keys.stream()
        .map(key -> new KeyStatistic(key, measure.applyAsLong(key)))
        .filter(statistic -> statistic.value() > 0)
        .sorted(Comparator.comparingLong(KeyStatistic::value).reversed())
        .limit(REPORTED_KEY_COUNT)
        .toList();
  }
}
