package dev.fencecache.workload.postgres;

import dev.fencecache.launcher.config.Deployment;
import dev.fencecache.launcher.config.Secrets;
import dev.fencecache.postgres.jdbc.JdbcUrl;
import dev.fencecache.workload.format.Workload;
import dev.fencecache.workload.generator.ResultHandler;
import dev.fencecache.workload.generator.TransactionWriter;
import dev.fencecache.workload.log.LogRecord;
import dev.fencecache.workload.log.Outcome;
import dev.fencecache.workload.traffic.Request;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Writes rows in plain SQL, as a program that does not know about the cache would. Thread-safe. */
public final class SqlWriter implements TransactionWriter {
  static final int CONNECTION_COUNT = 4;

  /** Stands for the address that a failover manager moves to the new primary. */
  private static final String URL_SECRET = "sql-writer.url";

  private final WorkloadSchema schema;
  private final Secrets secrets;
  private final Duration timeout;
  private final Queue<Session> idleSessions = new ConcurrentLinkedQueue<>();
  private final ExecutorService threads =
      Executors.newFixedThreadPool(
          CONNECTION_COUNT, Thread.ofPlatform().daemon().name("sql-writer-", 1).factory());

  private record Session(String url, Connection connection) {}

  public SqlWriter(Workload workload, Deployment deployment) {
    this.schema = WorkloadSchema.selectSchema(workload);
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
      session.connection.setAutoCommit(false);
      List<LogRecord.Row> rows = schema.writeRows(session.connection, commit);
      session.connection.commit();
      idleSessions.add(session);
      return rows;
    } catch (SQLException e) {
      session.connection.close();
      throw e;
    }
  }
}
