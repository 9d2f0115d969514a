package dev.fencecache.core.data;

import java.util.List;

/**
 * Every record in {@code (after, completeThrough]}, in position order; on a subscription, every
 * such record of the subscribed slots. The records of one position are never split over batches.
 *
 * @param everyKey whether any key may have been written in the interval; {@code records} is then
 *     empty
 */
public record OutboxBatch(
    long historyId,
    long after,
    long completeThrough,
    boolean everyKey,
    List<OutboxRecord> records) {}
