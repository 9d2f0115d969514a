package dev.fencecache.workload.postgres;

import dev.fencecache.launcher.config.Deployment;
import dev.fencecache.launcher.config.Secrets;
import dev.fencecache.postgres.jdbc.JdbcUrl;
import dev.fencecache.postgres.jdbc.Sql;
import dev.fencecache.workload.format.Fault;
import dev.fencecache.workload.format.Workload;
import dev.fencecache.workload.generator.ResultHandler;
import dev.fencecache.workload.generator.TransactionWriter;
import dev.fencecache.workload.log.LogRecord;
import dev.fencecache.workload.log.Outcome;
import dev.fencecache.workload.traffic.Request;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;

/** Writes rows in plain SQL, as a program that does not know about the cache would. Thread-safe. */
public final class SqlWriter implements TransactionWriter {
  private static final int TOTAL_CONNECTION_COUNT = 128;
  private static final int MIN_CLIENT_CONNECTION_COUNT = 4;
  private static final int MAX_CLIENT_CONNECTION_COUNT = 32;

  /** Stands for the address that a failover manager moves to the new primary. */
  private static final String URL_SECRET = "sql-writer.url";

  /**
   * Concurrent commits share a flush, each of which wakes three processes per standby. The control
   * has the same setting (journal/main-job-profile.md).
   */
  private static final String GROUP_COMMIT_SQL = "SET commit_delay = 1000; SET commit_siblings = 2";

  private final WorkloadSchema schema;
  private final Supplier<String> urlSource;
  private final Duration timeout;
  private final RowScheduler scheduler;

  // Most recently used first, as in the usual pools, so that few backends do most of the work.
  private final Deque<Session> idleSessions = new ConcurrentLinkedDeque<>();
  private final AtomicInteger openedCount = new AtomicInteger();

  // Rises when a connection is lost. The others are then opened anew, or each would fail one write.
  private final AtomicInteger generation = new AtomicInteger();

  private record Session(String url, int generation, Connection connection) {}

  /** Unless fencecache is {@code installed}, receipts have no versions. */
  public SqlWriter(Workload workload, Deployment deployment, boolean installed) {
    schema = WorkloadSchema.selectSchema(workload, installed);
    String firstUrl = readPrimaryUrl(deployment.secrets());
    urlSource =
        workload.hasFault(Fault.Kind.PROMOTE)
            ? () -> readPrimaryUrl(deployment.secrets())
            : () -> firstUrl;
    timeout = workload.getTimeout();
    scheduler =
        new RowScheduler(
            Executors.newFixedThreadPool(
                countClientConnections(workload),
                Thread.ofPlatform().daemon().name("sql-writer-", 1).factory()));
    if (workload.listStreams().stream().anyMatch(stream -> stream.writes() != null)) {
      Thread.ofPlatform()
          .daemon()
          .name("sql-writer-0")
          .start(() -> openIdleSessions(countClientConnections(workload)));
    }
  }

  /** Returns the number of connections that the writers of all clients open. */
  static int countAllConnections(Workload workload) {
    return countClientConnections(workload) * workload.topology().clientCount();
  }

  private static int countClientConnections(Workload workload) {
    return Math.clamp(
        Math.ceilDiv(TOTAL_CONNECTION_COUNT, workload.topology().clientCount()),
        MIN_CLIENT_CONNECTION_COUNT,
        MAX_CLIENT_CONNECTION_COUNT);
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
    scheduler.scheduleTask(
        commit.rows().stream().map(Request.RowWrite::id).toList(),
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
    Session session = acquireSession();
    try {
      List<LogRecord.Row> rows = schema.commitRows(session.connection, commit);
      idleSessions.push(session);
      return rows;
    } catch (SQLException e) {
      if (session.connection.isClosed()) {
        generation.compareAndSet(session.generation, session.generation + 1);
      }

      session.connection.close();
      throw e;
    }
  }

  /**
   * Fills the pool one connection at a time, as the usual pools do at their start. Concurrent
   * logins of a new JVM cost several cores.
   */
  private void openIdleSessions(int sessionCount) {
    try {
      while (openedCount.get() < sessionCount) {
        idleSessions.addLast(openSession(urlSource.get(), generation.get()));
      }
    } catch (SQLException e) {
      // The writes open the other connections, and report their failures.
    }
  }

  /** Takes an idle session, which it replaces if it is outdated. */
  private Session acquireSession() throws SQLException {
    String url = urlSource.get();
    int currentGeneration = generation.get();
    Session session = idleSessions.poll();
    if (session != null) {
      if (session.url.equals(url) && session.generation == currentGeneration) {
        return session;
      }

      session.connection.close();
    }
    return openSession(url, currentGeneration);
  }

  private Session openSession(String url, int sessionGeneration) throws SQLException {
    openedCount.incrementAndGet();
    Connection connection = new JdbcUrl(url).openConnection(timeout.plusSeconds(1));
    try {
      Sql.runStatements(connection, GROUP_COMMIT_SQL);
      schema.prepareSession(connection);
    } catch (SQLException e) {
      connection.close();
      throw e;
    }
    return new Session(url, sessionGeneration, connection);
  }
}
