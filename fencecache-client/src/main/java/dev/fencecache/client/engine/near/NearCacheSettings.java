package dev.fencecache.client.engine.near;

import dev.fencecache.core.data.Limits;
import java.time.Duration;

/**
 * The size and policy of the near cache. None of them affects safety.
 *
 * @param maxBytes heap for keys, values, entries and tables; 0 for no near cache
 * @param reuseDuration how long an entry is served after it was fetched or invalidated, when the
 *     stream does not show it to be current. It adds to the time until a write is visible
 * @param maxRecordsPerRead the client follows the invalidation stream only while it receives at
 *     most this many records per key that it reads; with 0 it never does
 */
public record NearCacheSettings(long maxBytes, Duration reuseDuration, int maxRecordsPerRead) {
  public static final NearCacheSettings DEFAULTS =
      new NearCacheSettings(32L << 20, Duration.ofMillis(150), 2);

  public NearCacheSettings {
    Limits.checkRange("near_cache_bytes", maxBytes, 0, 1L << 38);
    Limits.checkRange("reuse_duration_ms", reuseDuration.toMillis(), 0, 5000);
    Limits.checkRange("max_records_per_read", maxRecordsPerRead, 0, 1_000_000);
  }

  public NearCacheSettings withMaxBytes(long maxBytes) {
    return new NearCacheSettings(maxBytes, reuseDuration, maxRecordsPerRead);
  }
}
