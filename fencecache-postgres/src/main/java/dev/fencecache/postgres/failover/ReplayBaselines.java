package dev.fencecache.postgres.failover;

import dev.fencecache.postgres.jdbc.Row;
import dev.fencecache.postgres.jdbc.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The first replay position that was observed for each WAL sender. All origins and commands share
 * these baselines through {@code fencecache.standby_connection}, so a new process can count a
 * standby whose replay is delayed now. Thread-safe.
 */
final class ReplayBaselines {
  // The table is absent before an installation or an upgrade, and after an uninstallation.
  private static final String ACCESS_SQL =
      Sql.wrapInTransaction(
          """
          SELECT bool_and(has_table_privilege(to_regclass('fencecache.standby_connection'), name)) IS TRUE AS is_usable
            FROM unnest('{SELECT,INSERT,DELETE}'::text[]) name""");

  // The list of senders is read after the statement's snapshot, so no current sender loses its row.
  private static final String EXCHANGE_SQL =
      Sql.wrapInTransaction(
          """
          WITH deleted AS (
            DELETE FROM fencecache.standby_connection WHERE sender_id NOT IN (
              SELECT concat(s.pid, '/', extract(epoch FROM a.backend_start))
                FROM pg_stat_get_wal_senders() s, pg_stat_get_activity(s.pid) a)
          ), inserted AS (
            INSERT INTO fencecache.standby_connection
            SELECT * FROM unnest(?::text[], ?::bigint[]) observed (sender_id, replayed_lsn)
             WHERE sender_id NOT IN (SELECT sender_id FROM fencecache.standby_connection))
          SELECT sender_id, first_replayed_lsn FROM fencecache.standby_connection""",
          "synchronous_commit=local",
          "lock_timeout=1s");

  private final Map<String, Long> firstLsnsBySenderId = new HashMap<>();

  /**
   * Records the current senders' replay positions, and returns whether one of them is new to this
   * process. Only then does it use {@code connection}.
   */
  boolean recordPositions(Connection connection, List<String> senderIds, long[] replayedLsns)
      throws SQLException {
    if (containsSenders(senderIds)) {
      return false;
    }
    List<Row> storedRows =
        Sql.queryRow(connection, ACCESS_SQL).isTrue("is_usable")
            ? Sql.queryRows(
                connection, EXCHANGE_SQL, senderIds.toArray(String[]::new), replayedLsns)
            : List.of();
    mergePositions(senderIds, replayedLsns, storedRows);
    return true;
  }

  /** Returns whether {@code replayedLsn} exceeds an earlier position of the same connection. */
  synchronized boolean hasAdvanced(String senderId, long replayedLsn) {
    return replayedLsn > firstLsnsBySenderId.getOrDefault(senderId, Long.MAX_VALUE);
  }

  private synchronized boolean containsSenders(List<String> senderIds) {
    return firstLsnsBySenderId.keySet().containsAll(senderIds);
  }

  private synchronized void mergePositions(
      List<String> senderIds, long[] replayedLsns, List<Row> storedRows) {
    for (Row row : storedRows) {
      firstLsnsBySenderId.merge(
          row.getString("sender_id"), row.getLong("first_replayed_lsn"), Math::min);
    }
    for (int index = 0; index < replayedLsns.length; index++) {
      firstLsnsBySenderId.putIfAbsent(senderIds.get(index), replayedLsns[index]);
    }
    firstLsnsBySenderId.keySet().retainAll(senderIds);
  }
}
