package dev.fencecache.postgres.failover;

import dev.fencecache.core.runtime.ClockReading;
import dev.fencecache.core.runtime.NodeContext;
import dev.fencecache.postgres.failover.Observation.Failure;
import dev.fencecache.postgres.failover.Observation.Reply;
import dev.fencecache.postgres.jdbc.Row;
import dev.fencecache.postgres.jdbc.Sql;
import dev.fencecache.postgres.jdbc.SqlExecutor;
import dev.fencecache.postgres.jdbc.SqlExecutor.Task;
import java.net.SocketTimeoutException;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLTimeoutException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Polls every listed instance, and adds the results to the {@link Observations}. It stores the
 * {@link Successor} in a replaced server, for the origins and commands that have not seen it.
 * Confined to the event loop, except for {@link #removeListener} and {@link #close}.
 */
public final class InstanceMonitor implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(InstanceMonitor.class);

  static final Duration POLL_INTERVAL = Duration.ofMillis(200);
  static final Duration POLL_TIMEOUT = Duration.ofSeconds(1);

  /** A poll of an endpoint includes a login. */
  private static final Duration ENDPOINT_TIMEOUT = Duration.ofSeconds(2);

  /** While calls use an endpoint, {@link #renewEndpointLease} polls it more often. */
  private static final Duration IDLE_ENDPOINT_INTERVAL = Duration.ofSeconds(1);

  private static final String PRIMARY_QUERY =
      Sql.wrapInTransaction(
          "SELECT *, fencecache.needs_confirmation() FROM (%s) server"
              .formatted(PrimaryStatus.QUERY),
          "lock_timeout=100ms");

  /** Runs after each observation has been added. */
  public interface Listener {
    /**
     * Handles a poll of {@code instance}.
     *
     * @param replacedNanos the connections from before this time lead to a server that has since
     *     restarted or been replaced
     */
    void onObservation(Instance instance, Observation observation, long replacedNanos);
  }

  private final NodeContext context;
  private final Task<Optional<ReplicaList>> replicaLoader;
  private final ProblemReporter reporter;
  private final Observations observations;
  private final List<Poller> pollers;
  private final List<Listener> listeners = new CopyOnWriteArrayList<>();

  /**
   * Creates a monitor.
   *
   * @param replicaLoader reads each server's member list once. An origin that starts from an old
   *     file may find no primary through which it could adopt the list.
   */
  public InstanceMonitor(
      NodeContext context,
      List<Instance> instances,
      Task<Optional<ReplicaList>> replicaLoader,
      ProblemReporter reporter) {
    this.context = context;
    this.replicaLoader = replicaLoader;
    this.reporter = reporter;
    this.observations = new Observations(instances);
    this.pollers = instances.stream().map(Poller::new).toList();
  }

  public Observations getObservations() {
    return observations;
  }

  public void start() {
    pollInstances();
    context.scheduleRepeating(POLL_INTERVAL.toNanos(), () -> pollers.forEach(Poller::pollIfDue));
  }

  /** See {@link Observations#adoptReplicas}. */
  public void adoptReplicas(ReplicaList replicas) {
    observations.adoptReplicas(replicas);
    reporter.setOutdatedReplicas(observations.describeOutdatedReplicas());
    for (Poller poller : pollers) {
      if (!observations.isListed(poller.instance)) {
        poller.executor.stopPooling();
      }
    }
  }

  public void addListener(Listener listener) {
    listeners.add(listener);
  }

  public void removeListener(Listener listener) {
    listeners.remove(listener);
  }

  /**
   * Makes a poll of each instance start after this call, as soon as the one in flight has ended.
   */
  public void pollInstances() {
    pollers.forEach(Poller::requestPoll);
  }

  /** Polls a writer endpoint before the last poll is too old for a call. */
  public void renewEndpointLease() {
    for (Poller poller : pollers) {
      if (poller.isEndpoint && poller.startedAt.isOlderThan(POLL_INTERVAL, context.getClock())) {
        poller.startPoll();
      }
    }
  }

  @Override
  public void close() {
    pollers.forEach(poller -> poller.executor.close());
  }

  /** Runs on a JDBC thread. */
  static Reply fetchReply(Connection connection, ClockReading startedAt) throws SQLException {
    ServerStatus status = ServerStatus.fetch(connection);
    Row row = status.isStandby() || !status.isInstalled() ? null : findPrimaryRow(connection);
    return row == null
        ? new Reply(startedAt, status, null, false)
        : new Reply(
            startedAt, status, PrimaryStatus.decodeRow(row), row.isTrue("needs_confirmation"));
  }

  /** A locked, outdated or empty table must not hide that the server accepts writes. */
  private static @Nullable Row findPrimaryRow(Connection connection) throws SQLException {
    try {
      return Sql.queryRows(connection, PRIMARY_QUERY).stream().findFirst().orElse(null);
    } catch (SQLException e) {
      Sql.runStatements(connection, "ROLLBACK");
      return null;
    }
  }

  private final class Poller {
    private final Instance instance;
    private final boolean isEndpoint;
    private final SqlExecutor executor;

    /** The start of the latest poll. */
    private ClockReading startedAt = ClockReading.of(context.getClock());

    private long replacedNanos = startedAt.nanos();
    private boolean isPolling;
    private boolean isRequested;
    private boolean isStoringSuccessor;
    private volatile boolean hasLoadedReplicas;

    Poller(Instance instance) {
      this.instance = instance;
      isEndpoint = instance.kind() == Instance.Kind.WRITER_ENDPOINT;
      executor =
          new SqlExecutor(instance.url(), isEndpoint ? ENDPOINT_TIMEOUT : POLL_TIMEOUT, context);
      if (isEndpoint) {
        executor.stopPooling();
      }
    }

    void pollIfDue() {
      ServerStatus status = observations.findStatus(instance.nodeId());
      if (!isEndpoint
          || status == null
          || status.isStandby()
          || startedAt.isOlderThan(IDLE_ENDPOINT_INTERVAL, context.getClock())) {
        startPoll();
      }
    }

    void requestPoll() {
      isRequested = true;
      startPoll();
    }

    void startPoll() {
      if (isPolling || !observations.isListed(instance)) {
        return;
      }
      isPolling = true;
      isRequested = false;
      ClockReading pollStart = ClockReading.of(context.getClock());
      startedAt = pollStart;
      executor.submitTask(
          connection -> {
            Reply reply = fetchReply(connection, pollStart);
            if (!hasLoadedReplicas && reply.status().isInstalled()) {
              loadReplicas(connection);
            }
            return reply;
          },
          this::finishPoll,
          exception ->
              finishPoll(
                  new Failure(
                      pollStart,
                      Sql.describeFailure(exception),
                      exception instanceof SQLTimeoutException
                          || exception.getCause() instanceof SocketTimeoutException)));
    }

    /** Runs on a JDBC thread. The event loop adopts the list before it gets the poll's reply. */
    private void loadReplicas(Connection connection) throws SQLException {
      try {
        replicaLoader.run(connection).ifPresent(list -> context.execute(() -> adoptReplicas(list)));
        hasLoadedReplicas = true;
      } catch (SQLException e) {
        // A locked table must not hide the server's role. The next poll tries again.
        Sql.runStatements(connection, "ROLLBACK");
      }
    }

    /** After a failure, the next poll tries again. */
    private void storeSuccessor(PrimaryStatus primary) {
      Term term = primary.term();
      Successor successor = observations.findSuccessorToStore(primary);
      if (term == null
          || successor == null
          || isStoringSuccessor
          || !observations.isListed(instance)) {
        return;
      }
      isStoringSuccessor = true;
      executor.submitTask(
          connection -> {
            successor.store(connection, term, primary.storedSuccessor());
            return successor;
          },
          _ -> isStoringSuccessor = false,
          exception -> {
            isStoringSuccessor = false;
            LOGGER.debug(
                "Storing successor={} in instance={} failed", successor, instance.url(), exception);
          });
    }

    private void finishPoll(Observation observation) {
      Observation previous = observations.findObservation(instance.nodeId());
      ServerStatus previousStatus = observations.findLastStatus(instance.nodeId());
      if (previous != null
          && previousStatus != null
          && observation instanceof Reply reply
          && !reply.status().startTime().equals(previousStatus.startTime())) {
        replacedNanos = previous.startedAt().nanos();
      }
      observations.addObservation(instance, observation);
      if (observation instanceof Reply reply && reply.primary() != null) {
        storeSuccessor(reply.primary());
      }
      isPolling = false;
      listeners.forEach(listener -> listener.onObservation(instance, observation, replacedNanos));
      if (isRequested) {
        startPoll();
      }
    }
  }
}
