package dev.fencecache.postgres;

import dev.fencecache.core.data.Limits;
import dev.fencecache.postgres.RowQuery.Behind;
import dev.fencecache.postgres.RowQuery.Result;
import dev.fencecache.postgres.RowQuery.Untracked;
import dev.fencecache.postgres.jdbc.Row;
import dev.fencecache.postgres.jdbc.Sql;
import dev.fencecache.postgres.schema.CachedView;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;

/**
 * Computes a value of a listing that is behind by running its join, on the primary.
 *
 * <p>No step invalidates such a value, so no cache may keep it. The read therefore records a write
 * of its key before it takes its snapshot. That gives the value a version of its own, and every
 * later probe a position beyond its {@code validThrough}. A second write after the snapshot makes
 * the next round append a batch, which includes all that the read has seen. The value can be newer
 * than the entries, so the caller then awaits the listing as a probe does.
 */
final class ListingBypass {
  private static final String BEGIN_SQL =
      wrapWrite(
          """
          SELECT *, (SELECT extnamespace::regnamespace::text FROM pg_extension
                      WHERE extname = 'citext' AND has_schema_privilege(extnamespace, 'USAGE')) AS citext_schema
            FROM fencecache.begin_bypass(?, ?::uuid, ?)""");
  private static final String END_SQL = wrapWrite("SELECT fencecache.record_view_write(?)");

  /** Its result follows those of the settings and of {@code load_indexes}. */
  private static final int VALUE_RESULT_INDEX = 2;

  private ListingBypass() {}

  /** Returns {@link Untracked} if the listing has become current or has changed. */
  static Result readValue(Connection connection, Behind target) throws SQLException {
    CachedView view = target.view();
    String key = view.keyPrefix() + target.primaryKey();
    try {
      List<Row> starts =
          Sql.queryRows(
              connection, BEGIN_SQL, view.keyPrefix(), target.catalog().definitionId(), key);
      if (starts.isEmpty()) {
        return new Untracked(view);
      }
      Row row =
          Sql.runStatements(connection, createRead(view, target.primaryKey(), starts.getFirst()))
              .get(VALUE_RESULT_INDEX)
              .getFirst();
      Sql.runStatements(connection, END_SQL, key);
      return RowQuery.decodeResult(
          view, target.catalog().getTemplateFlags(view), target.primaryKey(), row);
    } catch (SQLException e) {
      // A migration.
      if (!Sql.hasState(e, "3F", "42", "55006")) {
        throw e;
      }
      Sql.runStatements(connection, "ROLLBACK");
      return new Untracked(view);
    }
  }

  /**
   * Its row has the columns of {@link RowQuery#decodeResult}. The key is a constant, so the planner
   * can choose the join's order by the size of its list.
   */
  private static String createRead(CachedView view, String primaryKey, Row start) {
    return Sql.wrapInTransaction(
        """
      SELECT fencecache.load_indexes(%1$s);
      SELECT substr(%2$s, 1, %3$s) AS value, %4$s::bigint AS history_id, %5$s::bigint AS position,
             %6$s::bigint AS version, 0 AS unsequenced_id;
      SELECT fencecache.require_tracked_listing(%1$s, '%7$s')"""
            .formatted(
                Sql.quoteLiteral(view.keyPrefix()),
                view.createJoinedValue(primaryKey, start.findString("citext_schema")),
                Limits.MAX_VALUE_BYTES + 1,
                start.getLong("history_id"),
                start.getLong("last_position"),
                start.getLong("version"),
                start.getString("fingerprint_id")),
        ReadStatement.listSettings(
            "enable_seqscan=on",
            "enable_bitmapscan=on",
            "lock_timeout=500ms",
            "statement_timeout=2s"));
  }

  private static String wrapWrite(String statement) {
    return Sql.wrapInTransaction(
        statement, "lock_timeout=500ms", "synchronous_commit=off", "fencecache.is_own_write=on");
  }
}
