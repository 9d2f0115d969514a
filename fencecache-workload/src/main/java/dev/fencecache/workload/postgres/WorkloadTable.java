package dev.fencecache.workload.postgres;

import dev.fencecache.postgres.jdbc.JdbcUrl;
import dev.fencecache.postgres.jdbc.Row;
import dev.fencecache.postgres.jdbc.Sql;
import dev.fencecache.postgres.schema.Installer;
import dev.fencecache.postgres.schema.TableOptions;
import dev.fencecache.workload.format.InvalidWorkloadException;
import dev.fencecache.workload.format.Workload;
import dev.fencecache.workload.log.LogRecord;
import dev.fencecache.workload.traffic.JsonValues;
import dev.fencecache.workload.traffic.KeyFormat;
import dev.fencecache.workload.traffic.Request;
import dev.fencecache.workload.traffic.Request.RowWrite;
import dev.fencecache.workload.traffic.Table;
import dev.fencecache.workload.traffic.Values;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The SQL table that holds a workload's rows. A value is a {@code bytea} column, or the row's JSON
 * if the workload has {@code changed_bytes}. Every transaction takes one round trip.
 */
final class WorkloadTable implements WorkloadSchema {
  private static final int ROWS_PER_INSERT = 200;

  private static final int LOADER_COUNT = 4;

  // For the checker, in workloads that OutboxCopy does not support. It has no row between a crash
  // or promotion and the new history's start.
  private static final String VERSION_QUERY =
      "SELECT history_id, version FROM fencecache.find_write_version(VARIADIC ?::text[]);";

  /** A column, with its content after a write. */
  private record Column(String name, String type, Function<RowWrite, Object> content) {}

  private final KeyFormat keyFormat;
  private final boolean installed;
  private final boolean copiesOutbox;
  private final boolean hasJsonValues;
  // The primary key, the column that a write changes, and any that it keeps.
  private final List<Column> columns;
  private final String rowUpsert;
  private final String arrayUpsert;

  WorkloadTable(Workload workload, boolean installed) {
    this.installed = installed;
    copiesOutbox = installed && OutboxCopy.supportsWorkload(workload);
    Workload.Keyspace keyspace = workload.keyspace();
    KeyFormat format = new KeyFormat(keyspace.keyFormat());
    keyFormat = format;
    if (format.getPrefix().isEmpty()) {
      throw new InvalidWorkloadException(
          "key_format="
              + keyspace.keyFormat()
              + " must have a prefix before {id} for --database postgres");
    }
    Column primaryKey =
        format.hasNumericPrimaryKey()
            ? new Column("id", "bigint", write -> (long) write.id())
            : new Column("id", "text", write -> format.formatPrimaryKey(write.id()));
    hasJsonValues = keyspace.changedBytes() > 0;
    if (hasJsonValues) {
      var values = new JsonValues(keyspace);
      columns =
          List.of(
              primaryKey,
              new Column(
                  "summary",
                  "text",
                  write ->
                      isDelete(write) ? "" : values.formatSummary(write.id(), write.valueHash())),
              new Column(
                  "description",
                  "text",
                  write ->
                      isDelete(write)
                          ? ""
                          : values.formatDescription(write.id(), write.valueHash())));
    } else {
      columns =
          List.of(
              primaryKey,
              new Column(
                  "value",
                  "bytea",
                  write ->
                      isDelete(write)
                          ? new byte[0]
                          : Values.createValue(write.id(), write.valueHash())));
    }
    String conflictClause =
        " ON CONFLICT (id) DO UPDATE SET %1$s = excluded.%1$s".formatted(columns.get(1).name());
    rowUpsert = "INSERT INTO item VALUES (" + joinColumns(_ -> "?") + ")" + conflictClause;
    arrayUpsert =
        "INSERT INTO item SELECT * FROM unnest("
            + joinColumns(column -> "?::" + column.type() + "[]")
            + ")"
            + conflictClause;
  }

  @Override
  public void createTables(Connection connection, Table rows) throws SQLException {
    Sql.runStatements(
        connection,
        "CREATE TABLE item (%s, PRIMARY KEY (id))"
            .formatted(joinColumns(column -> column.name() + " " + column.type() + " NOT NULL")));
    loadRows(new JdbcUrl(connection.getMetaData().getURL()), rows);
    if (copiesOutbox) {
      Sql.runStatements(connection, OutboxCopy.CREATE_SQL);
    }
    if (installed) {
      new Installer(connection)
          .installTables(
              new TableOptions(
                  "item", List.of(), hasJsonValues ? null : "value", keyFormat.getPrefix()));
    }
    Sql.runStatements(connection, "VACUUM ANALYZE item");
  }

  /** The checker's statement is planned once, while its tables are still empty. */
  @Override
  public void prepareSession(Connection connection) throws SQLException {
    Sql.runStatements(
        connection,
        """
        SET plan_cache_mode = force_generic_plan; SET enable_seqscan = off;
        SET enable_bitmapscan = off; SET enable_material = off; SET jit = off""");
  }

  /**
   * One upsert locks every row in id order, so these writers cannot deadlock. It includes the rows
   * to delete, because the checker needs a version for each delete, and deleting an absent row is
   * not a write.
   */
  @Override
  public List<LogRecord.Row> commitRows(Connection connection, Request.Commit commit)
      throws SQLException {
    List<RowWrite> writes =
        commit.rows().stream().sorted(Comparator.comparingInt(RowWrite::id)).toList();
    boolean singleRow = writes.size() == 1;
    var statements = new StringBuilder("BEGIN;").append(singleRow ? rowUpsert : arrayUpsert);
    var parameters = new ArrayList<Object>();
    for (Column column : columns) {
      parameters.add(
          singleRow ? column.content().apply(writes.getFirst()) : createArray(column, writes));
    }
    List<RowWrite> deletes = writes.stream().filter(WorkloadTable::isDelete).toList();
    if (!deletes.isEmpty()) {
      // A conflicting row is locked even if the condition keeps it from being updated.
      statements.append(" WHERE excluded.id <> ALL (?);DELETE FROM item WHERE id = ANY (?)");
      parameters.addAll(Collections.nCopies(2, createArray(columns.getFirst(), deletes)));
    }
    statements.append(';');
    if (!installed) {
      Sql.runStatements(connection, statements + "COMMIT", parameters.toArray());
      return LogRecord.Row.fromReceipt(commit, 0, _ -> LogRecord.NO_VERSION);
    }
    if (copiesOutbox) {
      long receiptId = ReceiptResolver.createReceiptId();
      parameters.add(receiptId);
      Sql.runStatements(
          connection, statements + OutboxCopy.COPY_SQL + "COMMIT", parameters.toArray());
      return ReceiptResolver.createUnresolvedRows(commit, receiptId);
    }
    String[] keys =
        commit.rows().stream().map(write -> keyFormat.formatKey(write.id())).toArray(String[]::new);
    parameters.add(keys);
    statements.append(VERSION_QUERY);
    List<Row> versions = Sql.queryRows(connection, statements + "COMMIT", parameters.toArray());
    if (versions.size() != keys.length) {
      throw new SQLException("the database has no current history");
    }
    return LogRecord.Row.fromReceipt(
        commit,
        versions.getFirst().getLong("history_id"),
        index -> versions.get(index).getLong("version"));
  }

  private void loadRows(JdbcUrl url, Table rows) throws SQLException {
    var nextId = new AtomicInteger();
    var loaders = new ArrayList<Future<?>>();
    try (var executor = Executors.newFixedThreadPool(LOADER_COUNT)) {
      for (int index = 0; index < LOADER_COUNT; index++) {
        loaders.add(executor.submit(() -> insertRows(url, rows, nextId)));
      }
    }
    for (Future<?> loader : loaders) {
      if (loader.state() == Future.State.FAILED) {
        throw new SQLException(
            "the rows were not loaded: " + loader.exceptionNow(), loader.exceptionNow());
      }
    }
  }

  private @Nullable Void insertRows(JdbcUrl url, Table rows, AtomicInteger nextId)
      throws SQLException {
    try (Connection connection = url.openConnection(Duration.ofMinutes(5))) {
      Sql.runStatements(connection, "SET synchronous_commit = off");
      for (int firstId; (firstId = nextId.getAndAdd(ROWS_PER_INSERT)) < rows.getRowCount(); ) {
        List<RowWrite> writes =
            IntStream.range(firstId, Math.min(firstId + ROWS_PER_INSERT, rows.getRowCount()))
                .mapToObj(id -> new RowWrite(id, rows.computeInitialValueHash(id), false))
                .toList();
        Sql.runStatements(
            connection,
            arrayUpsert,
            columns.stream().map(column -> createArray(column, writes)).toArray());
      }
    }
    return null;
  }

  private static boolean isDelete(RowWrite write) {
    return write.valueHash() == Values.ABSENT;
  }

  private static Object createArray(Column column, List<RowWrite> writes) {
    Stream<Object> contents = writes.stream().map(column.content());
    return switch (column.type()) {
      case "bigint" -> contents.toArray(Long[]::new);
      case "bytea" -> contents.toArray(byte[][]::new);
      default -> contents.toArray(String[]::new);
    };
  }

  private String joinColumns(Function<Column, String> formatter) {
    return columns.stream().map(formatter).collect(Collectors.joining(", "));
  }

  static void installTable(Connection connection, String name, String keyPrefix)
      throws SQLException {
    new Installer(connection).installTables(new TableOptions(name, List.of(), "value", keyPrefix));
  }
}
