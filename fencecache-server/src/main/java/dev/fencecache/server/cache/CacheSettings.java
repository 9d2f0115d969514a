package dev.fencecache.server.cache;

import dev.fencecache.core.data.Limits;
import dev.fencecache.server.cache.entries.EntryStore;
import dev.fencecache.server.cache.entries.MemoryAllocator;
import java.time.Duration;

/**
 * The limits of a cache node. None of them affects safety.
 *
 * @param memoryBytes the hard limit for entries, their index, eviction state and fences
 * @param fenceCapacity how many of the latest invalidations keep a fence of their own
 * @param maxLeaseCount the limit on leases, and separately on waiters, beyond which a miss is
 *     refused
 * @param leaseTimeout how long waiters rely on one holder before one of them gets a lease too
 * @param loopCount how many event loops serve reads
 * @param refreshesRows whether the node reads written rows again, for a database with SQL writers
 */
public record CacheSettings(
    long memoryBytes,
    int fenceCapacity,
    int maxLeaseCount,
    Duration leaseTimeout,
    MemoryAllocator allocator,
    int loopCount,
    boolean refreshesRows) {
  private static final int FENCE_MEMORY_DIVISOR = 64;
  private static final int MAX_FENCE_CAPACITY = 1 << 21;

  public static final CacheSettings DEFAULTS = of(256L << 20);

  public CacheSettings {
    Limits.checkRange("fence_capacity", fenceCapacity, 1, MAX_FENCE_CAPACITY);
    Limits.checkRange(
        "memory_bytes",
        memoryBytes,
        FenceTable.computeMemoryBytes(fenceCapacity) + EntryStore.MIN_MEMORY_BYTES,
        EntryStore.MAX_MEMORY_BYTES);
    Limits.checkRange("max_lease_count", maxLeaseCount, 1, Integer.MAX_VALUE);
    Limits.checkRange("lease_timeout_ms", leaseTimeout.toMillis(), 1, 60_000);
  }

  /** Returns the default settings for {@code memoryBytes} of native memory. */
  public static CacheSettings of(long memoryBytes) {
    long fenceCapacity = memoryBytes / FENCE_MEMORY_DIVISOR / FenceTable.computeMemoryBytes(1);
    return new CacheSettings(
        memoryBytes,
        Math.clamp(fenceCapacity, 1, MAX_FENCE_CAPACITY),
        16_384,
        Duration.ofMillis(100),
        MemoryAllocator.NATIVE,
        1,
        /* refreshesRows= */ false);
  }

  public CacheSettings withFenceCapacity(int capacity) {
    return new CacheSettings(
        memoryBytes, capacity, maxLeaseCount, leaseTimeout, allocator, loopCount, refreshesRows);
  }

  public CacheSettings withMaxLeaseCount(int count) {
    return new CacheSettings(
        memoryBytes, fenceCapacity, count, leaseTimeout, allocator, loopCount, refreshesRows);
  }

  public CacheSettings withAllocator(MemoryAllocator newAllocator) {
    return new CacheSettings(
        memoryBytes,
        fenceCapacity,
        maxLeaseCount,
        leaseTimeout,
        newAllocator,
        loopCount,
        refreshesRows);
  }

  public CacheSettings withRefreshes(boolean enabled) {
    return new CacheSettings(
        memoryBytes, fenceCapacity, maxLeaseCount, leaseTimeout, allocator, loopCount, enabled);
  }

  public CacheSettings withLoopCount(int count) {
    return new CacheSettings(
        memoryBytes, fenceCapacity, maxLeaseCount, leaseTimeout, allocator, count, refreshesRows);
  }
}
