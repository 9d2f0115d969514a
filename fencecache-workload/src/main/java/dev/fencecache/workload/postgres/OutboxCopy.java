package dev.fencecache.workload.postgres;

import dev.fencecache.postgres.jdbc.Row;
import dev.fencecache.postgres.jdbc.Sql;
import dev.fencecache.workload.format.Fault;
import dev.fencecache.workload.format.TrafficStream;
import dev.fencecache.workload.format.Workload;
import dev.fencecache.workload.traffic.KeyFormat;
import dev.fencecache.workload.traffic.Values;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * A table into which each SQL transaction copies its own outbox rows, at a fraction of the cost of
 * querying its versions. The copy commits with the writes, so it is complete whatever happens to
 * the writers or the cleanup. No other class of the runner depends on the outbox's layout.
 *
 * <p>A write's version is that of an unwritten key, plus its write number, plus the number of the
 * key's writes through this one.
 */
final class OutboxCopy {
  /** Unlogged, so it adds no WAL and no work for the standbys. */
  static final String CREATE_SQL =
      """
      CREATE UNLOGGED TABLE copied_write (receipt_id bigint, wal_position pg_lsn, write_number bigint, key text COLLATE "C")
        WITH (autovacuum_enabled = off)""";

  /**
   * Follows a transaction's writes, and takes its receipt id. The transaction holds their row
   * locks, so {@code wal_position} orders the transactions of a key.
   */
  static final String COPY_SQL =
      """
      INSERT INTO copied_write SELECT ?, pg_current_wal_insert_lsn(), write_number, key
        FROM fencecache.outbox WHERE transaction_id = pg_current_xact_id();""";

  private static final String RECEIPTS_SQL =
      """
      WITH requested AS (SELECT unnest(?::bigint[]) AS receipt_id),
      counted AS (
        SELECT receipt_id, key, write_number, count(*) OVER (PARTITION BY key ORDER BY wal_position) AS write_count
          FROM copied_write WHERE key IN (SELECT key FROM copied_write WHERE receipt_id IN (TABLE requested)))
      SELECT receipt_id, array_agg(key) AS keys, array_agg(version) AS versions
        FROM (SELECT receipt_id, key, max(write_number) + max(write_count) AS version
                FROM counted WHERE receipt_id IN (TABLE requested) GROUP BY receipt_id, key) versioned
       GROUP BY receipt_id""";

  /** After this time the cleanup can forget the write count of a deleted row. */
  private static final Duration WRITE_COUNT_RETENTION = Duration.ofMinutes(10);

  private static final int FETCH_SIZE = 10_000;

  /** The history and the version of a key that has no write. */
  record BaseVersion(long historyId, long version) {}

  /** One transaction's rows and their versions above the {@link BaseVersion}, in parallel. */
  record Receipt(int[] ids, long[] relativeVersions) {}

  private OutboxCopy() {}

  /**
   * Returns whether the copy determines the versions of {@code workload}: every write must be in
   * it, and the base version and the write counts must last for the whole run.
   */
  static boolean supportsWorkload(Workload workload) {
    return !workload.keyspace().catalog()
        && workload.listFaults().stream().noneMatch(Fault::affectsPrimary)
        && workload.getEndMicros() + workload.timeoutMicros()
            < WRITE_COUNT_RETENTION.toMillis() * 1000
        && workload.listStreams().stream()
            .map(TrafficStream::writes)
            .filter(Objects::nonNull)
            .allMatch(writes -> writes.sqlShare() == 1 && changesValue(workload, writes));
  }

  /** The trigger need not record an update that leaves the value as it was. */
  private static boolean changesValue(Workload workload, TrafficStream.WriteOptions writes) {
    return Objects.requireNonNullElse(writes.valueSize(), workload.keyspace().valueSize()).getMin()
        >= Values.TAG_BYTES;
  }

  static BaseVersion queryBaseVersion(Connection connection, KeyFormat keyFormat)
      throws SQLException {
    // No row's key is the prefix alone.
    List<Row> rows =
        Sql.queryRows(
            connection,
            "SELECT history_id, version FROM fencecache.find_write_version(?)",
            keyFormat.getPrefix());
    if (rows.isEmpty()) {
      throw new SQLException("the database has no current history");
    }
    return new BaseVersion(
        rows.getFirst().getLong("history_id"), rows.getFirst().getLong("version"));
  }

  /** Returns the receipt of each of {@code receiptIds} whose transaction recorded a write. */
  static Map<Long, Receipt> queryReceipts(
      Connection connection, KeyFormat keyFormat, long[] receiptIds) throws SQLException {
    var receiptsById = HashMap.<Long, Receipt>newHashMap(receiptIds.length);
    // The driver fetches in pages only within a transaction.
    connection.setAutoCommit(false);
    Sql.runStatements(
        connection,
        "SET LOCAL work_mem = '128MB'; SET LOCAL enable_nestloop = off; SET LOCAL jit = off");
    try (PreparedStatement statement = connection.prepareStatement(RECEIPTS_SQL)) {
      statement.setObject(1, receiptIds);
      statement.setFetchSize(FETCH_SIZE);
      try (ResultSet rows = statement.executeQuery()) {
        while (rows.next()) {
          String[] keys = (String[]) rows.getArray("keys").getArray();
          Long[] versions = (Long[]) rows.getArray("versions").getArray();
          receiptsById.put(
              rows.getLong("receipt_id"),
              new Receipt(
                  Stream.of(keys).mapToInt(keyFormat::parseId).toArray(),
                  Arrays.stream(versions).mapToLong(Long::longValue).toArray()));
        }
      }
    }
    connection.setAutoCommit(true);
    return receiptsById;
  }
}
