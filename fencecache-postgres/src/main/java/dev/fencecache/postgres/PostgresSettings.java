package dev.fencecache.postgres;

import dev.fencecache.postgres.failover.AsynchronousStandbys;
import dev.fencecache.postgres.failover.Instance;
import dev.fencecache.postgres.failover.PrimaryLocator;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The settings of a {@link PostgresDatabase}.
 *
 * @param instances the primary and every standby
 * @param readsPerSecond the read capacity of this node's instance
 * @param cleanupInterval time between checkpoints; the outbox table keeps one to two intervals
 * @param requestRetention how long a request id that a client generated is recognized
 * @param configurationCheck identifies the file that lists {@code instances}
 * @param asynchronousStandbys null if commits need {@code synchronous_standby_names} while there is
 *     a standby that may be promoted
 */
public record PostgresSettings(
    List<Instance> instances,
    double readsPerSecond,
    Duration cleanupInterval,
    Duration requestRetention,
    ConfigurationCheck configurationCheck,
    @Nullable AsynchronousStandbys asynchronousStandbys) {

  /** Creates the settings of a cluster that has published no member list. */
  public PostgresSettings(
      List<Instance> instances,
      double readsPerSecond,
      Duration cleanupInterval,
      Duration requestRetention) {
    this(
        instances,
        readsPerSecond,
        cleanupInterval,
        requestRetention,
        new ConfigurationCheck(0, 0, 0),
        null);
  }

  public static PostgresSettings withDefaults(List<Instance> instances, double readsPerSecond) {
    return new PostgresSettings(
        instances, readsPerSecond, Duration.ofSeconds(5), Duration.ofMinutes(10));
  }

  public PostgresSettings withConfigurationCheck(ConfigurationCheck check) {
    return new PostgresSettings(
        instances, readsPerSecond, cleanupInterval, requestRetention, check, asynchronousStandbys);
  }

  public PostgresSettings withAsynchronousStandbys(@Nullable AsynchronousStandbys choice) {
    return new PostgresSettings(
        instances, readsPerSecond, cleanupInterval, requestRetention, configurationCheck, choice);
  }

  /** Returns what applies these settings in a command. */
  public PrimaryLocator createLocator() {
    return new PrimaryLocator(
        instances, asynchronousStandbys, configurationCheck::loadLaterReplicas);
  }

  Instance getInstance(String nodeId) {
    return instances.stream()
        .filter(instance -> instance.nodeId().equals(nodeId))
        .findFirst()
        .orElseThrow(
            () -> new IllegalArgumentException("node_id=" + nodeId + " has no PostgreSQL URL"));
  }
}
