package dev.fencecache.workload.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.postgres.jdbc.JdbcUrl;
import dev.fencecache.postgres.jdbc.Sql;
import dev.fencecache.postgres.local.LocalServer;
import dev.fencecache.workload.TestWorkloads;
import dev.fencecache.workload.format.Workload;
import dev.fencecache.workload.log.LogFileWriter;
import dev.fencecache.workload.log.LogReader;
import dev.fencecache.workload.log.LogRecord;
import dev.fencecache.workload.log.LogRecord.Operation;
import dev.fencecache.workload.log.LogRecord.Row;
import dev.fencecache.workload.log.Outcome;
import dev.fencecache.workload.traffic.Request;
import dev.fencecache.workload.traffic.StreamSchedule;
import dev.fencecache.workload.traffic.Table;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReceiptResolverIT {
  private static final Workload WORKLOAD =
      TestWorkloads.createWorkload(
          """
          {'op': 'write', 'keys_per_s': 100, 'distribution': 'uniform', 'key_count': 30, 'delete_share': 0.3,
           'changed_bytes': 16, 'sql_share': 1,
           'batch_size': [{'min': 1, 'max': 1, 'weight': 5}, {'min': 2, 'max': 20, 'weight': 1}]}
          """);
  private static final List<Request.Commit> COMMITS =
      StreamSchedule.streamCommits(WORKLOAD, List.of(0, 1)).toList();

  /** Runs the version query in each writer's transaction, after all of its writes. */
  private static final String QUERIED_VERSIONS_SQL =
      """
      CREATE TABLE queried_version (receipt_id bigint, key text, history_id bigint, version bigint);
      CREATE FUNCTION query_version() RETURNS trigger LANGUAGE plpgsql AS $$
      BEGIN
        INSERT INTO queried_version SELECT NEW.receipt_id, NEW.key, * FROM fencecache.find_write_version(NEW.key);
        RETURN NULL;
      END $$;
      CREATE TRIGGER query_version AFTER INSERT ON copied_write FOR EACH ROW EXECUTE FUNCTION query_version()""";

  private final ServerGroup group = new ServerGroup(0);
  private final WorkloadTable schema = new WorkloadTable(WORKLOAD, true);
  private final Table table = new Table(WORKLOAD);
  private final List<String> problems = new ArrayList<>();
  @TempDir private Path directory;
  private LocalServer server;
  private Connection connection;
  private ReceiptResolver resolver;

  @BeforeEach
  void startServer() throws IOException, SQLException {
    server = group.startPrimary(0);
    connection = server.openConnection();
    schema.createTables(connection, table);
    Sql.runStatements(connection, QUERIED_VERSIONS_SQL);
    Sql.runStatements(connection, "SELECT fencecache.append_batch(0, 0)");
    resolver = new ReceiptResolver(WORKLOAD, new JdbcUrl(server.getUrl()));
  }

  @AfterEach
  void stopServer() throws SQLException {
    try (group) {
      connection.close();
    }
  }

  @Test
  void computesTheQueriedVersionsWithoutTheOutboxOrOtherWritersLogs() throws Exception {
    var writers = new ArrayList<Callable<List<LogRecord>>>();
    for (List<Request.Commit> order : List.of(COMMITS, COMMITS.reversed(), COMMITS)) {
      writers.add(() -> commitAll(order));
    }
    List<Future<List<LogRecord>>> logs;
    try (var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      logs = executor.invokeAll(writers);
    }
    assertThat(logs.get(2).get()).isNotEmpty();
    Sql.runStatements(connection, "TRUNCATE fencecache.outbox");

    // The first two writers are on different machines, and the third's log is lost.
    for (Future<List<LogRecord>> log : logs.subList(0, 2)) {
      assertThat(resolveLog(log.get())).isEqualTo(insertQueriedVersions(log.get()));
    }
    assertThat(problems).isEmpty();
  }

  @Test
  void reportsAWriteThatTheTriggerDidNotRecord() throws Exception {
    Sql.runStatements(connection, "ALTER TABLE item DISABLE TRIGGER USER");
    Request.Commit commit = COMMITS.getFirst();

    assertThat(listVersions(resolveLog(commitAll(List.of(commit)))))
        .containsOnly(LogRecord.NO_VERSION);
    assertThat(problems)
        .containsExactly(
            commit.rows().size() + " acknowledged SQL writes have no version from the outbox");
  }

  @Test
  void reportsAChangedVersionOffset() throws Exception {
    List<LogRecord> log = commitAll(COMMITS.subList(0, 5));
    Sql.runStatements(
        connection,
        "SET fencecache.is_own_write = on; UPDATE fencecache.cached_table SET version_offset = version_offset + 1");

    assertThat(listVersions(resolveLog(log))).containsOnly(LogRecord.NO_VERSION);
    assertThat(problems).first().asString().contains("without a fault of the primary");
  }

  /** Returns a client's log, in which a read follows each write. */
  private List<LogRecord> commitAll(List<Request.Commit> commits) throws SQLException {
    var records = new ArrayList<LogRecord>(List.of(new LogRecord.ClientStart()));
    try (Connection writer = server.openConnection()) {
      schema.prepareSession(writer);
      for (Request.Commit commit : commits) {
        long timeMicros = records.size();
        records.add(createOperation(true, timeMicros, schema.commitRows(writer, commit)));
        records.add(createOperation(false, timeMicros + 1, List.of(new Row(1, 2, 3, 4))));
        if (commit.scheduledMicros() % 5 == 0) {
          // A round draws a write number in the same way.
          Sql.runStatements(writer, "SELECT nextval('fencecache.write_number')");
        }
      }
    }
    return records;
  }

  private static Operation createOperation(boolean write, long timeMicros, List<Row> rows) {
    return new Operation(
        write, Outcome.OK, 0, 0, timeMicros, timeMicros, timeMicros, rows.size(), rows);
  }

  private List<LogRecord> resolveLog(List<LogRecord> records) throws IOException {
    Path file = Files.createTempFile(directory, "client", ".bin");
    try (var writer = new LogFileWriter(file)) {
      records.forEach(writer::appendRecord);
    }
    resolver.resolveReceipts(List.of(file), problems);
    var resolved = new ArrayList<LogRecord>();
    LogReader.readRecords(file, resolved::add);
    return resolved;
  }

  private List<LogRecord> insertQueriedVersions(List<LogRecord> records) throws SQLException {
    var queriedRows = new HashMap<List<Long>, dev.fencecache.postgres.jdbc.Row>();
    for (var row : Sql.queryRows(connection, "TABLE queried_version")) {
      long id = table.getKeyFormat().parseId(row.getString("key"));
      queriedRows.put(List.of(row.getLong("receipt_id"), id), row);
    }
    var expected = new ArrayList<LogRecord>();
    for (LogRecord record : records) {
      if (record instanceof Operation write && write.write()) {
        var rows = new ArrayList<Row>();
        for (Row row : write.rows()) {
          var queried =
              Objects.requireNonNull(queriedRows.get(List.of(row.version(), (long) row.id())));
          rows.add(
              new Row(
                  row.id(),
                  row.valueHash(),
                  queried.getLong("history_id"),
                  queried.getLong("version")));
        }
        expected.add(write.withRows(rows));
      } else {
        expected.add(record);
      }
    }
    return expected;
  }

  private static List<Long> listVersions(List<LogRecord> records) {
    return records.stream()
        .filter(record -> record instanceof Operation operation && operation.write())
        .flatMap(record -> ((Operation) record).rows().stream())
        .map(Row::version)
        .toList();
  }
}
