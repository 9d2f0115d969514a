package dev.fencecache.postgres;

import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.Transaction;
import dev.fencecache.core.data.Write;
import dev.fencecache.postgres.jdbc.Row;
import dev.fencecache.postgres.jdbc.Sql;
import dev.fencecache.postgres.schema.TableCatalog;
import dev.fencecache.postgres.schema.TableCatalog.RowAddress;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.sql.Connection;
import java.sql.SQLDataException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.UUID;

/** Applies a group of API transactions in one database transaction and one round trip. */
final class CommitStatement {
  /** The outcomes of {@code fencecache.apply_transactions}. */
  enum Outcome {
    APPLIED,
    REPEATED,
    CONFLICT,
    REUSED_ID
  }

  /**
   * The result of one transaction. The arrays are parallel to its writes.
   *
   * @param hasSameValues whether reads return exactly the bytes that were written
   */
  record Result(Outcome outcome, long[] writeNumbers, long[] versions, boolean hasSameValues) {}

  /**
   * A {@code fencecache.api_write}.
   *
   * @param callIndex a condition on a key that the group has written needs a later call of the SQL
   *     function
   */
  private record PlannedWrite(
      int callIndex,
      int transactionIndex,
      String requestId,
      byte[] digest,
      int step,
      RowAddress address,
      Write write) {
    /**
     * Keeps the order across tables, and of deletes and upserts, since constraints depend on it.
     */
    int computeNextStep(RowAddress nextAddress, Write nextWrite) {
      boolean isSameKind =
          address.table().equals(nextAddress.table())
              && (write.value() == null) == (nextWrite.value() == null);
      return isSameKind ? step : step + 1;
    }
  }

  private static final String SQL =
      Sql.wrapInTransaction(
          """
          SELECT set_config('lock_timeout', ?, true),
                 set_config('fencecache.offset_sum', sum(version_offset)::text, true)
            FROM fencecache.cached_table;
          SELECT r.*
            FROM (SELECT array_agg((transaction_index, request_id, request_digest, step, key_prefix,
                                    primary_key, value, expected_version)::fencecache.api_write
                                   ORDER BY ordinality) AS writes
                    FROM unnest(?::integer[], ?::integer[], ?::uuid[], ?::bytea[], ?::integer[],
                                ?::text[], ?::text[], ?::bytea[], ?::bigint[]) WITH ORDINALITY
                         w (call_index, transaction_index, request_id, request_digest, step,
                            key_prefix, primary_key, value, expected_version)
                   GROUP BY call_index ORDER BY call_index) calls,
                 fencecache.apply_transactions(calls.writes) r
           ORDER BY r.index;
          SELECT fencecache.require_current_tables(?::uuid, ?::text[])
          """);

  private CommitStatement() {}

  static List<Result> applyTransactions(
      Connection connection,
      TableCatalog catalog,
      List<Transaction> transactions,
      long lockTimeoutMillis)
      throws SQLException {
    List<PlannedWrite> writes = planWrites(catalog, transactions);
    String[] keyPrefixes =
        writes.stream().map(planned -> planned.address.table().keyPrefix()).toArray(String[]::new);
    List<List<Row>> results =
        Sql.runStatements(
            connection,
            SQL,
            Long.toString(lockTimeoutMillis),
            writes.stream().mapToInt(PlannedWrite::callIndex).toArray(),
            writes.stream().mapToInt(PlannedWrite::transactionIndex).toArray(),
            writes.stream().map(PlannedWrite::requestId).toArray(String[]::new),
            writes.stream().map(PlannedWrite::digest).toArray(byte[][]::new),
            writes.stream().mapToInt(PlannedWrite::step).toArray(),
            keyPrefixes,
            writes.stream().map(planned -> planned.address.primaryKey()).toArray(String[]::new),
            writes.stream().map(planned -> planned.write.value()).toArray(byte[][]::new),
            writes.stream().mapToLong(planned -> planned.write.expectedVersion()).toArray(),
            catalog.definitionId(),
            Arrays.stream(keyPrefixes).distinct().toArray(String[]::new));
    return results.get(2).stream().map(CommitStatement::decodeResult).toList();
  }

  private static List<PlannedWrite> planWrites(TableCatalog catalog, List<Transaction> transactions)
      throws SQLException {
    var plannedWrites = new ArrayList<PlannedWrite>();
    var lastWritesByKey = new HashMap<Key, PlannedWrite>();
    for (int index = 0; index < transactions.size(); index++) {
      Transaction transaction = transactions.get(index);
      int callIndex = 0;
      int firstStep = 0;
      for (Write write : transaction.writes()) {
        PlannedWrite earlier = lastWritesByKey.get(write.key());
        if (earlier != null) {
          boolean isConditional = write.expectedVersion() != Write.ANY_VERSION;
          callIndex = Math.max(callIndex, earlier.callIndex + (isConditional ? 1 : 0));
          firstStep = Math.max(firstStep, earlier.step + 1);
        }
      }
      String requestId =
          new UUID(transaction.requestId().high(), transaction.requestId().low()).toString();
      byte[] digest = computeDigest(transaction);
      PlannedWrite previous = null;
      for (Write write : transaction.writes()) {
        RowAddress address = resolveKey(catalog, write);
        int step = previous == null ? firstStep : previous.computeNextStep(address, write);
        previous = new PlannedWrite(callIndex, index, requestId, digest, step, address, write);
        plannedWrites.add(previous);
        lastWritesByKey.put(write.key(), previous);
      }
    }
    return plannedWrites;
  }

  private static RowAddress resolveKey(TableCatalog catalog, Write write) throws SQLException {
    RowAddress address = catalog.resolveKey(write.key());
    if (address == null) {
      throw new SQLDataException(catalog.describeInvalidKey(), "22023");
    }
    return address;
  }

  private static Result decodeResult(Row row) {
    return new Result(
        Outcome.valueOf(row.getString("outcome")),
        row.getLongs("write_numbers"),
        row.getLongs("versions"),
        row.isTrue("has_same_values"));
  }

  private static byte[] computeDigest(Transaction transaction) {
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
