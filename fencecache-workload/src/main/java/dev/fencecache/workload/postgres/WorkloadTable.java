package dev.fencecache.workload.postgres;

import dev.fencecache.postgres.jdbc.Row;
import dev.fencecache.postgres.jdbc.Sql;
import dev.fencecache.postgres.schema.Installer;
import dev.fencecache.postgres.schema.KeyType;
import dev.fencecache.postgres.schema.TableOptions;
import dev.fencecache.workload.format.InvalidWorkloadException;
import dev.fencecache.workload.format.Workload;
import dev.fencecache.workload.log.LogRecord;
import dev.fencecache.workload.traffic.KeyFormat;
import dev.fencecache.workload.traffic.Request;
import dev.fencecache.workload.traffic.Table;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** The SQL table that holds a workload's rows, with each value in a {@code bytea} column. */
final class WorkloadTable implements WorkloadSchema {
  private static final int ROWS_PER_INSERT = 200;

  // For the checker only. It has no row between a crash or promotion and the new history's start.
  private static final String VERSION_QUERY =
      """
      SELECT history_id, fencecache.compute_version(t, write_number) AS version
        FROM fencecache.crash_marker, fencecache.cached_table t, fencecache.key_version
       WHERE table_name = 'item' AND key = ?
      """;

  private final KeyFormat keyFormat;
  private final String keyPrefix;
  private final KeyType keyType;

  WorkloadTable(Workload workload) {
    String format = workload.keyspace().keyFormat();
    keyFormat = new KeyFormat(format);
    keyPrefix = format.substring(0, format.indexOf(Workload.Keyspace.ID_PLACEHOLDER));
    keyType =
        format.equals(keyPrefix + Workload.Keyspace.ID_PLACEHOLDER) ? KeyType.BIGINT : KeyType.TEXT;
    if (keyPrefix.isEmpty()) {
      throw new InvalidWorkloadException(
          "key_format=" + format + " must have a prefix before {id} for --database postgres");
    }
  }

  private String formatKey(int id) {
    return keyFormat.formatKey(id);
  }

  private String formatPrimaryKey(int id) {
    return formatKey(id).substring(keyPrefix.length());
  }

  private String getKeyType() {
    return keyType.getSqlName();
  }

  @Override
  public void createTables(Connection connection, Table rows) throws SQLException {
    Sql.runStatements(
        connection,
        "CREATE TABLE item (id " + getKeyType() + " PRIMARY KEY, value bytea NOT NULL)");
    for (int firstId = 0; firstId < rows.getRowCount(); firstId += ROWS_PER_INSERT) {
      List<Integer> ids =
          IntStream.range(firstId, Math.min(firstId + ROWS_PER_INSERT, rows.getRowCount()))
              .boxed()
              .toList();
      Sql.runStatements(
          connection,
          "INSERT INTO item SELECT * FROM unnest(?::" + getKeyType() + "[], ?::bytea[])",
          ids.stream().map(this::formatPrimaryKey).toArray(String[]::new),
          ids.stream().map(rows::createInitialValue).toArray(byte[][]::new));
    }
    installTable(connection, "item", keyPrefix);
    Sql.runStatements(connection, "VACUUM ANALYZE item");
  }

  @Override
  public List<LogRecord.Row> writeRows(Connection connection, Request.Commit commit)
      throws SQLException {
    var resultsById = new TreeMap<Integer, Row>();
    // A common lock order prevents deadlocks between these writers.
    for (Request.RowWrite write :
        commit.rows().stream().sorted(Comparator.comparingInt(Request.RowWrite::id)).toList()) {
      List<Row> results = writeRow(connection, write);
      if (results.isEmpty()) {
        throw new SQLException("the database has no current history");
      }
      resultsById.put(write.id(), results.getFirst());
    }
    return LogRecord.Row.fromReceipt(
        commit,
        resultsById.firstEntry().getValue().getLong("history_id"),
        index ->
            Objects.requireNonNull(resultsById.get(commit.rows().get(index).id()))
                .getLong("version"));
  }

  private List<Row> writeRow(Connection connection, Request.RowWrite write) throws SQLException {
    String key = formatKey(write.id());
    String id = formatPrimaryKey(write.id());
    String insert = "INSERT INTO item VALUES (?::" + getKeyType() + ", ?) ON CONFLICT (id) ";
    byte[] value = write.createValue();
    if (value != null) {
      return Sql.queryRows(
          connection,
          insert + "DO UPDATE SET value = excluded.value;" + VERSION_QUERY,
          id,
          value,
          key);
    }
    // The checker needs a version for every delete, and deleting an absent row is not a write.
    String delete = "DELETE FROM item WHERE id = ?::" + getKeyType() + ";";
    return Sql.queryRows(
        connection, insert + "DO NOTHING;" + delete + VERSION_QUERY, id, new byte[0], id, key);
  }

  static void installTable(Connection connection, String name, String keyPrefix)
      throws SQLException {
    new Installer(connection).installTables(new TableOptions(name, List.of(), "value", keyPrefix));
  }
}
