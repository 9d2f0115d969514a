package dev.fencecache.client.engine.near;

import dev.fencecache.client.engine.freshness.SessionState;
import dev.fencecache.core.data.Key;
import java.util.List;

/**
 * Loads the memory that the near-cache reads of several keys will need. One read is a chain of
 * dependent cache misses: bucket, entry, and the rest of the value. Taking each step for all keys
 * before the next lets the processor overlap them. Thread-safe.
 */
public final class NearCachePrefetcher {
  private final NearIndex nearIndex;

  /** Keeps the compiler from removing the loads. */
  long checksum;

  public NearCachePrefetcher(NearIndex nearIndex) {
    this.nearIndex = nearIndex;
  }

  /** Overlaps the cache misses of one key's session floor, entry and value. */
  public void prefetchKey(SessionState session, Key key) {
    consumeLoads(session.prefetchFloor(key) + nearIndex.prefetchEntry(key));
  }

  public void prefetchKeys(SessionState session, List<Key> keys) {
    long sum = 0;
    for (Key key : keys) {
      sum += nearIndex.loadBucket(key.hashCode()) + session.prefetchFloor(key);
    }
    for (Key key : keys) {
      sum += nearIndex.loadFirstEntry(key.hashCode());
    }
    for (Key key : keys) {
      sum += nearIndex.prefetchEntry(key);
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
