package dev.fencecache.workload.postgres;

import dev.fencecache.core.runtime.InjectedFaults;
import dev.fencecache.launcher.config.Deployment;
import dev.fencecache.launcher.process.Signals;
import dev.fencecache.postgres.jdbc.JdbcUrl;
import dev.fencecache.postgres.jdbc.Row;
import dev.fencecache.postgres.jdbc.Sql;
import dev.fencecache.postgres.local.LocalServer;
import dev.fencecache.workload.log.FaultLog.EndedHistory;
import dev.fencecache.workload.log.RunClock;
import dev.fencecache.workload.process.ClusterNode;
import dev.fencecache.workload.process.ManagedProcess;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/**
 * An origin and the PostgreSQL server beside it, which are killed and paused together. Network
 * faults and {@code wipe} affect only the origin.
 */
final class PostgresNode implements ManagedProcess {
  private static final Duration PROMOTION_DETECTION_TIME = Duration.ofMillis(500);
  private static final Duration PROMOTION_TIMEOUT = Duration.ofMinutes(1);
  private static final Duration PROMOTION_POLL_INTERVAL = Duration.ofMillis(20);

  private static final String HISTORY_QUERY =
      "SELECT history_id FROM fencecache.batch ORDER BY position DESC LIMIT 1";

  private static final String CHECKPOINT_QUERY =
      "SELECT extract(epoch FROM checkpoint_time)::bigint AS seconds FROM pg_control_checkpoint()";

  /**
   * A commit takes its timestamp before it writes its WAL record, so every commit that was complete
   * at the last replayed timestamp has been replayed too. The same holds for a checkpoint.
   */
  private static final String REPLAY_AGE_QUERY =
      """
      SELECT ceil(1e6 * extract(epoch FROM clock_timestamp() - coalesce(
        pg_last_xact_replay_timestamp(), to_timestamp(?))))::bigint
        AS age_micros
      """;

  private final ManagedProcess origin;
  private final LocalServer server;
  private final Deployment deployment;

  /** Includes the server processes that have exited since the origin started. */
  private final Map<Long, Long> cpuNanosByPid = new ConcurrentHashMap<>();

  private boolean isPaused;
  private long requestedLagMillis;
  private long appliedLagMillis;

  PostgresNode(ManagedProcess origin, LocalServer server, Deployment deployment) {
    this.origin = origin;
    this.server = server;
    this.deployment = deployment;
  }

  @Override
  public String getId() {
    return origin.getId();
  }

  @Override
  public String getRole() {
    return origin.getRole();
  }

  @Override
  public boolean isAlive() {
    return origin.isAlive();
  }

  @Override
  public void killProcess(boolean wipe) {
    origin.killProcess(wipe);
    setServerPaused(false);
    server.crash();
    cpuNanosByPid.clear();
  }

  @Override
  public void restartProcess() {
    server.launch();
    origin.restartProcess();
    try {
      server.start();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    applyLag();
  }

  @Override
  public void setPaused(boolean paused) {
    origin.setPaused(paused);
    setServerPaused(paused);
    applyLag();
  }

  @Override
  public void setFaults(InjectedFaults faults) {
    origin.setFaults(faults);
    requestedLagMillis = faults.replicaLagMillis();
    applyLag();
  }

  @Override
  public List<EndedHistory> promoteReplica(RunClock clock) {
    try (Connection connection = server.openConnection()) {
      long historyId = queryStandby(connection, HISTORY_QUERY).getLong("history_id");
      JdbcUrl oldPrimaryUrl = new JdbcUrl(SqlWriter.readPrimaryUrl(deployment.secrets()));
      long lossStartMicros =
          promoteServer(
              connection, clock, () -> SqlWriter.redirectWriters(deployment, server.getUrl()));
      // The old primary keeps running, so its origin must have seen the promotion by now.
      LockSupport.parkNanos(PROMOTION_DETECTION_TIME.toNanos());
      Sql.runStatements(connection, "SELECT fencecache.confirm_primary()");
      return Stream.concat(
              Stream.of(new EndedHistory(historyId, lossStartMicros)),
              findHistoryId(oldPrimaryUrl)
                  .filter(id -> id != historyId)
                  .map(id -> new EndedHistory(id, Long.MIN_VALUE))
                  .stream())
          .toList();
    } catch (SQLException e) {
      throw new IllegalStateException(
          "node_id=" + getId() + " was not promoted: " + e.getMessage(), e);
    }
  }

  @Override
  public CompletableFuture<Optional<Sample>> requestSample() {
    return origin.requestSample().thenApply(sample -> sample.map(this::addServerCpuTime));
  }

  @Override
  public long measureDiskBytes() {
    return ClusterNode.measureDirectory(server.getDirectory());
  }

  @Override
  public void close() {
    setServerPaused(false);
    origin.close();
  }

  /** Returns the time on {@code clock} from which the promoted server may lack commits. */
  static long promoteServer(Connection connection, RunClock clock, Runnable onPromotion)
      throws SQLException {
    // The promotion starts a checkpoint, whose time is no bound on the replayed commits.
    long checkpointSeconds = queryStandby(connection, CHECKPOINT_QUERY).getLong("seconds");
    // A statement that waited for the promotion would hold a snapshot, for which the replay waits.
    long startNanos = System.nanoTime();
    queryStandby(connection, "SELECT CASE WHEN pg_is_in_recovery() THEN pg_promote(false) END");
    while (queryStandby(connection, "SELECT pg_is_in_recovery()").isTrue("pg_is_in_recovery")) {
      if (System.nanoTime() - startNanos > PROMOTION_TIMEOUT.toNanos()) {
        throw new SQLException("the recovery did not end within timeout=" + PROMOTION_TIMEOUT);
      }
      LockSupport.parkNanos(PROMOTION_POLL_INTERVAL.toNanos());
    }
    onPromotion.run();
    return clock.readMicros()
        - Sql.queryRow(connection, REPLAY_AGE_QUERY, checkpointSeconds).getLong("age_micros");
  }

  /** Repeats {@code query} if the replay cancels it. */
  private static Row queryStandby(Connection connection, String query) throws SQLException {
    while (true) {
      try {
        return Sql.queryRow(connection, query);
      } catch (SQLException e) {
        if (!Sql.hasState(e, "40")) {
          throw e;
        }
      }
    }
  }

  private static Optional<Long> findHistoryId(JdbcUrl url) {
    try (Connection connection = url.openConnection(Duration.ofSeconds(10))) {
      return Optional.of(
          Sql.queryRow(connection, "SELECT id FROM fencecache.history").getLong("id"));
    } catch (SQLException e) {
      return Optional.empty();
    }
  }

  private Sample addServerCpuTime(Sample sample) {
    for (ProcessHandle process : server.listProcesses()) {
      process
          .info()
          .totalCpuDuration()
          .ifPresent(time -> cpuNanosByPid.put(process.pid(), time.toNanos()));
    }
    long serverNanos = cpuNanosByPid.values().stream().mapToLong(Long::longValue).sum();
    return new Sample(
        sample.pid(), sample.cpuNanos() + serverNanos, sample.residentBytes(), sample.metrics());
  }

  private void setServerPaused(boolean paused) {
    if (paused != isPaused) {
      isPaused = paused;
      if (paused) {
        // A running postmaster could start a process that the list below lacks.
        server.listProcesses().stream().limit(1).forEach(Signals::pauseProcess);
      }
      server.listProcesses().forEach(paused ? Signals::pauseProcess : Signals::resumeProcess);
    }
  }

  private void applyLag() {
    if (requestedLagMillis != appliedLagMillis && !isPaused && !server.listProcesses().isEmpty()) {
      server.changeSetting("recovery_min_apply_delay", requestedLagMillis + "ms");
      appliedLagMillis = requestedLagMillis;
    }
  }
}
