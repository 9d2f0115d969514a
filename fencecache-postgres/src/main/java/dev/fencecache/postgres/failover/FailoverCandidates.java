package dev.fencecache.postgres.failover;

import dev.fencecache.postgres.jdbc.Sql;
import dev.fencecache.postgres.jdbc.SqlExecutor;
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
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/** An operator's changes to the {@link Exclusion}s. They need the primary and no running node. */
public final class FailoverCandidates {
  private static final Duration SOCKET_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration CATCH_UP_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  private final Map<String, ServerStatus> statusesByNodeId = new HashMap<>();
  private final List<Instance> instances;
  private final List<String> nodeIds;
  private final Instance primary;

  /** Asks each instance for its role. Throws {@link IllegalStateException} if none is writable. */
  public FailoverCandidates(List<Instance> instances) {
    this.instances = instances;
    nodeIds = instances.stream().map(Instance::nodeId).toList();
    var failures = new ArrayList<String>();
    Instance newest = null;
    long newestTimeline = 0;
    for (Instance instance : instances) {
      try (Connection connection = instance.url().openConnection(SOCKET_TIMEOUT)) {
        ServerStatus status = ServerStatus.fetch(connection);
        statusesByNodeId.put(instance.nodeId(), status);
        if (!instance.kind().isReader() && status.getWritableTimeline() > newestTimeline) {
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
      // An origin watches a removed replica until that origin is restarted.
      if (nodeIds.contains(nodeId)
          || StoredRoles.load(connection).promotableIds().contains(nodeId)) {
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
   * Makes the instance a failover candidate again, once it has every acknowledged commit.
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
    if (status.systemId() != ServerStatus.fetch(connection).systemId()) {
      throw new IllegalStateException(
          "node_id=" + nodeId + " cannot be included: its instance is no copy of the primary");
    }
    Instance standby = instances.get(nodeIds.indexOf(nodeId));
    WalPosition position = WalPosition.fetch(connection);
    long historyId = StoredRoles.load(connection).historyId();
    // A diverged standby can have the same timeline number and a higher position.
    awaitStandby(
        standby,
        session ->
            ServerStatus.fetch(session).hasFlushed(position)
                && StoredRoles.load(session).historyId() == historyId);
    for (Exclusion exclusion : Exclusion.loadAll(connection)) {
      if (exclusion.nodeId().equals(nodeId) && !exclusion.isEnding()) {
        exclusion.markAsEnding(connection);
      }
    }
    List<Exclusion> exclusions = Exclusion.loadAll(connection);
    for (Exclusion exclusion : exclusions) {
      if (exclusion.nodeId().equals(nodeId) && exclusion.isEnding()) {
        for (Instance candidate : listCandidates(exclusions)) {
          // An origin can end the exclusion first.
          awaitStandby(
              candidate,
              session ->
                  StoredRoles.load(session).exclusions().contains(exclusion)
                      || !Exclusion.loadAll(connection).contains(exclusion));
        }
        exclusion.deleteRecord(connection);
      }
    }
  }

  private List<Instance> listCandidates(List<Exclusion> exclusions) {
    List<String> excludedIds =
        exclusions.stream()
            .filter(exclusion -> !exclusion.isEnding())
            .map(Exclusion::nodeId)
            .toList();
    return instances.stream()
        .filter(instance -> instance.isPromotable() && !excludedIds.contains(instance.nodeId()))
        .toList();
  }

  private static void awaitStandby(Instance standby, SqlExecutor.Task<Boolean> condition) {
    String problem =
        "the exclusion remains, because node_id=%s at %s lacks the primary's WAL: "
            .formatted(standby.nodeId(), standby.url());
    try (Connection session = standby.url().openConnection(SOCKET_TIMEOUT)) {
      for (long pollCount = CATCH_UP_TIMEOUT.dividedBy(POLL_INTERVAL); pollCount > 0; pollCount--) {
        if (condition.run(session)) {
          return;
        }
        LockSupport.parkNanos(POLL_INTERVAL.toNanos());
      }
    } catch (SQLException e) {
      throw new IllegalStateException(problem + Sql.describeFailure(e), e);
    }
    throw new IllegalStateException(
        problem + "timeout=" + CATCH_UP_TIMEOUT.toSeconds() + "s expired");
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
