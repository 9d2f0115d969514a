package dev.fencecache.postgres;

import dev.fencecache.core.data.Limits;
import dev.fencecache.postgres.failover.Instance;
import java.time.Duration;
import java.util.List;

/**
 * The settings of a {@link PostgresDatabase}.
 *
 * @param instances the primary and every standby
 * @param readsPerSecond the read capacity of this node's instance
 * @param cleanupInterval time between checkpoints; the outbox table keeps one to two intervals
 * @param requestRetention how long a request id that a client generated is recognized
 */
public record PostgresSettings(
    List<Instance> instances,
    double readsPerSecond,
    Duration cleanupInterval,
    Duration requestRetention) {

  public static PostgresSettings withDefaults(List<Instance> instances, double readsPerSecond) {
    return new PostgresSettings(
        instances, readsPerSecond, Duration.ofSeconds(5), Limits.CHOSEN_REQUEST_ID_RETENTION);
  }

  Instance getInstance(String nodeId) {
    return instances.stream()
        .filter(instance -> instance.nodeId().equals(nodeId))
        .findFirst()
        .orElseThrow(
            () -> new IllegalArgumentException("node_id=" + nodeId + " has no PostgreSQL URL"));
  }
}
