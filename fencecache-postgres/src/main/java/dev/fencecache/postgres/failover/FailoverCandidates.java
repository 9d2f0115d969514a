package dev.fencecache.postgres.failover;

import dev.fencecache.postgres.jdbc.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/** An operator's changes to the {@link Exclusion}s. They need the primary and no running node. */
public final class FailoverCandidates {
  private static final Duration SOCKET_TIMEOUT = Duration.ofSeconds(3);

  private final Map<String, ServerStatus> statusesByNodeId = new HashMap<>();
  private final List<String> nodeIds;
  private final Instance primary;

  /** Asks each instance for its role. Throws {@link IllegalStateException} if none is writable. */
  public FailoverCandidates(List<Instance> instances) {
    nodeIds = instances.stream().map(Instance::nodeId).toList();
    var failures = new ArrayList<String>();
    Instance newest = null;
    long newestTimeline = 0;
    for (Instance instance : instances) {
      try (Connection connection = instance.url().openConnection(SOCKET_TIMEOUT)) {
        ServerStatus status = ServerStatus.fetch(connection);
        statusesByNodeId.put(instance.nodeId(), status);
        if (instance.kind() != Instance.Kind.READ_ONLY
            && status.getWritableTimeline() > newestTimeline) {
          newest = instance;
          newestTimeline = status.timeline();
        }
      } catch (SQLException e) {
        failures.add("node_id=" + instance.nodeId() + ": " + Sql.describeFailure(e));
      }
    }
    if (newest == null) {
      throw new IllegalStateException("no PostgreSQL primary is reachable: " + failures);
    }
    primary = newest;
  }

  public Instance getPrimary() {
    return primary;
  }

  /**
   * Declares that the instance has not been promoted, and will not be before it is restarted.
   *
   * @param nodeId a node id, or the id of an {@link UnlistedStandby}
   */
  public void excludeInstance(String nodeId) {
    if (nodeId.equals(primary.nodeId())) {
      throw new IllegalStateException(
          "node_id=%s cannot be excluded: instance=%s is the primary"
              .formatted(nodeId, primary.url()));
    }
    ServerStatus status = statusesByNodeId.get(nodeId);
    try (Connection connection = primary.url().openConnection(SOCKET_TIMEOUT)) {
      List<String> unlistedIds =
          StandbyRecords.load(connection).standbys().stream().map(UnlistedStandby::id).toList();
      if (nodeIds.contains(nodeId)) {
        Exclusion.storeDeclaration(connection, nodeId, status == null ? "" : status.startTime());
      } else if (!unlistedIds.contains(nodeId)) {
        throw createUnknownIdError(nodeId, unlistedIds);
      }
      StandbyRecords.storeExclusion(connection, nodeId);
    } catch (SQLException e) {
      throw createError(e);
    }
  }

  /** Declares that no unlisted standby with the name of the record {@code id} is ever promoted. */
  public void excludePermanently(String id) {
    try (Connection connection = primary.url().openConnection(SOCKET_TIMEOUT)) {
      var namesById = new TreeMap<String, String>();
      StandbyRecords.load(connection)
          .standbys()
          .forEach(standby -> namesById.put(standby.id(), standby.name()));
      nodeIds.forEach(namesById::remove);
      String name = namesById.get(id);
      if (name == null) {
        throw new IllegalArgumentException(
            "standby=" + id + " must be one of the unlisted standbys " + namesById.keySet());
      }
      StandbyRecords.storeUnpromotableName(connection, name);
    } catch (SQLException e) {
      throw createError(e);
    }
  }

  /**
   * Makes the instance a failover candidate again.
   *
   * @param nodeId a node id, or a name that was excluded permanently
   */
  public void includeInstance(String nodeId) {
    try (Connection connection = primary.url().openConnection(SOCKET_TIMEOUT)) {
      Set<String> names = StandbyRecords.load(connection).unpromotableNames();
      if (names.contains(nodeId)) {
        StandbyRecords.deleteUnpromotableName(connection, nodeId);
      } else if (nodeIds.contains(nodeId)) {
        deleteExclusions(connection, nodeId);
      } else {
        throw createUnknownIdError(nodeId, names);
      }
    } catch (SQLException e) {
      throw createError(e);
    }
  }

  private void deleteExclusions(Connection connection, String nodeId) throws SQLException {
    ServerStatus status = statusesByNodeId.get(nodeId);
    if (status == null || !status.isStandby()) {
      throw new IllegalStateException(
          "node_id=" + nodeId + " cannot be included: its instance does not answer as a standby");
    }
    for (Exclusion exclusion : Exclusion.loadAll(connection)) {
      if (exclusion.nodeId().equals(nodeId)) {
        exclusion.deleteRecord(connection);
      }
    }
  }

  private IllegalArgumentException createUnknownIdError(
      String nodeId, Collection<String> otherIds) {
    return new IllegalArgumentException(
        "node_id=%s must be one of %s"
            .formatted(nodeId, Stream.concat(nodeIds.stream(), otherIds.stream()).toList()));
  }

  private IllegalStateException createError(SQLException cause) {
    return new IllegalStateException(
        "primary=" + primary.url() + ": " + Sql.describeFailure(cause), cause);
  }
}
