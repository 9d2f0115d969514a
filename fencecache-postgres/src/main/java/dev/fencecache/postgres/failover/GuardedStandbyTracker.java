package dev.fencecache.postgres.failover;

import dev.fencecache.postgres.jdbc.Row;
import dev.fencecache.postgres.jdbc.Sql;
import dev.fencecache.postgres.jdbc.SqlExecutor;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Marks an {@link UnlistedStandby} as guarded once it has flushed the triggers that refuse every
 * change after a promotion until it is confirmed. A new connection under its name then replaces its
 * record. Confined to the event loop.
 */
final class GuardedStandbyTracker {
  /**
   * The marks on the primary.
   *
   * @param position a standby is guarded once it has flushed this; null if none can be
   * @param definitionId identifies the tables that have the triggers at {@code position}
   */
  record State(Set<String> guardedIds, @Nullable WalPosition position, String definitionId) {
    static final State NONE = new State(Set.of(), null, "");
  }

  // The boolean parameters state that the primary is behind a writer endpoint.
  private static final String STATE_SQL =
      Exclusion.wrapStatements(
          """
          WITH primary_state AS (SELECT has_endpoint, definition_id::text,
                                        has_endpoint OR fencecache.guards_all_changes() AS has_guards
                                   FROM fencecache.installation, (SELECT ?::boolean AS has_endpoint) p),
               cleared AS (UPDATE fencecache.unlisted_standby SET is_guarded = false FROM primary_state
                            WHERE is_guarded AND NOT has_endpoint
                              AND NOT (has_guards AND guarded_definition_id = definition_id) RETURNING id)
          SELECT has_guards, definition_id, wal.*,
                 ARRAY(SELECT id FROM fencecache.unlisted_standby WHERE is_guarded EXCEPT TABLE cleared) AS ids
            FROM primary_state, (%s) wal
          """
              .formatted(WalPosition.QUERY));
  private static final String MARK_SQL =
      Exclusion.wrapStatements(
          """
          LOCK fencecache.unlisted_standby IN EXCLUSIVE MODE;
          WITH marked AS (UPDATE fencecache.unlisted_standby
                             SET is_guarded = true, guarded_definition_id = ?,
                                 has_slot = name IN (SELECT slot_name FROM pg_replication_slots)
                           WHERE id = ? AND sender_ids && ?::text[] AND NOT is_guarded
                          RETURNING name AS marked_name)
          UPDATE fencecache.unlisted_standby SET is_excluded = true FROM marked
           WHERE (id = ? AND (is_guarded OR ?::boolean))
              OR (?::boolean AND name = marked_name AND sender_ids = '{}' AND NOT is_guarded)
          """);

  private final SqlExecutor primary;
  private final AcknowledgementChecker checker;
  private final boolean hasWriterEndpoint;
  private final Set<String> namesInProgress = new HashSet<>();
  private Set<String> guardedIds = Set.of();

  GuardedStandbyTracker(
      SqlExecutor primary, AcknowledgementChecker checker, boolean hasWriterEndpoint) {
    this.primary = primary;
    this.checker = checker;
    this.hasWriterEndpoint = hasWriterEndpoint;
  }

  /** Runs on a JDBC thread. */
  State fetchState(Connection connection) throws SQLException {
    Row row = Sql.queryRow(connection, STATE_SQL, hasWriterEndpoint);
    return row.isTrue("has_guards")
        ? new State(
            Set.copyOf(row.getStrings("ids")),
            WalPosition.decodeRow(row),
            row.getString("definition_id"))
        : State.NONE;
  }

  /** The lease of a writer endpoint covers every standby behind it. */
  private boolean isGuarded(UnlistedStandby standby) {
    return hasWriterEndpoint || guardedIds.contains(standby.id());
  }

  /** Applies {@code state}, and starts to mark the connected {@code candidates}. */
  void updateState(State state, List<UnlistedStandby> candidates) {
    guardedIds = state.guardedIds;
    WalPosition position = state.position;
    for (UnlistedStandby standby : candidates) {
      if (position != null
          && isUnmarkedConnection(standby)
          && namesInProgress.add(standby.name())) {
        Iterator<UnlistedStandby> earlierRecords =
            candidates.stream()
                .filter(other -> other.name().equals(standby.name()))
                .filter(other -> isGuarded(other) && !isUnmarkedConnection(other))
                .sorted(
                    Comparator.comparing(UnlistedStandby::isConnected)
                        .thenComparing(other -> !guardedIds.contains(other.id())))
                .toList()
                .iterator();
        checker.verifyFlush(
            List.of(standby),
            position,
            problem -> {
              if (problem == null) {
                replaceSilentRecord(standby, earlierRecords, position, state.definitionId);
              } else {
                namesInProgress.remove(standby.name());
              }
            });
      }
    }
  }

  private boolean isUnmarkedConnection(UnlistedStandby standby) {
    return standby.isConnected() && !guardedIds.contains(standby.id());
  }

  /** A WAL sender can outlive its connection, and two running standbys can have one name. */
  private void replaceSilentRecord(
      UnlistedStandby standby,
      Iterator<UnlistedStandby> earlierRecords,
      WalPosition position,
      String definitionId) {
    if (!earlierRecords.hasNext()) {
      storeMark(standby, definitionId, "");
      return;
    }
    UnlistedStandby earlier = earlierRecords.next();
    checker.verifyStreaming(
        List.of(earlier),
        position,
        problem -> {
          if (problem == null) {
            replaceSilentRecord(standby, earlierRecords, position, definitionId);
          } else {
            storeMark(standby, definitionId, earlier.id());
          }
        });
  }

  private void storeMark(UnlistedStandby standby, String definitionId, String replacedId) {
    String[] senderIds = standby.senderIds().toArray(String[]::new);
    primary.submitTask(
        connection ->
            Sql.runStatements(
                connection,
                MARK_SQL,
                definitionId,
                standby.id(),
                senderIds,
                replacedId,
                hasWriterEndpoint,
                hasWriterEndpoint),
        _ -> namesInProgress.remove(standby.name()),
        _ -> namesInProgress.remove(standby.name()));
  }
}
