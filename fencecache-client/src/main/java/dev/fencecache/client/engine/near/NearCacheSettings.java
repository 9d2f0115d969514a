package dev.fencecache.client.engine.near;

import dev.fencecache.core.data.Limits;
import java.time.Duration;

/**
 * The size and policy of the near cache. None of them affects safety.
 *
 * @param maxBytes heap for keys, values, entries and tables; 0 for no near cache
 * @param reuseDuration how long an entry is served after it was fetched, when the feed does not
 *     show it to be current. It adds to the time until a write is visible
 * @param feedBytesPerRead the feed traffic that costs as much as one remote read; with 0 the client
 *     never subscribes
 */
public record NearCacheSettings(long maxBytes, Duration reuseDuration, int feedBytesPerRead) {
  public static final NearCacheSettings DEFAULTS =
      new NearCacheSettings(32L << 20, Duration.ofMillis(150), 8192);

  public NearCacheSettings {
    Limits.checkRange("near_cache_bytes", maxBytes, 0, 1L << 38);
    Limits.checkRange("reuse_duration_ms", reuseDuration.toMillis(), 0, 5000);
    Limits.checkRange("feed_bytes_per_read", feedBytesPerRead, 0, Integer.MAX_VALUE);
  }

  public NearCacheSettings withMaxBytes(long maxBytes) {
    return new NearCacheSettings(maxBytes, reuseDuration, feedBytesPerRead);
  }
}
