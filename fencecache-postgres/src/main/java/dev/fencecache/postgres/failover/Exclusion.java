package dev.fencecache.postgres.failover;

import dev.fencecache.postgres.jdbc.Row;
import dev.fencecache.postgres.jdbc.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;

/**
 * The primary's record that an instance is no failover candidate until it has returned as a
 * standby. A promotion excludes the primary that it replaces, and an operator any other instance.
 *
 * <p>An exclusion is first marked as ending, and is deleted once every candidate has flushed the
 * mark. A server whose own copy lacks the exclusion thus has every acknowledged commit, and is
 * watched by any candidate that is promoted before it.
 *
 * @param declarationId differs for each of an operator's declarations; empty for a replaced primary
 * @param startTime the {@link ServerStatus#startTime} if the instance was running, and else empty
 * @param isEnding whether probes and commits already wait for the instance
 */
public record Exclusion(String nodeId, String declarationId, String startTime, boolean isEnding) {
  static final String ROW_PREFIX = "excluded/";

  /** Lists the exclusions for {@link #decodeRows}, with the declarations first. */
  public static final String QUERY =
      """
      SELECT e.*, node_id || '/' || declaration_id = ANY (ending_exclusions) AS is_ending
        FROM fencecache.history, LATERAL (
          SELECT substr(name, length('%1$s') + 1) AS node_id, r.xmin::text AS declaration_id,
                 encode(value, 'escape') AS start_time
            FROM fencecache.reserved_row r WHERE starts_with(name, '%1$s')
          UNION ALL
          SELECT unnest(former_primary_ids), '', '') e
      ORDER BY declaration_id DESC
      """
          .formatted(ROW_PREFIX);

  private static final String DECLARE_SQL =
      wrapStatements(
          """
          INSERT INTO fencecache.reserved_row VALUES (?, convert_to(?, 'UTF8'))
          ON CONFLICT (name) DO UPDATE SET value = excluded.value;
          UPDATE fencecache.history
             SET declaration_micros[node_id] =
                   to_jsonb(greatest(fencecache.get_clock_version(), declaration_micros[node_id]::bigint + 1,
                                     observed_declaration_micros + 1))
            FROM (SELECT ?::text AS node_id) declared
          """);
  private static final String OBSERVE_SQL =
      wrapStatements(
          "UPDATE fencecache.history SET observed_declaration_micros = ? WHERE observed_declaration_micros < ?");
  private static final String DELETE_SQL =
      wrapStatements(
          """
          DELETE FROM fencecache.reserved_row WHERE name = ? AND xmin::text = ?;
          UPDATE fencecache.history
             SET former_primary_ids = array_remove(former_primary_ids, ?::text),
                 ending_exclusions = ARRAY(SELECT mark FROM unnest(ending_exclusions) mark
                                            WHERE split_part(mark, '/', 1) <> ?)
          """);
  private static final String MARK_SQL =
      wrapStatements(
          "UPDATE fencecache.history SET ending_exclusions = ending_exclusions || ?::text");

  public static List<Exclusion> loadAll(Connection connection) throws SQLException {
    return decodeRows(Sql.queryRows(connection, wrapStatements(QUERY)));
  }

  public static List<Exclusion> decodeRows(List<Row> rows) {
    return rows.stream()
        .map(
            row ->
                new Exclusion(
                    row.getString("node_id"),
                    row.getString("declaration_id"),
                    row.getString("start_time"),
                    row.isTrue("is_ending")))
        .toList();
  }

  static void storeDeclaration(Connection connection, String nodeId, String startTime)
      throws SQLException {
    Sql.runStatements(connection, DECLARE_SQL, ROW_PREFIX + nodeId, startTime, nodeId);
  }

  static void storeObservedDeclaration(Connection connection, long micros) throws SQLException {
    Sql.runStatements(connection, OBSERVE_SQL, micros, micros);
  }

  void deleteRecord(Connection connection) throws SQLException {
    Sql.runStatements(connection, DELETE_SQL, ROW_PREFIX + nodeId, declarationId, nodeId, nodeId);
  }

  void markAsEnding(Connection connection) throws SQLException {
    Sql.runStatements(connection, MARK_SQL, nodeId + "/" + declarationId);
  }

  boolean isDeclared() {
    return !declarationId.isEmpty();
  }

  /** The commit must not wait for a synchronous standby, which can be the one that is down. */
  static String wrapStatements(String statements) {
    return Sql.wrapInTransaction(statements, "lock_timeout=1s", "synchronous_commit=local");
  }
}
