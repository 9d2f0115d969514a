package dev.fencecache.postgres.jdbc;

import dev.fencecache.core.runtime.NodeContext;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLTimeoutException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedDeque;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.postgresql.util.PSQLState;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs blocking JDBC tasks on pooled connections and reports to an event loop. It has no queue:
 * each caller limits its own tasks in flight. A failure to connect is reported at once and with its
 * cause. Thread-safe.
 */
public final class SqlExecutor implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(SqlExecutor.class);

  /** Firewalls and poolers drop idle connections without notice. */
  private static final Duration MAX_IDLE_TIME = Duration.ofMinutes(2);

  /**
   * Makes the server end a session, and so release its locks, 5 s after this process is paused in a
   * transaction or its host is lost. A pooler's sessions, which have another process id, are
   * shared.
   */
  private static final String SESSION_TIMEOUTS_SQL =
      Sql.wrapInTransaction(
          """
          SELECT set_config('idle_in_transaction_session_timeout', '5s', false),
                 set_config('tcp_user_timeout', '5s', false),
                 set_config('tcp_keepalives_idle', '2s', false),
                 set_config('tcp_keepalives_interval', '1s', false), %s, %s
           WHERE pg_backend_pid() = ?
          """
              .formatted(DatabaseNameCheck.COLUMNS, LoginSettingsCheck.COLUMN));

  /** Work that leaves no transaction open when it returns normally. */
  public interface Task<T> {
    T run(Connection connection) throws SQLException;
  }

  private enum TaskKind {
    PROBE,
    READ,
    OTHER
  }

  private record IdleConnection(Connection connection, long idleSinceNanos, boolean isOutdated) {}

  private final JdbcUrl url;
  private final Duration timeout;
  private final NodeContext context;
  private final PoolSizeCheck poolSizeCheck;
  private final DatabaseNameCheck nameCheck = new DatabaseNameCheck();
  private final LoginSettingsCheck settingsCheck = new LoginSettingsCheck();
  private final Map<Connection, Long> openedAtNanosByConnection = new ConcurrentHashMap<>();
  private final Map<Connection, ReadSession> readSessionsByConnection = new ConcurrentHashMap<>();
  private final ConcurrentLinkedDeque<IdleConnection> idleConnections =
      new ConcurrentLinkedDeque<>();
  private final ExecutorService threads =
      new ThreadPoolExecutor(
          0,
          Integer.MAX_VALUE,
          1,
          TimeUnit.MINUTES,
          new SynchronousQueue<>(),
          Thread.ofPlatform().daemon().name("postgres-", 1).factory(),
          new ThreadPoolExecutor.DiscardPolicy());

  private final AtomicReference<@Nullable PoolerReservation> idleReservation =
      new AtomicReference<>();
  private final AtomicReference<@Nullable IdleConnection> idleProbeConnection =
      new AtomicReference<>();
  private volatile boolean isPooling = true;
  private volatile boolean isBehindPooler;

  /** Creates an executor whose tasks fail after {@code timeout}, which includes a login. */
  public SqlExecutor(JdbcUrl url, Duration timeout, NodeContext context) {
    this.url = url;
    this.timeout = timeout;
    this.context = context;
    this.poolSizeCheck = new PoolSizeCheck(url);
  }

  public JdbcUrl getUrl() {
    return url;
  }

  /** Returns whether the latest login has reached a pooler. */
  public boolean isBehindPooler() {
    return isBehindPooler;
  }

  /** Runs {@code task}, then one of the handlers on the event loop, unless closed by then. */
  public <T> void submitTask(
      Task<T> task, Consumer<T> successHandler, Consumer<SQLException> failureHandler) {
    submitTask(task, /* isProbeTask= */ false, successHandler, failureHandler);
  }

  /**
   * Like the other form.
   *
   * @param isProbeTask whether the task recurs and probes depend on it. Such tasks share a
   *     connection that no other task takes or closes, because the server may grant no new one.
   *     Behind a pooler it is a {@link PoolerReservation}. They should not overlap.
   */
  public <T> void submitTask(
      Task<T> task,
      boolean isProbeTask,
      Consumer<T> successHandler,
      Consumer<SQLException> failureHandler) {
    startTask(task, isProbeTask ? TaskKind.PROBE : TaskKind.OTHER, successHandler, failureHandler);
  }

  /**
   * Like {@link #submitTask}, for a task that mostly runs {@link ReadTransaction}s, whose settings
   * its session can keep. It must run all other SQL through {@link Sql#runStatements}.
   */
  public <T> void submitReadTask(
      Task<T> task, Consumer<T> successHandler, Consumer<SQLException> failureHandler) {
    startTask(task, TaskKind.READ, successHandler, failureHandler);
  }

  private <T> void startTask(
      Task<T> task,
      TaskKind kind,
      Consumer<T> successHandler,
      Consumer<SQLException> failureHandler) {
    threads.execute(
        () -> {
          var deadline =
              new TaskDeadline(timeout, connection -> abandonTask(connection, failureHandler));
          Runnable completion;
          try {
            T result = runTask(task, kind, deadline);
            completion = () -> successHandler.accept(result);
          } catch (SQLException e) {
            completion = () -> failureHandler.accept(e);
          } catch (RuntimeException e) {
            LOGGER.error("A task on instance={} failed", url, e);
            completion = () -> failureHandler.accept(new SQLException(e.getMessage(), e));
          }
          if (deadline.tryCancel()) {
            reportCompletion(completion);
          }
        });
  }

  /**
   * Closes those connections without waiting for their server, whose host may be gone. Their tasks
   * fail as after a timeout.
   */
  public void abortConnectionsOpenedBefore(long limitNanos) {
    openedAtNanosByConnection.forEach(
        (connection, openedAtNanos) -> {
          if (openedAtNanos - limitNanos < 0) {
            abortConnection(connection);
          }
        });
  }

  /**
   * Called by a task that has found its server writable. Fails that task, and each later one, if
   * the server renamed the task's database while it was a standby.
   */
  public void verifyDatabaseNames(Connection connection) throws SQLException {
    nameCheck.expireResults();
    verifyDatabaseName(connection);
  }

  private void verifyDatabaseName(Connection connection) throws SQLException {
    if (nameCheck.isRenamed(connection)) {
      abortConnectionsOpenedBefore(context.getClock().readNanos());
      throw new SQLException(
          "the database of a session on instance=" + url + " has been renamed",
          PSQLState.CONNECTION_UNABLE_TO_CONNECT.getState());
    }
  }

  /** Closes the idle connections, and from now on each connection whose task has ended. */
  public void stopPooling() {
    isPooling = false;
    threads.execute(this::closeIdleConnections);
  }

  @Override
  public void close() {
    isPooling = false;
    threads.shutdown();
    closeIdleConnections();
  }

  private void reportCompletion(Runnable completion) {
    if (!threads.isShutdown()) {
      context.execute(completion);
    }
  }

  private void abandonTask(@Nullable Connection connection, Consumer<SQLException> failureHandler) {
    if (connection != null) {
      abortConnection(connection);
    }
    reportCompletion(() -> failureHandler.accept(createTimeoutException(connection != null)));
  }

  private SQLException createTimeoutException(boolean hasStarted) {
    return new SQLTimeoutException(
        "instance=%s did not answer within timeout_ms=%d".formatted(url, timeout.toMillis()),
        (hasStarted ? PSQLState.CONNECTION_FAILURE : PSQLState.CONNECTION_UNABLE_TO_CONNECT)
            .getState());
  }

  private void abortConnection(Connection connection) {
    idleConnections.removeIf(idle -> idle.connection.equals(connection));
    idleProbeConnection.updateAndGet(
        idle -> idle != null && idle.connection.equals(connection) ? null : idle);
    removeSession(connection);
    try {
      connection.abort(Thread::startVirtualThread);
    } catch (SQLException e) {
      LOGGER.debug("Aborting a connection to instance={} failed", url, e);
    }
  }

  private <T> T runTask(Task<T> task, TaskKind kind, TaskDeadline deadline) throws SQLException {
    boolean isProbeTask = kind == TaskKind.PROBE;
    long startNanos = System.nanoTime();
    closeUnusedReservation();
    boolean reservesServer = isProbeTask && isBehindPooler && poolSizeCheck.allowsReservation();
    PoolerReservation reservation = reservesServer ? idleReservation.getAndSet(null) : null;
    Connection connection =
        reservation != null
            ? reservation.getConnection()
            : isProbeTask ? acquireProbeConnection() : acquireConnection(kind);
    if (!deadline.tryStart(connection)) {
      // The next task uses it, so a server with slow logins is still reached.
      releaseConnection(connection, reservation, isProbeTask, /* isOutdated= */ false);
      throw createTimeoutException(false);
    }
    if (reservesServer && reservation == null) {
      reservation = new PoolerReservation(connection, url);
    }
    boolean isReusable = false;
    boolean hasCurrentSettings = false;
    try {
      hasCurrentSettings = settingsCheck.isCurrent(connection);
      verifyDatabaseName(connection);
      T result =
          reservation == null ? runOnSession(task, kind, connection) : reservation.runTask(task);
      isReusable = true;
      return result;
    } catch (SQLException e) {
      reservation = null;
      settingsCheck.recordFailure(connection);
      isReusable = tryRollback(connection);
      throw e;
    } finally {
      if (!deadline.tryCancel()) {
        // The network may have dropped the others too, unless they have answered meanwhile.
        closeConnection(connection);
        closeConnectionsIdleSince(startNanos);
      } else if (isReusable) {
        releaseConnection(connection, reservation, isProbeTask, !hasCurrentSettings);
      } else {
        // What broke one connection, such as a server restart, usually broke the others.
        closeConnection(connection);
        closeIdleConnections();
      }
    }
  }

  private <T> T runOnSession(Task<T> task, TaskKind kind, Connection connection)
      throws SQLException {
    ReadSession session = readSessionsByConnection.get(connection);
    if (session == null) {
      return task.run(connection);
    } else if (kind == TaskKind.READ) {
      return session.runReadTask(task);
    }
    session.resetSettings();
    return task.run(connection);
  }

  /** {@code isOutdated} is whether the session should be replaced for its login settings. */
  private void releaseConnection(
      Connection connection,
      @Nullable PoolerReservation reservation,
      boolean isProbeTask,
      boolean isOutdated) {
    var idle = new IdleConnection(connection, System.nanoTime(), isOutdated);
    if (reservation != null && !isOutdated) {
      if (!idleReservation.compareAndSet(null, reservation)) {
        closeConnection(connection);
      }
    } else if (!isProbeTask || isBehindPooler || !idleProbeConnection.compareAndSet(null, idle)) {
      idleConnections.addFirst(idle);
      if (isOutdated) {
        closeIdleConnections();
      }
    }
    if (!isPooling) {
      closeIdleConnections();
    }
  }

  /** Gives up an outdated session only once it has another. */
  private Connection acquireProbeConnection() throws SQLException {
    IdleConnection idle = idleProbeConnection.getAndSet(null);
    if (idle == null) {
      return acquireConnection(TaskKind.PROBE);
    } else if (!idle.isOutdated) {
      return idle.connection;
    }
    try {
      Connection replacement = openConnection();
      closeConnection(idle.connection);
      return replacement;
    } catch (SQLException e) {
      LOGGER.debug("Replacing the probes' session on instance={} failed", url, e);
      // The next check of its settings tries again.
      settingsCheck.recordFailure(idle.connection);
      return idle.connection;
    }
  }

  /** Prefers a session whose settings suit {@code kind}. */
  private @Nullable IdleConnection pollIdleConnection(TaskKind kind) {
    for (IdleConnection idle : idleConnections) {
      ReadSession session = readSessionsByConnection.get(idle.connection);
      boolean hasReadSettings = session != null && session.hasSettings();
      if (hasReadSettings == (kind == TaskKind.READ) && idleConnections.remove(idle)) {
        return idle;
      }
    }
    return idleConnections.pollFirst();
  }

  private Connection acquireConnection(TaskKind kind) throws SQLException {
    for (IdleConnection idle; (idle = pollIdleConnection(kind)) != null; ) {
      if (System.nanoTime() - idle.idleSinceNanos < MAX_IDLE_TIME.toNanos()) {
        return idle.connection;
      }
      closeConnection(idle.connection);
    }
    return openConnection();
  }

  private Connection openConnection() throws SQLException {
    List<String> earlierSettings = settingsCheck.getLatestSettings();
    Connection connection = url.openOriginConnection(timeout);
    openedAtNanosByConnection.put(connection, context.getClock().readNanos());
    try {
      List<Row> rows =
          Sql.queryRows(
              connection,
              SESSION_TIMEOUTS_SQL,
              connection.unwrap(PGConnection.class).getBackendPID());
      isBehindPooler = rows.isEmpty();
      for (Row row : rows) {
        readSessionsByConnection.put(connection, new ReadSession(connection));
        nameCheck.addSession(connection, row);
        settingsCheck.addSession(connection, earlierSettings, row);
      }
    } catch (SQLException e) {
      closeConnection(connection);
      throw e;
    }
    return connection;
  }

  private static boolean tryRollback(Connection connection) {
    try {
      Sql.runStatements(connection, "ROLLBACK");
      return true;
    } catch (SQLException e) {
      return false;
    }
  }

  /** A reservation outlasts the failure of other connections, which a full pool causes. */
  private void closeUnusedReservation() {
    PoolerReservation reservation = idleReservation.get();
    if (reservation != null
        && (!isPooling
            || reservation.isUnused()
            || !openedAtNanosByConnection.containsKey(reservation.getConnection()))
        && idleReservation.compareAndSet(reservation, null)) {
      closeConnection(reservation.getConnection());
    }
  }

  private void closeConnectionsIdleSince(long limitNanos) {
    for (IdleConnection idle : idleConnections) {
      if (idle.idleSinceNanos - limitNanos < 0 && idleConnections.remove(idle)) {
        closeConnection(idle.connection);
      }
    }
  }

  /** Keeps the connection of the probe tasks while the executor is pooling. */
  private void closeIdleConnections() {
    closeUnusedReservation();
    IdleConnection probeConnection = isPooling ? null : idleProbeConnection.getAndSet(null);
    if (probeConnection != null) {
      closeConnection(probeConnection.connection);
    }
    for (IdleConnection idle; (idle = idleConnections.pollFirst()) != null; ) {
      closeConnection(idle.connection);
    }
  }

  private void removeSession(Connection connection) {
    openedAtNanosByConnection.remove(connection);
    nameCheck.removeSession(connection);
    settingsCheck.removeSession(connection);
    readSessionsByConnection.remove(connection);
  }

  private void closeConnection(Connection connection) {
    removeSession(connection);
    try {
      connection.close();
    } catch (SQLException e) {
      LOGGER.debug("Closing a connection to instance={} failed", url, e);
    }
  }
}
