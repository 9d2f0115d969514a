package dev.fencecache.client.engine;

import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.OutboxRecord;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Loads the memory that the near-cache reads of several keys will need. One read is a chain of
 * dependent cache misses: bucket, entry, key, value. Taking each step for all keys before the next
 * lets the processor overlap them. Thread-safe.
 */
final class NearCachePrefetcher {
  private final NearIndex nearIndex;

  /** Keeps the compiler from removing the loads. */
  long checksum;

  NearCachePrefetcher(NearIndex nearIndex) {
    this.nearIndex = nearIndex;
  }

  /** Overlaps the cache misses of one key's session floor, entry and value. */
  void prefetchKey(SessionState session, Key key) {
    consumeLoads(session.prefetchFloor(key) + nearIndex.prefetchEntry(key));
  }

  void prefetchInvalidations(List<OutboxRecord> records, NearFences fences) {
    var entries = new @Nullable NearEntry[records.size()];
    long sum = 0;
    for (int index = 0; index < entries.length; index++) {
      Key key = records.get(index).key();
      entries[index] = nearIndex.getFirstInBucket(key.hashCode());
      sum += fences.loadCell(key.getHash());
    }
    for (NearEntry entry : entries) {
      sum += entry == null ? 0 : entry.loadFields();
    }
    consumeLoads(sum);
  }

  void prefetchKeys(SessionState session, List<Key> keys) {
    var entries = new @Nullable NearEntry[keys.size()];
    long sum = 0;
    for (int index = 0; index < entries.length; index++) {
      entries[index] = nearIndex.getFirstInBucket(keys.get(index).hashCode());
      sum += session.prefetchFloor(keys.get(index));
    }
    for (NearEntry entry : entries) {
      sum += entry == null ? 0 : entry.loadFields();
    }
    for (NearEntry entry : entries) {
      sum += entry == null ? 0 : entry.loadArrayHeaders();
    }
    for (NearEntry entry : entries) {
      sum += entry == null ? 0 : entry.loadValueStart();
    }
    consumeLoads(sum);
  }

  /** The condition keeps the loads without a write, which would contend between threads. */
  private void consumeLoads(long sum) {
    if (sum == Long.MIN_VALUE) {
      checksum++;
    }
  }
}
