package dev.fencecache.client.engine;

import dev.fencecache.core.data.Key;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Loads the memory that the near-cache reads of several keys will need. One read is a chain of
 * dependent cache misses: bucket, entry, key, value. Taking each step for all keys before the next
 * lets the processor overlap them. Confined to the event loop.
 */
final class NearCachePrefetcher {
  private final NearTable table;

  /** Keeps the compiler from removing the loads. */
  long checksum;

  NearCachePrefetcher(NearTable table) {
    this.table = table;
  }

  void prefetchKeys(SessionState session, List<Key> keys) {
    var entries = new @Nullable NearEntry[keys.size()];
    long sum = 0;
    for (int index = 0; index < entries.length; index++) {
      entries[index] = table.getFirstInBucket(keys.get(index));
      sum += session.peekFloor(keys.get(index));
    }
    for (NearEntry entry : entries) {
      sum += entry == null ? 0 : entry.loadFields();
    }
    for (NearEntry entry : entries) {
      sum += entry == null ? 0 : entry.getByteCount();
    }
    for (NearEntry entry : entries) {
      sum += entry == null ? 0 : entry.loadValueStart();
    }
    checksum = sum;
  }
}
