package dev.fencecache.workload.postgres;

import dev.fencecache.postgres.jdbc.Sql;
import dev.fencecache.postgres.schema.Installer;
import dev.fencecache.postgres.schema.KeyType;
import dev.fencecache.postgres.schema.TableOptions;
import dev.fencecache.workload.format.InvalidWorkloadException;
import dev.fencecache.workload.format.Workload;
import dev.fencecache.workload.traffic.KeyFormat;
import dev.fencecache.workload.traffic.Table;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.IntStream;

/** The SQL table that holds a workload's rows, with each value in a {@code bytea} column. */
final class WorkloadTable {
  private static final int ROWS_PER_INSERT = 200;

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

  String formatKey(int id) {
    return keyFormat.formatKey(id);
  }

  String formatPrimaryKey(int id) {
    return formatKey(id).substring(keyPrefix.length());
  }

  String getKeyType() {
    return keyType.getSqlName();
  }

  /** Creates and loads the table, and then installs it, as a user would an existing one. */
  void createTable(Connection connection, Table rows) throws SQLException {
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

  static void installTable(Connection connection, String name, String keyPrefix)
      throws SQLException {
    new Installer(connection).installTables(new TableOptions(name, List.of(), "value", keyPrefix));
  }
}
