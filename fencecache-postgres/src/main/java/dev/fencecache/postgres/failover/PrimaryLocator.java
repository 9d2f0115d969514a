package dev.fencecache.postgres.failover;

import dev.fencecache.core.runtime.ClockReading;
import dev.fencecache.postgres.jdbc.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Finds the primary for a command, with blocking calls and no running node. */
public final class PrimaryLocator {
  private static final Duration SOCKET_TIMEOUT = Duration.ofSeconds(3);

  private PrimaryLocator() {}

  /** Asks each instance for its role. Throws {@link IllegalStateException} if none is writable. */
  public static Instance findPrimary(List<Instance> instances) {
    var observations = new Observations(instances);
    var failures = new ArrayList<String>();
    for (Instance instance : instances.stream().filter(Instance::canServeAsPrimary).toList()) {
      try (Connection connection = instance.url().openConnection(SOCKET_TIMEOUT)) {
        observations.addObservation(
            instance,
            new Observation.Reply(
                new ClockReading(0, 0), ServerStatus.fetch(connection), null, false));
      } catch (SQLException e) {
        failures.add("node_id=" + instance.nodeId() + ": " + Sql.describeFailure(e));
      }
    }
    String primaryId = observations.findPrimaryId();
    return instances.stream()
        .filter(instance -> instance.nodeId().equals(primaryId))
        .findFirst()
        .orElseThrow(
            () -> new IllegalStateException("no PostgreSQL primary is reachable: " + failures));
  }
}
