package dev.fencecache.postgres;

import dev.fencecache.core.data.Limits;
import dev.fencecache.postgres.jdbc.ReadTransaction;
import dev.fencecache.postgres.jdbc.Row;
import dev.fencecache.postgres.jdbc.Sql;
import dev.fencecache.postgres.schema.Definition;
import dev.fencecache.postgres.schema.KeyColumns;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The SQL that reads values of one table or view, with their versions and the last batch, in one
 * snapshot. Immutable.
 *
 * <p>PostgreSQL fixes a statement's partitions and enum constants before it takes the snapshot, and
 * no lock keeps them current. Each statement therefore names the one fingerprint under which it
 * yields rows, so that it is parsed and planned after that fingerprint was stored.
 *
 * <p>The read must be a top-level statement: its snapshot is then taken after its locks, and so
 * after a table rewrite that it waited for. A snapshot from before the rewrite sees an empty table.
 */
final class ReadStatement {
  /**
   * What a statement is generated for.
   *
   * @param lockSlotCount how many statements that lock every partition may run at once
   * @param loadsIndexes whether it first calls {@code fencecache.load_indexes}
   */
  record Target(
      Definition definition,
      String fingerprintId,
      boolean hasUserType,
      long partitionCount,
      long lockSlotCount,
      boolean loadsIndexes) {
    /**
     * Returns up to how many keys a statement is planned for each. A prepared one locks and opens
     * every partition. Planning costs as much as 64 of them, and the digest a sixteenth of each.
     */
    long getMaxPrunedKeyCount() {
      return (partitionCount - 1) / (64 + partitionCount / 16);
    }
  }

  private static final String RESULT_QUERY =
      """
      SELECT w.index, w.value, head.history_id, head.position, head.delay, v.unsequenced_id, v.is_collectable,
             CASE WHEN v.unsequenced_id IS NOT NULL AND NOT pg_is_in_recovery()
                  THEN NOT (SELECT fencecache.has_current_history()) END AS follows_history,
             fencecache.compute_version(head.version_offset, head.fork_numbers, head.fork_offsets, v.write_number)
               + v.write_count AS version
        FROM %s, fencecache.summarize_writes(%s || w.primary_key, head.snapshot) v""";

  private final Target target;
  private final ReadTransaction oneKeyRead;
  private final ReadTransaction manyKeyRead;

  ReadStatement(
      Target target,
      Function<KeyColumns, String> conditionFactory,
      Duration lockTimeout,
      Duration statementTimeout) {
    this.target = target;
    String prefix = Sql.quoteLiteral(target.definition.keyPrefix());
    String head = createHeadQuery(prefix, target);
    String value =
        "CASE WHEN w.primary_key IS NOT NULL THEN substr(%s, 1, %s) END"
            .formatted(
                target.definition.createValueExpression(conditionFactory),
                Limits.MAX_VALUE_BYTES + 1);
    oneKeyRead =
        wrapQuery(
            RESULT_QUERY.formatted(createOneKeySource(head, value), prefix),
            lockTimeout,
            statementTimeout);
    manyKeyRead =
        wrapQuery(
            createManyKeySources(head, value)
                + RESULT_QUERY.formatted("head JOIN fetched w ON w.index > 0", prefix),
            lockTimeout,
            statementTimeout);
  }

  Target getTarget() {
    return target;
  }

  /**
   * Returns a row per primary key, in any order, until the values exceed {@code maxBytes}. Returns
   * none unless the fingerprint describes the catalog, which has {@code definitionId}.
   */
  List<Row> queryRows(
      Connection connection,
      String definitionId,
      Collection<@Nullable String> primaryKeys,
      long maxBytes)
      throws SQLException {
    String[] keys = primaryKeys.toArray(new String[0]);
    List<List<Row>> resultSets =
        keys.length == 1
            ? oneKeyRead.runStatements(connection, definitionId, keys[0])
            : manyKeyRead.runStatements(connection, definitionId, keys, keys.length, maxBytes);
    return resultSets.stream().anyMatch(List::isEmpty)
        ? List.of()
        : resultSets.get(target.loadsIndexes ? 1 : 0);
  }

  private ReadTransaction wrapQuery(String query, Duration lockTimeout, Duration statementTimeout) {
    String prefix = Sql.quoteLiteral(target.definition.keyPrefix());
    // For a column of type void, the driver would query pg_type after the COMMIT. A standby refuses
    // that at a default isolation level of serializable.
    return new ReadTransaction(
        (target.loadsIndexes ? "SELECT FROM fencecache.load_indexes(" + prefix + ");" : "")
            + query
            + (target.hasUserType ? createTypeCheck(prefix, target.fingerprintId) : ""),
        /* usesRoleSettings= */ target.loadsIndexes,
        listSettings(
            "lock_timeout=" + lockTimeout.toMillis(),
            "statement_timeout=" + statementTimeout.toMillis()));
  }

  /** Returns the settings of a transaction that computes values, and {@code otherSettings}. */
  static String[] listSettings(String... otherSettings) {
    return Stream.concat(
            Stream.of(
                // The fetched values must not spill to a temporary file.
                "work_mem=32MB",
                // Every instance must print a version of a row as the same bytes.
                "TimeZone=UTC",
                "IntervalStyle=iso_8601",
                "bytea_output=hex",
                "extra_float_digits=1"),
            Stream.of(otherSettings))
        .toArray(String[]::new);
  }

  /** Has the columns of {@code head}, which are the same for all keys. */
  private static String createHeadQuery(String prefix, Target target) {
    return """
      SELECT b.history_id, b.position, b.snapshot, t.version_offset, t.fork_numbers, t.fork_offsets, %1$s AS delay
        FROM (SELECT history_id, position, snapshot FROM fencecache.batch ORDER BY position DESC LIMIT 1) b,
             fencecache.cached_table t
       WHERE t.key_prefix = %2$s AND t.fingerprint_id = '%3$s' AND fencecache.is_prefix_tracked(t.key_prefix)
         AND (SELECT definition_id FROM fencecache.installation) = ?::uuid"""
        .formatted(target.definition.createDelayExpression(), prefix, target.fingerprintId);
  }

  private static String createOneKeySource(String head, String value) {
    return """
      (%s OFFSET 0) head,
      (SELECT 1, w.primary_key, %s FROM (SELECT ?::text) w (primary_key)) w (index, primary_key, value)"""
        .formatted(head, value);
  }

  /** The recursion computes one value per step, so that none is computed beyond the byte limit. */
  private static String createManyKeySources(String head, String value) {
    return """
      WITH RECURSIVE head AS MATERIALIZED (%s),
      fetched (index, primary_key, value, total_bytes) AS (
        SELECT 0, NULL::text, NULL::bytea, 0 FROM head
        UNION ALL
        SELECT previous.index + 1, w.primary_key, computed.value,
               previous.total_bytes + coalesce(octet_length(computed.value), 0)
          FROM fetched previous,
               LATERAL (SELECT (?::text[])[previous.index + 1] OFFSET 0) w (primary_key),
               LATERAL (SELECT %s OFFSET 0) computed (value)
         WHERE previous.index < ? AND previous.total_bytes <= ?)
      """
        .formatted(head, value);
  }

  /** Values are printed with the current labels and field names, not with the snapshot's. */
  private static String createTypeCheck(String prefix, String fingerprintId) {
    return """
      ; SELECT true FROM fencecache.cached_table
         WHERE key_prefix = %s AND fingerprint_id = '%s'
           AND (fencecache.has_current_digest('prefix=' || key_prefix)
                OR fingerprint = fencecache.list_facts(key_prefix))"""
        .formatted(prefix, fingerprintId);
  }
}
