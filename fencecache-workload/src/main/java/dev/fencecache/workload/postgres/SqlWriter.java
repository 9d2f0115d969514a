package dev.fencecache.workload.postgres;

import dev.fencecache.launcher.config.Deployment;
import dev.fencecache.launcher.config.Secrets;
import dev.fencecache.postgres.jdbc.JdbcUrl;
import dev.fencecache.postgres.jdbc.Row;
import dev.fencecache.postgres.jdbc.Sql;
import dev.fencecache.workload.format.Workload;
import dev.fencecache.workload.generator.ResultHandler;
import dev.fencecache.workload.generator.TransactionWriter;
import dev.fencecache.workload.log.LogRecord;
import dev.fencecache.workload.log.Outcome;
import dev.fencecache.workload.traffic.Request;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Writes rows in plain SQL, as a program that does not know about the cache would. Thread-safe. */
public final class SqlWriter implements TransactionWriter {
  static final int CONNECTION_COUNT = 4;

  /** Stands for the address that a failover manager moves to the new primary. */
  private static final String URL_SECRET = "sql-writer.url";

  // For the checker only. It has no row between a crash or promotion and the new history's start.
  private static final String VERSION_QUERY =
      """
      SELECT history_id, fencecache.compute_version(t, write_number) AS version
        FROM fencecache.crash_marker, fencecache.cached_table t, fencecache.key_version
       WHERE table_name = 'item' AND key = ?
      """;

  private final WorkloadTable table;
  private final Secrets secrets;
  private final Duration timeout;
  private final Queue<Session> idleSessions = new ConcurrentLinkedQueue<>();
  private final ExecutorService threads =
      Executors.newFixedThreadPool(
          CONNECTION_COUNT, Thread.ofPlatform().daemon().name("sql-writer-", 1).factory());

  private record Session(String url, Connection connection) {}

  public SqlWriter(Workload workload, Deployment deployment) {
    this.table = new WorkloadTable(workload);
    this.secrets = deployment.secrets();
    this.timeout = workload.getTimeout();
  }

  /** Makes the writers of every process use {@code url} from their next transaction on. */
  static void redirectWriters(Deployment deployment, String url) {
    deployment.secrets().writeSecret(URL_SECRET, url);
  }

  static String readPrimaryUrl(Secrets secrets) {
    return secrets.readSecret(URL_SECRET);
  }

  @Override
  public void commitTransaction(Request.Commit commit, ResultHandler handler) {
    long startNanos = System.nanoTime();
    threads.execute(
        () -> {
          if (System.nanoTime() - startNanos > timeout.toNanos()) {
            handler.onResult(Outcome.TIMEOUT, List.of());
            return;
          }
          try {
            handler.onResult(Outcome.OK, runInSession(commit));
          } catch (SQLException e) {
            handler.onResult(Outcome.OUTCOME_UNKNOWN, List.of());
          }
        });
  }

  private List<LogRecord.Row> runInSession(Request.Commit commit) throws SQLException {
    String url = readPrimaryUrl(secrets);
    Session session = idleSessions.poll();
    if (session != null && !session.url.equals(url)) {
      session.connection.close();
      session = null;
    }
    if (session == null) {
      session = new Session(url, new JdbcUrl(url).openConnection(timeout.plusSeconds(1)));
    }
    try {
      List<LogRecord.Row> rows = writeRows(session.connection, commit);
      idleSessions.add(session);
      return rows;
    } catch (SQLException e) {
      session.connection.close();
      throw e;
    }
  }

  private List<LogRecord.Row> writeRows(Connection connection, Request.Commit commit)
      throws SQLException {
    connection.setAutoCommit(false);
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
    connection.commit();
    return LogRecord.Row.fromReceipt(
        commit,
        resultsById.firstEntry().getValue().getLong("history_id"),
        index ->
            Objects.requireNonNull(resultsById.get(commit.rows().get(index).id()))
                .getLong("version"));
  }

  private List<Row> writeRow(Connection connection, Request.RowWrite write) throws SQLException {
    String key = table.formatKey(write.id());
    String id = table.formatPrimaryKey(write.id());
    String insert = "INSERT INTO item VALUES (?::" + table.getKeyType() + ", ?) ON CONFLICT (id) ";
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
    String delete = "DELETE FROM item WHERE id = ?::" + table.getKeyType() + ";";
    return Sql.queryRows(
        connection, insert + "DO NOTHING;" + delete + VERSION_QUERY, id, new byte[0], id, key);
  }
}
