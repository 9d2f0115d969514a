package dev.fencecache.postgres;

import dev.fencecache.postgres.jdbc.Row;
import dev.fencecache.postgres.jdbc.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/**
 * The table locks that a commit with one snapshot takes before that snapshot. A partition without
 * such a lock can be migrated after the snapshot, so the commit must not use it.
 *
 * @param lockStatements run before the snapshot
 * @param checkStatement empty, or a separator and a statement that runs after the writes
 */
record TableLocks(String lockStatements, String checkStatement) {
  private static final String PARTITION_QUERY =
      Sql.wrapInTransaction(
          """
          WITH RECURSIVE tree (id, path) AS (
            SELECT to_regclass(name)::oid, ARRAY[ordinality] FROM unnest(?::text[]) WITH ORDINALITY name
            UNION ALL
            SELECT inhrelid, path || inhrelid::bigint FROM tree JOIN pg_inherits ON inhparent = id),
          locked AS MATERIALIZED (
            SELECT relation, bool_or(mode = 'AccessExclusiveLock') AS blocks_reads FROM fencecache.list_locks()
             WHERE mode IN ('ShareLock', 'ShareRowExclusiveLock', 'ExclusiveLock', 'AccessExclusiveLock')
             GROUP BY 1)
          SELECT id::bigint, format('ONLY %s.%I', relnamespace::regnamespace, coalesce(relname, '')) AS target,
                 relation IS NOT NULL AS blocks_writes, blocks_reads,
                 (relation IS NULL OR cardinality(path) > 1)
                   AND has_table_privilege(id, 'UPDATE, DELETE, TRUNCATE')
                   AND has_schema_privilege(relnamespace, 'USAGE') AS permits_skipping
            FROM tree LEFT JOIN pg_class c ON c.oid = id LEFT JOIN locked ON relation = id ORDER BY path
          """);

  /** Locks each of {@code tableNames} with all its partitions. */
  static TableLocks includeAllPartitions(List<String> tableNames) {
    return new TableLocks(formatWriteLock(tableNames), "");
  }

  /**
   * Takes no lock that conflicts with a current one on a partition, unless a table itself is locked
   * or the role may not lock its partitions by name.
   */
  static TableLocks skipLockedPartitions(Connection connection, List<String> tableNames)
      throws SQLException {
    List<Row> rows =
        Sql.queryRows(connection, PARTITION_QUERY, (Object) tableNames.toArray(String[]::new));
    if (rows.stream().noneMatch(row -> row.isTrue("blocks_writes"))
        || !rows.stream().allMatch(row -> row.isTrue("permits_skipping"))) {
      return includeAllPartitions(tableNames);
    }
    var writableTargets = new ArrayList<String>();
    var readLocks = new StringBuilder();
    for (Row row : rows) {
      if (!row.isTrue("blocks_writes")) {
        writableTargets.add(row.getString("target"));
      } else if (!row.isTrue("blocks_reads")) {
        readLocks.append("; LOCK ").append(row.getString("target")).append(" IN ACCESS SHARE MODE");
      }
    }
    return new TableLocks(
        formatWriteLock(writableTargets) + readLocks,
        formatCheck(joinIds(rows, "blocks_reads"), joinIds(rows, "blocks_writes")));
  }

  private static String formatCheck(String unreadableIds, String unwritableIds) {
    return """
      ; DO $$ BEGIN
        IF EXISTS (SELECT FROM fencecache.list_locks() WHERE pid = pg_backend_pid() AND relation = ANY (
                     CASE WHEN mode IN ('AccessShareLock', 'RowShareLock') THEN '{%s}'::oid[] ELSE '{%s}' END)) THEN
          RAISE serialization_failure USING MESSAGE = 'the commit used a partition that was locked at its start';
        END IF;
      END $$
      """
        .formatted(unreadableIds, unwritableIds);
  }

  private static String formatWriteLock(List<String> targets) {
    return "LOCK %sfencecache.outbox IN ROW EXCLUSIVE MODE"
        .formatted(targets.stream().map(target -> target + ", ").collect(Collectors.joining()));
  }

  private static String joinIds(List<Row> rows, String filterColumn) {
    return rows.stream()
        .filter(row -> row.isTrue(filterColumn))
        .map(row -> row.getString("id"))
        .collect(Collectors.joining(","));
  }
}
