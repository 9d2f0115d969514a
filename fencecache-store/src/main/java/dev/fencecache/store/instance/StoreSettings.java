package dev.fencecache.store.instance;

import dev.fencecache.core.data.Limits;
import java.time.Duration;

/**
 * The limits of one store instance.
 *
 * @param readsPerSecond the enforced read capacity, with a burst of 100 ms
 * @param outboxRetention how long outbox records, request ids and tombstones are kept
 * @param maxOutboxBytes shortens the retention once the outbox records reach this size
 * @param groupCommitWindow the longest interval between log entries while commits wait
 * @param batchBytes the target size of a group commit and of a replication message
 * @param maxQueuedBytes commits are refused while this many bytes wait for the log
 * @param backlogBytes how many bytes of recent entries a group member keeps for replicas
 * @param replicaBufferBytes how many bytes of entries a replica fetches ahead of applying them
 */
public record StoreSettings(
    double readsPerSecond,
    Duration outboxRetention,
    long maxOutboxBytes,
    Duration groupCommitWindow,
    int batchBytes,
    long maxQueuedBytes,
    long backlogBytes,
    long replicaBufferBytes) {
  private static final int MIB = 1024 * 1024;

  public StoreSettings {
    if (!(readsPerSecond > 0)) {
      throw new IllegalArgumentException("readsPerSecond=" + readsPerSecond + " must be positive");
    }
    Limits.checkRange("batchBytes", batchBytes, 1, Limits.MAX_TRANSACTION_BYTES / 16);
  }

  /** Returns the default settings with the given read capacity. */
  public static StoreSettings withReadCapacity(double readsPerSecond) {
    return new StoreSettings(
        readsPerSecond,
        Duration.ofSeconds(75),
        192L * MIB,
        Duration.ofMillis(10),
        MIB,
        64L * MIB,
        512L * MIB,
        512L * MIB);
  }
}
