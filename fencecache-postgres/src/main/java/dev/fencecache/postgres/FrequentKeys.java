package dev.fencecache.postgres;

import dev.fencecache.core.data.Key;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Finds the keys with many outbox rows, each of which a read of the key's version visits until it
 * is folded. Confined to the event loop.
 */
final class FrequentKeys {
  /** Visiting this many rows costs about as much as folding them. */
  private static final int FOLD_WRITE_COUNT = 32;

  /** Lets several keys share one transaction. */
  private static final int MIN_TOTAL_WRITE_COUNT = 4 * FOLD_WRITE_COUNT;

  /** The counts start again beyond this. A key that is frequent soon has a high one again. */
  private static final int MAX_KEY_COUNT = 50_000;

  private final Map<Key, Integer> writeCounts = new HashMap<>();
  private final Set<Key> frequentKeys = new HashSet<>();
  private int frequentWriteCount;

  void countWrite(Key key) {
    if (writeCounts.size() == MAX_KEY_COUNT) {
      writeCounts.clear();
    }
    if (writeCounts.merge(key, 1, Integer::sum) == FOLD_WRITE_COUNT
        && frequentKeys.size() < MAX_KEY_COUNT) {
      writeCounts.remove(key);
      frequentKeys.add(key);
      frequentWriteCount = Math.min(frequentWriteCount + FOLD_WRITE_COUNT, MIN_TOTAL_WRITE_COUNT);
    }
  }

  boolean hasKeysToFold() {
    return frequentWriteCount == MIN_TOTAL_WRITE_COUNT;
  }

  List<String> takeKeys() {
    List<String> keys = frequentKeys.stream().map(Key::toString).toList();
    frequentKeys.clear();
    frequentWriteCount = 0;
    return keys;
  }
}
