package dev.fencecache.workload.system;

import dev.fencecache.workload.format.Workload;

/** The cache memory of each cache server and of each client process. */
public record MemoryBudget(long serverBytes, long clientBytes) {
  private static final int LOCAL_CACHE_DIVISOR = 5;

  /** Gives the clients together a fifth of {@code totalBytes} if they {@code haveLocalCaches}. */
  public static MemoryBudget divideMemory(
      Workload.Topology topology, long totalBytes, boolean haveLocalCaches) {
    long localBytes = haveLocalCaches ? totalBytes / LOCAL_CACHE_DIVISOR : 0;
    return new MemoryBudget(
        (totalBytes - localBytes) / topology.cacheCount(), localBytes / topology.clientCount());
  }
}
