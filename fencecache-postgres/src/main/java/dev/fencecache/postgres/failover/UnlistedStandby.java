package dev.fencecache.postgres.failover;

import dev.fencecache.postgres.jdbc.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The primary's record of a standby that has streamed from a listed instance and has no URL in the
 * cluster's configuration.
 *
 * @param id {@code name}, with a suffix if several standbys have that name
 * @param senderIds the WAL senders of which one serves it; empty while it is disconnected
 * @param isExcluded whether an operator has declared that it will not be promoted
 * @param disconnectLsn while it is disconnected, it has received no later WAL
 */
public record UnlistedStandby(
    String id, String name, Set<String> senderIds, boolean isExcluded, long disconnectLsn) {
  private static final String QUERY =
      Exclusion.wrapStatements("SELECT * FROM fencecache.unlisted_standby ORDER BY id");
  private static final String STORE_SQL =
      Exclusion.wrapStatements(
          """
          INSERT INTO fencecache.unlisted_standby VALUES (?, ?, ?, false, ?)
          ON CONFLICT (id) DO UPDATE
          SET sender_ids = excluded.sender_ids, disconnect_lsn = excluded.disconnect_lsn
          """);
  private static final String DELETE_SQL =
      Exclusion.wrapStatements("DELETE FROM fencecache.unlisted_standby WHERE id = ?");
  private static final String EXCLUDE_SQL =
      Exclusion.wrapStatements(
          "UPDATE fencecache.unlisted_standby SET is_excluded = true WHERE id = ?");

  /** Creates a record whose id is that of no other standby and no instance in {@code snapshot}. */
  static UnlistedStandby createCandidate(
      String name,
      Set<String> senderIds,
      List<UnlistedStandby> others,
      ReplicationSnapshot snapshot) {
    var usedIds = new HashSet<>(snapshot.statuses().keySet());
    usedIds.addAll(snapshot.failures().keySet());
    others.forEach(standby -> usedIds.add(standby.id()));
    String id = name;
    for (int number = 2; usedIds.contains(id); number++) {
      id = name + "/" + number;
    }
    return new UnlistedStandby(id, name, senderIds, false, snapshot.findWalEndLsn());
  }

  public static List<UnlistedStandby> loadAll(Connection connection) throws SQLException {
    return Sql.queryRows(connection, QUERY).stream()
        .map(
            row ->
                new UnlistedStandby(
                    row.getString("id"),
                    row.getString("name"),
                    Set.copyOf(row.getStrings("sender_ids")),
                    row.isTrue("is_excluded"),
                    row.getLong("disconnect_lsn")))
        .toList();
  }

  /** Writes only the differences, so that a concurrent exclusion is kept. */
  static void storeChanges(
      Connection connection, List<UnlistedStandby> previous, List<UnlistedStandby> current)
      throws SQLException {
    for (UnlistedStandby standby : previous) {
      if (current.stream()
          .noneMatch(
              other -> other.id.equals(standby.id) && other.isExcluded == standby.isExcluded)) {
        Sql.runStatements(connection, DELETE_SQL, standby.id);
      }
    }
    for (UnlistedStandby standby : current) {
      if (!previous.contains(standby)) {
        Sql.runStatements(
            connection,
            STORE_SQL,
            standby.id,
            standby.name,
            standby.senderIds.toArray(String[]::new),
            standby.disconnectLsn);
      }
    }
  }

  static void storeExclusion(Connection connection, String id) throws SQLException {
    Sql.runStatements(connection, EXCLUDE_SQL, id);
  }

  boolean isConnected() {
    return !senderIds.isEmpty();
  }

  UnlistedStandby withSenderIds(Set<String> newSenderIds) {
    return new UnlistedStandby(id, name, newSenderIds, isExcluded, disconnectLsn);
  }

  UnlistedStandby withDisconnection(long lsn) {
    return new UnlistedStandby(id, name, Set.of(), isExcluded, lsn);
  }
}
