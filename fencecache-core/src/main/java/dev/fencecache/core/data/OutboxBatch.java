package dev.fencecache.core.data;

import java.util.List;

/**
 * Every record in {@code (after, completeThrough]}, in position order; on a subscription, every
 * such record of the subscribed slots. The records of one position are never split over batches.
 */
public record OutboxBatch(
    long historyId, long after, long completeThrough, List<OutboxRecord> records) {}
