package dev.fencecache.server.cache.feed;

import dev.fencecache.core.data.AnswerDelta;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The decayed read and write counts of one slot's most read keys. When the table is full, a new key
 * replaces the least read of the next few in a circular scan.
 */
final class KeyRates {

  private static final int MAX_KEY_COUNT = 96;
  private static final int CANDIDATE_COUNT = 8;

  /** The counts of one key. */
  static final class Rate {
    long keyHash;
    float readCount;
    float writeCount;
    // 0 until the key has been sampled twice and has had an entry.
    int entryBytes;
    boolean hot;
    // The version in the latest segment with this key, and the delta from it of the next fill.
    long pushedVersion;
    @Nullable AnswerDelta delta;
  }

  // The hashes of rates, dense for the linear search.
  private long[] keyHashes = new long[4];
  private final List<Rate> rates = new ArrayList<>();
  private int scanIndex;

  List<Rate> getRates() {
    return rates;
  }

  @Nullable Rate findRate(long keyHash) {
    for (int index = 0; index < rates.size(); index++) {
      if (keyHashes[index] == keyHash) {
        return rates.get(index);
      }
    }
    return null;
  }

  void addKey(long keyHash, float readCount) {
    var rate = new Rate();
    rate.keyHash = keyHash;
    rate.readCount = readCount;
    int index = rates.size();
    if (index < MAX_KEY_COUNT) {
      rates.add(rate);
      if (index == keyHashes.length) {
        keyHashes = Arrays.copyOf(keyHashes, Math.min(MAX_KEY_COUNT, 2 * index));
      }
    } else {
      index = findLeastReadIndex();
      rates.set(index, rate);
    }
    keyHashes[index] = keyHash;
  }

  private int findLeastReadIndex() {
    int leastIndex = (scanIndex + 1) % MAX_KEY_COUNT;
    for (int count = 0; count < CANDIDATE_COUNT; count++) {
      scanIndex = (scanIndex + 1) % MAX_KEY_COUNT;
      if (rates.get(scanIndex).readCount < rates.get(leastIndex).readCount) {
        leastIndex = scanIndex;
      }
    }
    return leastIndex;
  }
}
