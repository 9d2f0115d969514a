package dev.fencecache.postgres;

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
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Applies a group of API transactions in one database transaction and one round trip. */
final class CommitStatement {
  /** The outcomes of {@code fencecache.apply_transaction}. */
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

  private static final String SQL =
      Sql.wrapInTransaction(
          """
          SELECT set_config('lock_timeout', ?, true);
          SELECT r.outcome, coalesce(r.write_numbers, '{}') AS write_numbers,
                 coalesce(r.versions, '{}') AS versions, r.has_same_values
            FROM unnest(?::uuid[], ?::bytea[], ?::integer[], ?::integer[])
                   WITH ORDINALITY t (id, digest, low, high, index),
                 fencecache.apply_transaction(
                   t.id, t.digest, (?::text[])[low:high], (?::text[])[low:high],
                   (?::bytea[])[low:high], (?::bigint[])[low:high]) r
           ORDER BY t.index;
          SELECT fencecache.require_current_tables(?::uuid, ?::text[])
          """);

  private CommitStatement() {}

  static List<Result> applyTransactions(
      Connection connection,
      TableCatalog catalog,
      List<Transaction> transactions,
      long lockTimeoutMillis)
      throws SQLException {
    List<Write> writes =
        transactions.stream().flatMap(transaction -> transaction.writes().stream()).toList();
    var keyPrefixes = new String[writes.size()];
    var primaryKeys = new String[writes.size()];
    byte[] @Nullable [] values = new byte[writes.size()][];
    for (int index = 0; index < writes.size(); index++) {
      RowAddress address = resolveKey(catalog, writes.get(index));
      keyPrefixes[index] = address.table().keyPrefix();
      primaryKeys[index] = address.primaryKey();
      values[index] = writes.get(index).value();
    }
    var lowerBounds = new int[transactions.size()];
    var upperBounds = new int[transactions.size()];
    for (int index = 0, writeCount = 0; index < transactions.size(); index++) {
      lowerBounds[index] = writeCount + 1;
      writeCount += transactions.get(index).writes().size();
      upperBounds[index] = writeCount;
    }
    List<List<Row>> results =
        Sql.runStatements(
            connection,
            SQL,
            Long.toString(lockTimeoutMillis),
            transactions.stream()
                .map(Transaction::requestId)
                .map(id -> new UUID(id.high(), id.low()).toString())
                .toArray(String[]::new),
            transactions.stream().map(CommitStatement::computeDigest).toArray(byte[][]::new),
            lowerBounds,
            upperBounds,
            connection.createArrayOf("text", keyPrefixes),
            connection.createArrayOf("text", primaryKeys),
            values,
            writes.stream().mapToLong(Write::expectedVersion).toArray(),
            catalog.definitionId(),
            Arrays.stream(keyPrefixes).distinct().toArray(String[]::new));
    return results.get(2).stream().map(CommitStatement::decodeResult).toList();
  }

  private static RowAddress resolveKey(TableCatalog catalog, Write write) throws SQLException {
    RowAddress address = catalog.resolveKey(write.key());
    if (address == null) {
      List<String> forms =
          catalog.getUserTables().stream()
              .map(table -> table.keyPrefix() + "<" + table.keyType().getSqlName() + ">")
              .toList();
      throw new SQLDataException("a key has none of the installed forms " + forms, "22023");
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
