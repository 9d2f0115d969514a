package dev.fencecache.client;

/**
 * Counts since the client was built. Reads count keys.
 *
 * @param nearCacheHitCount reads answered from this process's memory
 * @param cacheHitCount reads that a cache node answered
 * @param databaseReadCount reads that this client answered from the database
 * @param failedReadCount reads that ended with an exception
 * @param bypassReadCount database reads made because no cache node was reachable, or its
 *     invalidations lagged too far
 * @param commitCount transactions that were acknowledged
 * @param failedCommitCount transactions that ended with an exception
 */
public record ClientStatistics(
    long nearCacheHitCount,
    long cacheHitCount,
    long databaseReadCount,
    long failedReadCount,
    long bypassReadCount,
    long commitCount,
    long failedCommitCount) {}
