package dev.fencecache.postgres.failover;

import dev.fencecache.postgres.jdbc.Row;
import dev.fencecache.postgres.jdbc.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The {@link UnlistedStandby}s that are stored on a primary.
 *
 * @param unpromotableNames an operator has declared that no standby with such a name is promoted
 * @param revision differs after each change of {@code standbys}
 */
public record StandbyRecords(
    List<UnlistedStandby> standbys, Set<String> unpromotableNames, String revision) {
  static final String ROW_PREFIX = "unpromotable/";
  private static final String REVISION_QUERY =
      """
      SELECT coalesce(string_agg(id || ' ' || xmin, ' ' ORDER BY id), '') AS revision
        FROM fencecache.unlisted_standby
      """;

  // The revision comes first, so that it is never newer than the rows.
  private static final String QUERY =
      Exclusion.wrapStatements(
          """
          %1$s;
          SELECT substr(name, length('%2$s') + 1) AS name
            FROM fencecache.reserved_row WHERE starts_with(name, '%2$s');
          TABLE fencecache.unlisted_standby ORDER BY id
          """
              .formatted(REVISION_QUERY, ROW_PREFIX));
  private static final String REPLACE_SQL =
      Exclusion.wrapStatements(
          """
          LOCK fencecache.unlisted_standby IN EXCLUSIVE MODE;
          WITH unchanged AS (SELECT FROM (%s) stored WHERE revision = ?),
               standby AS (SELECT * FROM unnest(?::text[], ?::text[], ?::text[]) s (id, name, senders)),
               deleted AS (DELETE FROM fencecache.unlisted_standby USING unchanged
                            WHERE id NOT IN (SELECT id FROM standby)),
               written AS (INSERT INTO fencecache.unlisted_standby
                           SELECT id, name, string_to_array(senders, ' ') FROM standby, unchanged
                           ON CONFLICT (id) DO UPDATE
                           SET name = excluded.name, sender_ids = excluded.sender_ids)
          SELECT EXISTS (TABLE unchanged) AS is_stored
          """
              .formatted(REVISION_QUERY));

  // No WAL sender's name contains a slash.
  private static final String PROMOTION_SQL =
      Exclusion.wrapStatements(
          """
          INSERT INTO fencecache.unlisted_standby SELECT ?, ? || '/promoted', '{}' WHERE %s
          ON CONFLICT DO NOTHING
          """);
  private static final String NO_OTHER_DECLARATION =
      "NOT EXISTS (SELECT FROM fencecache.reserved_row WHERE name = ? AND xmin::text <> ?)";
  private static final String EXCLUDE_SQL =
      Exclusion.wrapStatements(
          """
          LOCK fencecache.unlisted_standby IN EXCLUSIVE MODE;
          UPDATE fencecache.unlisted_standby SET is_excluded = ? WHERE id = ?
          """);
  private static final String DELETE_RETIRED_SQL =
      Exclusion.wrapStatements(
          """
          DELETE FROM fencecache.unlisted_standby s USING (%s) wal
           WHERE s.timeline IS DISTINCT FROM wal.timeline
              OR (has_slot AND sender_ids = '{}' AND name NOT IN (SELECT slot_name FROM pg_replication_slots))
          """
              .formatted(WalPosition.QUERY));
  private static final String ADD_NAME_SQL =
      Exclusion.wrapStatements(
          "INSERT INTO fencecache.reserved_row VALUES (?, '') ON CONFLICT DO NOTHING");
  private static final String DELETE_NAME_SQL =
      Exclusion.wrapStatements("DELETE FROM fencecache.reserved_row WHERE name = ?");

  public static StandbyRecords load(Connection connection) throws SQLException {
    List<List<Row>> results = Sql.runStatements(connection, QUERY).reversed();
    return new StandbyRecords(
        results.get(0).stream().map(StandbyRecords::decodeStandby).toList(),
        results.get(1).stream().map(row -> row.getString("name")).collect(Collectors.toSet()),
        results.get(2).getFirst().getString("revision"));
  }

  /** Returns the standbys that an operator has not ruled out. */
  public List<UnlistedStandby> listCandidates() {
    return standbys.stream().filter(this::isCandidate).toList();
  }

  boolean isCandidate(UnlistedStandby standby) {
    return !standby.isExcluded() && !unpromotableNames.contains(standby.name());
  }

  /** Returns false, and writes nothing, if an operator or another origin has changed a record. */
  boolean tryReplaceStandbys(Connection connection, List<UnlistedStandby> newStandbys)
      throws SQLException {
    return newStandbys.equals(standbys)
        || Sql.queryRow(
                connection,
                REPLACE_SQL,
                revision,
                newStandbys.stream().map(UnlistedStandby::id).toArray(String[]::new),
                newStandbys.stream().map(UnlistedStandby::name).toArray(String[]::new),
                newStandbys.stream()
                    .map(standby -> String.join(" ", standby.senderIds()))
                    .toArray(String[]::new))
            .isTrue("is_stored");
  }

  static void storePromotion(Connection connection, String nodeId) throws SQLException {
    Sql.runStatements(connection, PROMOTION_SQL.formatted("true"), nodeId, nodeId);
  }

  /** Stores nothing if an operator has excluded the server again since {@code declarationId}. */
  static void storePromotion(Connection connection, String nodeId, String declarationId)
      throws SQLException {
    Sql.runStatements(
        connection,
        PROMOTION_SQL.formatted(NO_OTHER_DECLARATION),
        nodeId,
        nodeId,
        Exclusion.ROW_PREFIX + nodeId,
        declarationId);
  }

  /**
   * Deletes the standbys whose slot the platform of a writer endpoint has dropped, and those of a
   * former primary, one of which is this server.
   */
  static void deleteRetiredStandbys(Connection connection) throws SQLException {
    Sql.runStatements(connection, DELETE_RETIRED_SQL);
  }

  static void storeExclusion(Connection connection, String id) throws SQLException {
    Sql.runStatements(connection, EXCLUDE_SQL, true, id);
  }

  static void deleteExclusion(Connection connection, String id) throws SQLException {
    Sql.runStatements(connection, EXCLUDE_SQL, false, id);
  }

  static void storeUnpromotableName(Connection connection, String name) throws SQLException {
    Sql.runStatements(connection, ADD_NAME_SQL, ROW_PREFIX + name);
  }

  static void deleteUnpromotableName(Connection connection, String name) throws SQLException {
    Sql.runStatements(connection, DELETE_NAME_SQL, ROW_PREFIX + name);
  }

  private static UnlistedStandby decodeStandby(Row row) {
    return new UnlistedStandby(
        row.getString("id"),
        row.getString("name"),
        Set.copyOf(row.getStrings("sender_ids")),
        row.isTrue("is_excluded"));
  }
}
