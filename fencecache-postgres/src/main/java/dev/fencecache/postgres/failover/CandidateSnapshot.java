package dev.fencecache.postgres.failover;

import dev.fencecache.postgres.jdbc.Row;
import dev.fencecache.postgres.jdbc.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The primary's unlisted standbys and exclusions, as JSON. A restored dump replaces those records,
 * so each round passes the last snapshot to {@code fencecache.restore_candidates}. Every origin
 * takes snapshots, because the fallback origin can run the first round after a restore.
 */
final class CandidateSnapshot {
  private static final String CURRENT_HISTORY =
      "fencecache.history WHERE database_identity = fencecache.get_database_identity()";
  private static final String CURRENT_QUERY =
      Exclusion.wrapStatements("SELECT id FROM " + CURRENT_HISTORY);
  private static final String QUERY =
      Exclusion.wrapStatements(
          """
          SELECT jsonb_build_object(
                   'system_id', split_part(database_identity, ':', 1),
                   'timeline', timeline_stamp::bit(32)::bigint,
                   'declaration_micros', declaration_micros,
                   'excluded_ids', ARRAY(SELECT DISTINCT node_id FROM (%1$s) exclusion ORDER BY 1),
                   'unpromotable_rows', ARRAY(SELECT name FROM fencecache.reserved_row
                                               WHERE starts_with(name, '%2$s') ORDER BY 1),
                   'standbys', ARRAY(SELECT to_jsonb(s) FROM fencecache.unlisted_standby s
                                      WHERE NOT is_excluded AND NOT EXISTS (
                                        SELECT FROM fencecache.reserved_row r WHERE r.name = '%2$s' || s.name)
                                      ORDER BY id))::text AS snapshot
            FROM %3$s
          """
              .formatted(Exclusion.QUERY, StandbyRecords.ROW_PREFIX, CURRENT_HISTORY));

  private CandidateSnapshot() {}

  /** Returns null if the records are still those of a restored dump. */
  static @Nullable String fetchJson(Connection connection) throws SQLException {
    List<Row> rows = Sql.queryRows(connection, QUERY);
    return rows.isEmpty() ? null : rows.getFirst().getString("snapshot");
  }

  /** Throws until a round has corrected the records of a restored dump. */
  static void requireCurrentRecords(Connection connection) throws SQLException {
    if (Sql.queryRows(connection, CURRENT_QUERY).isEmpty()) {
      throw new SQLException("schema fencecache was restored or reinstalled after the last round");
    }
  }
}
