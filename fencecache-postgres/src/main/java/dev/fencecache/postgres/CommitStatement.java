package dev.fencecache.postgres;

import dev.fencecache.core.data.CommitAttempt;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.Permit;
import dev.fencecache.core.data.Receipt;
import dev.fencecache.core.data.RequestId;
import dev.fencecache.core.data.TransactionRequest;
import dev.fencecache.postgres.jdbc.IsolationLevel;
import dev.fencecache.postgres.jdbc.Row;
import dev.fencecache.postgres.jdbc.Sql;
import dev.fencecache.postgres.schema.AffectedViews;
import dev.fencecache.postgres.schema.CachedTable;
import dev.fencecache.postgres.schema.TableCatalog;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLTransactionRollbackException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Applies a group of API transactions in one database transaction. */
final class CommitStatement {
  /** The outcomes of {@code fencecache.apply_transactions}. */
  enum Outcome {
    APPLIED,
    REPEATED,
    REFUSED,
    CANCELLED,
    SUPERSEDED_PERMIT,
    SUPERSEDED_INDIRECT_WRITE,
    EXPIRED_PERMIT,
    UNDRAWN_PERMIT,
    REUSED_ID,
    FORGOTTEN_ID,
    EXPIRED,
    SUPERSEDED,
    MISSING_PREDECESSOR,
    NOT_SHAREABLE
  }

  /**
   * One attempt of a transaction.
   *
   * @param startPosition {@link CommitAttempt#start} in the current history
   * @param rejection why the writes are invalid; if not null, it is recorded in their place
   * @param refusal if not null, this outcome is recorded in place of the writes
   * @param deadlineCheck if not null, the writes commit only if this still returns true once they
   *     hold their locks. It runs on a JDBC thread
   */
  record Request(
      TransactionRequest transaction,
      long startPosition,
      @Nullable String rejection,
      @Nullable Outcome refusal,
      @Nullable BooleanSupplier deadlineCheck) {
    Request(TransactionRequest transaction, long startPosition, @Nullable String rejection) {
      this(transaction, startPosition, rejection, null, null);
    }

    boolean hasWrites() {
      return rejection == null && refusal == null;
    }

    long getWriterId() {
      return transaction.attempt() == null ? 0 : transaction.attempt().writerId();
    }

    long getEpoch() {
      return transaction.attempt() == null ? 0 : transaction.attempt().epoch();
    }

    long getMaxEpoch() {
      return transaction.attempt() == null ? 0 : transaction.attempt().maxEpoch();
    }

    long getRepeatedSecond() {
      return refusal == Outcome.CANCELLED
          ? transaction.requestId().getGeneratedSecond()
          : RequestId.NO_TIME;
    }

    RequestId getPredecessorId() {
      CommitAttempt attempt = transaction.attempt();
      return attempt == null || attempt.predecessorId() == null
          ? NO_PREDECESSOR_ID
          : attempt.predecessorId();
    }

    Permit getPermit() {
      return Objects.requireNonNullElse(transaction.findPermit(), NO_PERMIT);
    }
  }

  /**
   * The result of one transaction. The arrays are parallel to its writes.
   *
   * @param hasSameValues whether reads return exactly the bytes that were written
   * @param indirectKeyHashes see {@link Receipt}
   * @param detail for {@code REFUSED}, the rejection, or null after a conflict; for {@code
   *     NOT_SHAREABLE}, a key prefix whose commits must run alone, or empty if only this one must
   * @param historyId that of the server on which it ran
   * @param harmlessId the transaction id, if it is known to have run none of the user's code
   */
  record Result(
      Outcome outcome,
      long[] writeIds,
      long[] versions,
      boolean hasSameValues,
      long @Nullable [] indirectKeyHashes,
      @Nullable String detail,
      long historyId,
      @Nullable String harmlessId) {}

  /** Converts the result sets of a transaction, before it commits. */
  interface Decoder {
    List<Result> decode(List<List<Row>> resultSets);
  }

  private static final RequestId NO_PREDECESSOR_ID = new RequestId(0, 0);
  private static final Permit NO_PERMIT = new Permit(0, -1);

  /**
   * The commit waits for the synchronous standbys, whatever the role or a trigger has set. One of
   * reserved rows does not, so that the cluster's own rows can be written while a standby is lost.
   */
  private static final String SQL =
      """
      SELECT set_config('lock_timeout', ?, true), set_config('fencecache.was_blocked', ?, true),
             set_config('fencecache.offset_sum', coalesce(sum(version_offset), 0)::text, true),
             set_config('fencecache.synchronous_commit', current_setting('synchronous_commit'), true)
        FROM fencecache.cached_table WHERE key_prefix = ANY (?::text[]);
      SELECT * FROM fencecache.apply_transactions(%s) ORDER BY index;
      SELECT fencecache.require_current_tables(?::uuid, ?::text[]),
             fencecache.set_commit_durability(CASE WHEN ?::boolean THEN 'local' END);
      SELECT ARRAY(SELECT key FROM fencecache.outbox
                    WHERE transaction_id = pg_current_xact_id_if_assigned() AND NOT fencecache.is_edit_key(key)
                    LIMIT ?) AS keys,
             concat(current_setting('fencecache.table_markers', true)) AS table_markers,
             fencecache.has_unrecorded_keys(), (SELECT id FROM fencecache.history) AS history_id,
             CASE WHEN ?::boolean THEN pg_current_xact_id_if_assigned()::text END AS harmless_id
      """
          .formatted(ApiWrite.ARRAY_SQL);

  /** A user's trigger can have deferred another one until COMMIT. */
  private static final String END_SQL = "; SELECT fencecache.use_role_settings()";

  private static final String READ_COMMITTED_SQL = Sql.wrapInTransaction(SQL + END_SQL);

  /** Releases the rows' locks if this process is paused before it sends COMMIT. */
  private static final String IDLE_TIMEOUT_SQL =
      "SET LOCAL idle_in_transaction_session_timeout = '2s'";

  private CommitStatement() {}

  /** Applies a first attempt, which skips no partition. */
  static List<Result> applyTransactions(
      Connection connection,
      TableCatalog catalog,
      List<Request> requests,
      long lockTimeoutMillis,
      Duration requestRetention)
      throws SQLException {
    return applyTransactions(
        connection,
        catalog,
        requests,
        lockTimeoutMillis,
        requestRetention,
        /* wasBlocked= */ false);
  }

  /**
   * Returns a result per transaction, once the synchronous standbys have each commit that it
   * reports.
   *
   * @param requestRetention how long outcomes are kept
   * @param wasBlocked whether an earlier attempt had a lock timeout
   */
  static List<Result> applyTransactions(
      Connection connection,
      TableCatalog catalog,
      List<Request> requests,
      long lockTimeoutMillis,
      Duration requestRetention,
      boolean wasBlocked)
      throws SQLException {
    if (requests.stream().map(request -> request.transaction.requestId()).distinct().count()
        < requests.size()) {
      throw new SQLTransactionRollbackException("a request id occurs twice in the group", "40001");
    }
    List<ApiWrite> writes = ApiWrite.listWrites(catalog, requests, requestRetention);
    String[] keyPrefixes =
        writes.stream().map(ApiWrite::getKeyPrefix).distinct().toArray(String[]::new);
    var parameters = new ArrayList<@Nullable Object>();
    parameters.add(Long.toString(lockTimeoutMillis));
    parameters.add(Boolean.toString(wasBlocked));
    parameters.add(keyPrefixes);
    parameters.addAll(ApiWrite.listArrayParameters(writes));
    parameters.add(catalog.definitionId());
    parameters.add(keyPrefixes);
    parameters.add(
        writes.stream()
            .allMatch(
                write -> CachedTable.RESERVED.equals(catalog.findDefinition(write.write().key()))));
    parameters.add(writes.size() + Receipt.MAX_INDIRECT_KEY_COUNT + 1);
    // Transactions share one only if their tables run none of the user's code.
    parameters.add(requests.size() > 1);
    return runTransaction(
        connection,
        createSql(connection, catalog.defaultIsolation(), writes, lockTimeoutMillis, wasBlocked),
        parameters,
        writes,
        resultSets -> decodeResults(catalog, writes, resultSets.get(2), resultSets.get(4)));
  }

  /** Runs {@code sql}, which ends with COMMIT, unless an applied write passes its deadline. */
  static List<Result> runTransaction(
      Connection connection,
      String sql,
      List<@Nullable Object> parameters,
      List<ApiWrite> writes,
      Decoder decoder)
      throws SQLException {
    boolean hasDeadline = writes.stream().anyMatch(write -> write.request().deadlineCheck != null);
    List<Result> results =
        decoder.decode(
            Sql.runReplicatedStatements(
                connection,
                hasDeadline ? sql.substring(0, sql.lastIndexOf("COMMIT")) + IDLE_TIMEOUT_SQL : sql,
                parameters.toArray()));
    if (hasDeadline) {
      commitBeforeDeadlines(
          connection, listAppliedWrites(writes, results.stream().map(Result::outcome).toList()));
    }
    return results;
  }

  /**
   * Returns a result per row of {@code outcomeRows}.
   *
   * @param recordedRows has one row about the whole database transaction, unless there is no
   *     outcome
   */
  static List<Result> decodeResults(
      TableCatalog catalog, List<ApiWrite> writes, List<Row> outcomeRows, List<Row> recordedRows) {
    if (outcomeRows.isEmpty()) {
      return List.of();
    }
    Row recorded = recordedRows.getFirst();
    List<Outcome> outcomes = outcomeRows.stream().map(CommitStatement::decodeOutcome).toList();
    long[] indirectKeyHashes =
        recorded.isTrue("has_unrecorded_keys")
            ? null
            : hashIndirectKeys(catalog, listAppliedWrites(writes, outcomes), recorded);
    return outcomeRows.stream().map(row -> decodeResult(row, indirectKeyHashes, recorded)).toList();
  }

  private static List<ApiWrite> listAppliedWrites(List<ApiWrite> writes, List<Outcome> outcomes) {
    return outcomes.isEmpty()
        ? List.of()
        : writes.stream()
            .filter(write -> outcomes.get(write.transactionIndex()) == Outcome.APPLIED)
            .toList();
  }

  /**
   * The writes hold their locks by now. If no deadline has passed, whatever a caller writes after
   * its timeout therefore waits for this transaction, however long COMMIT takes.
   */
  private static void commitBeforeDeadlines(Connection connection, List<ApiWrite> appliedWrites)
      throws SQLException {
    for (ApiWrite write : appliedWrites) {
      BooleanSupplier deadlineCheck = write.request().deadlineCheck;
      if (deadlineCheck != null && !deadlineCheck.getAsBoolean()) {
        Sql.runStatements(connection, "ROLLBACK");
        throw new SQLTransactionRollbackException(
            "a commit of the group has passed its deadline", CommitFailure.SUPERSEDED_STATE);
      }
    }
    Sql.runReplicatedStatements(connection, "COMMIT");
  }

  /**
   * A transaction with one snapshot takes it after its table locks, so that it sees every migration
   * for which it has waited.
   */
  private static String createSql(
      Connection connection,
      IsolationLevel isolationLevel,
      List<ApiWrite> writes,
      long lockTimeoutMillis,
      boolean wasBlocked)
      throws SQLException {
    if (isolationLevel == IsolationLevel.READ_COMMITTED) {
      return READ_COMMITTED_SQL;
    }
    List<String> tableNames =
        writes.stream()
            .filter(write -> write.request().hasWrites())
            .map(write -> write.getAddress().table().table().toSql())
            .distinct()
            .sorted()
            .toList();
    TableLocks locks =
        wasBlocked
            ? TableLocks.skipLockedPartitions(connection, tableNames)
            : TableLocks.includeAllPartitions(tableNames);
    return Sql.wrapInLockedSnapshot(
        isolationLevel,
        "SET LOCAL lock_timeout = %s; %s".formatted(lockTimeoutMillis, locks.lockStatements()),
        SQL + locks.checkStatement() + END_SQL);
  }

  /**
   * Returns the hashes of the recorded keys that none of the applied {@code writes} names and of
   * the {@link AffectedViews}, or null if there are too many. No transaction has written another's
   * key, or the group would have failed.
   */
  private static long @Nullable [] hashIndirectKeys(
      TableCatalog catalog, List<ApiWrite> writes, Row recorded) {
    List<String> recordedKeys = recorded.getStrings("keys");
    Set<Key> indirectKeys =
        recordedKeys.stream().map(Key::of).collect(Collectors.toCollection(HashSet::new));
    writes.forEach(write -> indirectKeys.remove(write.write().key()));
    Set<Long> hashes =
        AffectedViews.hashKeys(catalog, recordedKeys, recorded.getString("table_markers"));
    indirectKeys.forEach(key -> hashes.add(key.getHash()));
    return Math.max(hashes.size(), recordedKeys.size() - writes.size())
            > Receipt.MAX_INDIRECT_KEY_COUNT
        ? null
        : hashes.stream().mapToLong(Long::longValue).toArray();
  }

  private static Outcome decodeOutcome(Row row) {
    return Outcome.valueOf(row.getString("outcome"));
  }

  /** The indirect keys of a repeated transaction are no longer known. */
  private static Result decodeResult(Row row, long @Nullable [] indirectKeyHashes, Row recorded) {
    Outcome outcome = decodeOutcome(row);
    return new Result(
        outcome,
        row.getLongs("write_ids"),
        row.getLongs("versions"),
        row.isTrue("has_same_values"),
        outcome == Outcome.APPLIED ? indirectKeyHashes : null,
        row.findString("detail"),
        recorded.getLong("history_id"),
        recorded.findString("harmless_id"));
  }
}
