package dev.fencecache.server.cache;

import dev.fencecache.core.data.Key;
import dev.fencecache.server.cache.entries.EntryStore;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.ToLongFunction;

/**
 * The refreshes that wait for a lagging replica instead of loading the primary, oldest write first.
 *
 * <p>A reader that arrives meanwhile misses on the primary. So rows are grouped by the read count
 * of their old values, and a group is deferred only while its misses have cost less than its
 * refreshes would have. Confined to the event loop.
 */
final class DeferredRefreshes {
  private static final int MAX_KEY_COUNT = 32_768;

  // Replicas catch up on the backlog at this multiple of the write rate, and not in one burst.
  private static final int TOKENS_PER_WRITE = 2;
  private static final int MAX_TOKEN_COUNT = 1024;
  private static final int MIN_BATCH_KEY_COUNT = 16;

  private final ToLongFunction<Key> fences;
  private final LinkedHashMap<Key, Refresh> refreshes = new LinkedHashMap<>();
  private final long[] deferredCounts = new long[EntryStore.MAX_FREQUENCY + 1];
  private final long[] missCounts = new long[deferredCounts.length];
  private int tokenCount;

  DeferredRefreshes(ToLongFunction<Key> fences) {
    this.fences = fences;
  }

  boolean isEmpty() {
    return refreshes.isEmpty();
  }

  /** Returns whether deferring {@code refresh} is expected to save the primary work. */
  boolean isDeferralCheaper(Refresh refresh) {
    int group = refresh.readCount();
    return missCounts[group] * Refresh.REFRESHES_PER_MISS <= deferredCounts[group];
  }

  /** Returns false if the queue is full. */
  boolean tryAddRefresh(Refresh refresh) {
    if (refreshes.size() >= MAX_KEY_COUNT) {
      return false;
    }
    deferredCounts[refresh.readCount()]++;
    refreshes.putLast(refresh.key(), refresh);
    return true;
  }

  /** Records a write to any key that this node refreshes. */
  void recordWrite(Key key) {
    tokenCount = Math.min(MAX_TOKEN_COUNT, tokenCount + TOKENS_PER_WRITE);
    Refresh refresh = isEmpty() ? null : refreshes.get(key);
    if (refresh != null) {
      refreshes.putLast(key, refresh);
    }
  }

  /** Cancels the refresh of {@code key}, if it has one, and counts that as a miss. */
  void recordFill(Key key) {
    Refresh refresh = isEmpty() ? null : refreshes.remove(key);
    if (refresh != null) {
      missCounts[refresh.readCount()]++;
    }
  }

  /** Forgets the misses of a lag that has ended, because the next can have another duration. */
  void resetCounts() {
    Arrays.fill(deferredCounts, 0);
    Arrays.fill(missCounts, 0);
  }

  /**
   * Returns the oldest refreshes that a replica at {@code position} can serve. The oldest is always
   * included, so that the reply or refusal reports the replica's current position.
   */
  List<Refresh> selectBatch(long position, int maxCount) {
    int count = Math.clamp(tokenCount, MIN_BATCH_KEY_COUNT, maxCount);
    var batch = new ArrayList<Refresh>();
    for (Refresh refresh : refreshes.values()) {
      boolean isReached = fences.applyAsLong(refresh.key()) <= position;
      if (isReached || batch.isEmpty()) {
        batch.add(refresh);
      }
      if (!isReached || batch.size() == count) {
        break;
      }
    }
    return batch;
  }

  void removeBatch(List<Refresh> batch) {
    tokenCount = Math.max(0, tokenCount - batch.size());
    batch.forEach(refresh -> refreshes.remove(refresh.key()));
  }

  /** Removes all refreshes, and returns their count. */
  int removeAll() {
    int count = refreshes.size();
    refreshes.clear();
    return count;
  }
}
