package dev.fencecache.postgres.failover;

import dev.fencecache.postgres.jdbc.Row;
import dev.fencecache.postgres.jdbc.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The roles of the instances according to one server's copy of the data, which can lag.
 *
 * @param primaryStartTime the {@link ServerStatus#startTime} of the server that began the history
 * @param timeline that of the history's start
 * @param promotableIds the promotable instances in the configuration of the primary's origin
 * @param declarationMicrosByNodeId the time of an operator's last exclusion, even if that has ended
 */
record StoredRoles(
    @Nullable String primaryId,
    @Nullable String primaryStartTime,
    long historyId,
    long confirmationMicros,
    long timeline,
    List<String> promotableIds,
    Map<String, Long> declarationMicrosByNodeId,
    List<Exclusion> exclusions) {
  private static final String QUERY =
      Exclusion.wrapStatements(
          """
          SELECT primary_id, extract(epoch FROM server_started_at)::text AS start_time, promotable_ids,
                 coalesce(timeline_stamp::bit(32)::bigint, 0) AS timeline, id, confirmation_micros,
                 ARRAY(SELECT key FROM jsonb_each(declaration_micros) ORDER BY key) AS declared_ids,
                 ARRAY(SELECT value::bigint FROM jsonb_each(declaration_micros) ORDER BY key) AS micros
            FROM fencecache.history;
          """
              + Exclusion.QUERY);

  /** A missing schema, table, column or privilege. */
  private static final String[] NO_INSTALLATION_STATES = {"3F", "42"};

  static final StoredRoles NONE =
      new StoredRoles(null, null, 0, 0, 0, List.of(), Map.of(), List.of());

  /** Returns no roles from a server that has not replayed the installation. */
  static StoredRoles load(Connection connection) throws SQLException {
    try {
      List<List<Row>> results = Sql.runStatements(connection, QUERY);
      List<Exclusion> exclusions = Exclusion.decodeRows(results.getLast());
      return results.get(1).stream()
          .map(
              row ->
                  new StoredRoles(
                      row.findString("primary_id"),
                      row.findString("start_time"),
                      row.getLong("id"),
                      row.getLong("confirmation_micros"),
                      row.getLong("timeline"),
                      row.getStrings("promotable_ids"),
                      decodeDeclarations(row),
                      exclusions))
          .findFirst()
          .orElse(NONE);
    } catch (SQLException e) {
      if (!Sql.hasState(e, NO_INSTALLATION_STATES)) {
        throw e;
      }
      Sql.runStatements(connection, "ROLLBACK");
      return NONE;
    }
  }

  private static Map<String, Long> decodeDeclarations(Row row) {
    List<String> nodeIds = row.getStrings("declared_ids");
    long[] micros = row.getLongs("micros");
    return IntStream.range(0, micros.length)
        .boxed()
        .collect(Collectors.toMap(nodeIds::get, index -> micros[index]));
  }

  /** Returns 0 if no operator has excluded {@code nodeId}. */
  long getDeclarationMicros(String nodeId) {
    return declarationMicrosByNodeId.getOrDefault(nodeId, 0L);
  }

  boolean isExcluded(String nodeId) {
    return exclusions.stream().anyMatch(exclusion -> exclusion.nodeId().equals(nodeId));
  }
}
