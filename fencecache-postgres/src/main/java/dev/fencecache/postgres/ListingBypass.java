package dev.fencecache.postgres;

import dev.fencecache.core.data.Limits;
import dev.fencecache.postgres.jdbc.Row;
import dev.fencecache.postgres.jdbc.Sql;
import dev.fencecache.postgres.schema.CachedView;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Computes the values of a listing that is behind by running its join, on the primary.
 *
 * <p>No round invalidates such a value, so no cache may keep it. The read therefore records a write
 * of its key before it takes its snapshot. That gives the value a version of its own, and every
 * later probe a position beyond its {@code validThrough}. A second write after the snapshot makes
 * the next round append a batch, which includes all that the read has seen.
 */
final class ListingBypass {
  /** No further key is started after this time, since other reads wait for the connection. */
  private static final Duration MAX_DURATION = Duration.ofSeconds(1);

  private static final String BEGIN_SQL =
      wrapWrite("SELECT * FROM fencecache.begin_bypass(?, ?::uuid, ?)");
  private static final String END_SQL = wrapWrite("SELECT fencecache.record_view_writes(?)");

  private ListingBypass() {}

  /**
   * Returns the rows of those canonical {@code primaryKeys} that could be read in time. It has none
   * on a standby, or if the listing is current.
   */
  static Map<String, Row> readRows(
      Connection connection,
      CachedView view,
      String definitionId,
      List<String> primaryKeys,
      long maxBytes)
      throws SQLException {
    long deadlineNanos = System.nanoTime() + MAX_DURATION.toNanos();
    var rows = new HashMap<String, Row>();
    long byteCount = 0;
    for (Row start :
        queryUnlessBlocked(
            connection,
            BEGIN_SQL,
            view.keyPrefix(),
            definitionId,
            primaryKeys.toArray(String[]::new))) {
      if (System.nanoTime() - deadlineNanos > 0 || byteCount > maxBytes) {
        break;
      }
      for (Row row : queryUnlessBlocked(connection, createRead(view, start))) {
        byte[] value = row.findBytes("value");
        byteCount += value == null ? 0 : value.length;
        rows.put(start.getString("primary_key"), row);
      }
    }
    String[] keys = rows.keySet().stream().map(view.keyPrefix()::concat).toArray(String[]::new);
    return keys.length == 0 || queryUnlessBlocked(connection, END_SQL, (Object) keys).isEmpty()
        ? Map.of()
        : rows;
  }

  /**
   * Its row has the columns of a {@link ReadStatement}. The key is a constant, so the planner can
   * choose the join's order by the size of its list.
   */
  private static String createRead(CachedView view, Row start) {
    String primaryKey = start.getString("primary_key");
    return Sql.wrapInTransaction(
        """
      SELECT fencecache.load_indexes(%1$s);
      SELECT substr(%2$s, 1, %3$s) AS value, %4$s::bigint AS history_id, %5$s::bigint AS position,
             %6$s::bigint AS version, %7$s::text AS unsequenced_key, NULL::text AS delay,
             NULL::text AS returned_key, false AS follows_history;
      SELECT fencecache.require_tracked_listing(%1$s, '%8$s')"""
            .formatted(
                Sql.quoteLiteral(view.keyPrefix()),
                view.createJoinedValue(primaryKey),
                Limits.MAX_VALUE_BYTES + 1,
                start.getLong("history_id"),
                start.getLong("last_position"),
                start.getLong("version"),
                Sql.quoteLiteral(view.keyPrefix() + primaryKey),
                start.getString("fingerprint_id")),
        ReadStatement.listSettings(
            "enable_seqscan=on",
            "enable_bitmapscan=on",
            "lock_timeout=500ms",
            "statement_timeout=2s"));
  }

  /**
   * Returns the result that follows the settings and {@code load_indexes}, or none on a timeout.
   */
  private static List<Row> queryUnlessBlocked(
      Connection connection, String sql, Object... parameters) throws SQLException {
    try {
      List<List<Row>> results = Sql.runStatements(connection, sql, parameters);
      return results.get(Math.min(2, results.size() - 1));
    } catch (SQLException e) {
      // The timeouts, a migration, or a key or row that the query rejects.
      if (!Sql.hasState(e, "22", "3F", "42", "54", "55", "57014", "XX000")) {
        throw e;
      }
      Sql.runStatements(connection, "ROLLBACK");
      return List.of();
    }
  }

  private static String wrapWrite(String statement) {
    return Sql.wrapInTransaction(
        statement, "lock_timeout=500ms", "synchronous_commit=off", "fencecache.is_own_write=on");
  }
}
