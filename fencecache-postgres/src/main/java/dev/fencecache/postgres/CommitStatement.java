package dev.fencecache.postgres;

import dev.fencecache.core.data.CommitAttempt;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.Permit;
import dev.fencecache.core.data.Receipt;
import dev.fencecache.core.data.RequestId;
import dev.fencecache.core.data.TransactionRequest;
import dev.fencecache.core.data.Write;
import dev.fencecache.postgres.jdbc.IsolationLevel;
import dev.fencecache.postgres.jdbc.Row;
import dev.fencecache.postgres.jdbc.Sql;
import dev.fencecache.postgres.schema.AffectedViews;
import dev.fencecache.postgres.schema.CachedTable;
import dev.fencecache.postgres.schema.TableCatalog;
import dev.fencecache.postgres.schema.TableCatalog.RowAddress;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.sql.Connection;
import java.sql.SQLDataException;
import java.sql.SQLException;
import java.sql.SQLTransactionRollbackException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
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
   *     NOT_SHAREABLE}, a key prefix whose commits must run alone
   * @param historyId that of the server on which it ran
   */
  record Result(
      Outcome outcome,
      long[] writeIds,
      long[] versions,
      boolean hasSameValues,
      long @Nullable [] indirectKeyHashes,
      @Nullable String detail,
      long historyId) {}

  /**
   * A {@code fencecache.api_write}.
   *
   * @param stage a condition or a permit on a key that the group has written needs a later stage
   * @param step orders the writes of one key. Neither is used if the order of all writes matters
   */
  private record PlannedWrite(
      int stage,
      int transactionIndex,
      Request request,
      byte[] digest,
      int step,
      RowAddress address,
      Write write) {
    String formatRequestId() {
      return request.transaction.requestId().toUuid().toString();
    }
  }

  private static final Permit NO_PERMIT = new Permit(0, -1);

  /**
   * The commit waits for the synchronous standbys, whatever the role or a trigger has set. One of
   * reserved rows does not, so that the cluster's own rows can be written while a standby is lost.
   */
  private static final String SQL =
      """
      SELECT set_config('lock_timeout', ?, true), set_config('fencecache.was_blocked', ?, true),
             set_config('fencecache.offset_sum', sum(version_offset)::text, true),
             set_config('fencecache.synchronous_commit', current_setting('synchronous_commit'), true)
        FROM fencecache.cached_table;
      SELECT * FROM fencecache.apply_transactions(ARRAY(
        SELECT ROW(w.*)::fencecache.api_write
          FROM unnest(?::integer[], ?::uuid[], ?::bytea[], ?::integer[], ?::text[], ?::text[],
                      ?::bytea[], ?::bigint[], ?::integer[], ?::interval[], ?::bigint[],
                      ?::bigint[], ?::bigint[], ?::bigint[], ?::text[], ?::bigint[],
                      ?::bigint[], ?::bigint[], ?::text[]) w))
       ORDER BY index;
      SELECT fencecache.require_current_tables(?::uuid, ?::text[]),
             set_config('client_min_messages', 'warning', true),
             set_config('synchronous_commit',
                        CASE WHEN ?::boolean THEN 'local'
                             WHEN current_setting('fencecache.synchronous_commit') = 'remote_apply'
                               THEN 'remote_apply' ELSE 'on' END, true);
      SELECT ARRAY(SELECT key FROM fencecache.outbox
                    WHERE transaction_id = pg_current_xact_id_if_assigned() LIMIT ?) AS keys,
             concat(current_setting('fencecache.table_markers', true)) AS table_markers,
             fencecache.has_unrecorded_keys(), (SELECT id FROM fencecache.history) AS history_id
      """;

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
    List<PlannedWrite> writes = planWrites(catalog, requests);
    String[] keyPrefixes =
        writes.stream().map(planned -> planned.address.table().keyPrefix()).toArray(String[]::new);
    String sql =
        createSql(connection, catalog.defaultIsolation(), writes, lockTimeoutMillis, wasBlocked);
    boolean hasDeadline = requests.stream().anyMatch(request -> request.deadlineCheck != null);
    List<List<Row>> results =
        Sql.runReplicatedStatements(
            connection,
            hasDeadline ? sql.substring(0, sql.lastIndexOf("COMMIT")) + IDLE_TIMEOUT_SQL : sql,
            Long.toString(lockTimeoutMillis),
            Boolean.toString(wasBlocked),
            writes.stream().mapToInt(PlannedWrite::transactionIndex).toArray(),
            writes.stream().map(PlannedWrite::formatRequestId).toArray(String[]::new),
            writes.stream().map(PlannedWrite::digest).toArray(byte[][]::new),
            writes.stream().mapToInt(PlannedWrite::step).toArray(),
            keyPrefixes,
            writes.stream().map(planned -> planned.address.primaryKey()).toArray(String[]::new),
            writes.stream().map(planned -> planned.write.value()).toArray(byte[][]::new),
            writes.stream().mapToLong(planned -> planned.write.expectedVersion()).toArray(),
            writes.stream().mapToInt(PlannedWrite::stage).toArray(),
            writes.stream().map(_ -> requestRetention.toString()).toArray(String[]::new),
            writes.stream().mapToLong(planned -> planned.request.getRepeatedSecond()).toArray(),
            writes.stream().mapToLong(planned -> planned.request.startPosition).toArray(),
            writes.stream().mapToLong(planned -> planned.request.getWriterId()).toArray(),
            writes.stream().mapToLong(planned -> planned.request.getEpoch()).toArray(),
            writes.stream().map(planned -> planned.request.rejection).toArray(String[]::new),
            writes.stream().mapToLong(planned -> planned.request.getMaxEpoch()).toArray(),
            writes.stream().mapToLong(planned -> planned.request.getPermit().historyId()).toArray(),
            writes.stream().mapToLong(planned -> planned.request.getPermit().number()).toArray(),
            writes.stream()
                .map(planned -> Objects.toString(planned.request.refusal, null))
                .toArray(String[]::new),
            catalog.definitionId(),
            Arrays.stream(keyPrefixes).distinct().toArray(String[]::new),
            writes.stream()
                .allMatch(
                    planned ->
                        CachedTable.RESERVED.equals(catalog.findDefinition(planned.write.key()))),
            writes.size() + Receipt.MAX_INDIRECT_KEY_COUNT + 1);
    List<PlannedWrite> appliedWrites =
        writes.stream()
            .filter(
                planned ->
                    decodeOutcome(results.get(2).get(planned.transactionIndex)) == Outcome.APPLIED)
            .toList();
    if (hasDeadline) {
      commitBeforeDeadlines(connection, appliedWrites);
    }
    Row recorded = results.get(4).getFirst();
    long[] indirectKeyHashes =
        recorded.isTrue("has_unrecorded_keys")
            ? null
            : hashIndirectKeys(catalog, appliedWrites, recorded);
    return results.get(2).stream()
        .map(row -> decodeResult(row, indirectKeyHashes, recorded.getLong("history_id")))
        .toList();
  }

  /**
   * The writes hold their locks by now. If no deadline has passed, whatever a caller writes after
   * its timeout therefore waits for this transaction, however long COMMIT takes.
   */
  private static void commitBeforeDeadlines(Connection connection, List<PlannedWrite> appliedWrites)
      throws SQLException {
    for (PlannedWrite planned : appliedWrites) {
      BooleanSupplier deadlineCheck = planned.request.deadlineCheck;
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
      List<PlannedWrite> writes,
      long lockTimeoutMillis,
      boolean wasBlocked)
      throws SQLException {
    if (isolationLevel == IsolationLevel.READ_COMMITTED) {
      return READ_COMMITTED_SQL;
    }
    List<String> tableNames =
        writes.stream()
            .filter(planned -> planned.request.hasWrites())
            .map(planned -> planned.address.table().table().toSql())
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
      TableCatalog catalog, List<PlannedWrite> writes, Row recorded) {
    List<String> recordedKeys = recorded.getStrings("keys");
    Set<Key> indirectKeys =
        recordedKeys.stream().map(Key::of).collect(Collectors.toCollection(HashSet::new));
    writes.forEach(planned -> indirectKeys.remove(planned.write.key()));
    Set<Long> hashes =
        AffectedViews.hashKeys(catalog, recordedKeys, recorded.getString("table_markers"));
    indirectKeys.forEach(key -> hashes.add(key.getHash()));
    return Math.max(hashes.size(), recordedKeys.size() - writes.size())
            > Receipt.MAX_INDIRECT_KEY_COUNT
        ? null
        : hashes.stream().mapToLong(Long::longValue).toArray();
  }

  private static List<PlannedWrite> planWrites(TableCatalog catalog, List<Request> requests)
      throws SQLException {
    var plannedWrites = new ArrayList<PlannedWrite>();
    var lastWritesByKey = new HashMap<Key, PlannedWrite>();
    for (int index = 0; index < requests.size(); index++) {
      Request request = requests.get(index);
      TransactionRequest transaction = request.transaction;
      int stage = 0;
      int step = 0;
      for (Write write : transaction.writes()) {
        PlannedWrite earlier = lastWritesByKey.get(write.key());
        if (earlier != null) {
          boolean isConditional =
              write.expectedVersion() != Write.ANY_VERSION || transaction.findPermit() != null;
          stage = Math.max(stage, earlier.stage + (isConditional ? 1 : 0));
          step = Math.max(step, earlier.step + 1);
        }
      }
      byte[] digest = computeDigest(transaction);
      for (Write write : transaction.writes()) {
        RowAddress address = resolveKey(catalog, request, write);
        var planned = new PlannedWrite(stage, index, request, digest, step, address, write);
        plannedWrites.add(planned);
        lastWritesByKey.put(write.key(), planned);
      }
    }
    return plannedWrites;
  }

  private static RowAddress resolveKey(TableCatalog catalog, Request request, Write write)
      throws SQLException {
    RowAddress address = catalog.resolveKey(write.key());
    if (!request.hasWrites()) {
      // The key itself can be what is invalid.
      return new RowAddress(address == null ? CachedTable.RESERVED : address.table(), "");
    } else if (address == null) {
      throw new SQLDataException(catalog.describeInvalidKey(write.key()), "22023");
    }
    return address;
  }

  private static Outcome decodeOutcome(Row row) {
    return Outcome.valueOf(row.getString("outcome"));
  }

  /** The indirect keys of a repeated transaction are no longer known. */
  private static Result decodeResult(Row row, long @Nullable [] indirectKeyHashes, long historyId) {
    Outcome outcome = decodeOutcome(row);
    return new Result(
        outcome,
        row.getLongs("write_ids"),
        row.getLongs("versions"),
        row.isTrue("has_same_values"),
        outcome == Outcome.APPLIED ? indirectKeyHashes : null,
        row.findString("detail"),
        historyId);
  }

  private static byte[] computeDigest(TransactionRequest transaction) {
    MessageDigest digest;
    try {
      digest = MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("algorithm=SHA-256 is unavailable", e);
    }
    for (Write write : transaction.writes()) {
      byte[] key = write.key().getBytes();
      byte[] value = write.value();
      digest.update(
          ByteBuffer.allocate(Long.BYTES + 2 * Integer.BYTES)
              .putLong(write.expectedVersion())
              .putInt(key.length)
              .putInt(value == null ? -1 : value.length)
              .flip());
      digest.update(key);
      if (value != null) {
        digest.update(value);
      }
    }
    return digest.digest();
  }
}
