package dev.fencecache.postgres.failover;

import dev.fencecache.core.runtime.Clock;
import dev.fencecache.core.runtime.ClockReading;
import dev.fencecache.postgres.failover.FailoverMachine.Decision;
import dev.fencecache.postgres.failover.FailoverMachine.State;
import dev.fencecache.postgres.failover.Observation.Failure;
import dev.fencecache.postgres.failover.Observation.Reply;
import dev.fencecache.postgres.jdbc.Sql;
import dev.fencecache.postgres.jdbc.SqlExecutor.Task;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Gives a command the decisions of an origin's {@link FailoverMachine}, with blocking polls and no
 * running node. Not thread-safe.
 */
public final class PrimaryLocator {
  /** A command's first login also loads the driver. */
  private static final Duration SOCKET_TIMEOUT = Duration.ofSeconds(3);

  static final Clock CLOCK =
      new Clock() {
        @Override
        public long readNanos() {
          return System.nanoTime();
        }

        @Override
        public long readWallMillis() {
          return System.currentTimeMillis();
        }
      };

  private record Poll(Instance instance, Observation observation, Optional<ReplicaList> replicas) {}

  private final Observations observations;
  private final @Nullable AsynchronousStandbys asynchronousStandbys;
  private final Task<Optional<ReplicaList>> replicaLoader;

  /** {@code replicaLoader} reads the member list that a server holds. */
  public PrimaryLocator(
      List<Instance> instances,
      @Nullable AsynchronousStandbys asynchronousStandbys,
      Task<Optional<ReplicaList>> replicaLoader) {
    this.observations = new Observations(instances);
    this.asynchronousStandbys = asynchronousStandbys;
    this.replicaLoader = replicaLoader;
  }

  /** Returns the instance that an origin would serve, or throws {@link IllegalStateException}. */
  public Instance findPrimary() {
    long calledAtNanos = CLOCK.readNanos();
    pollInstances(/* includesFailed= */ true);
    var problems = new ArrayList<String>();
    for (Instance instance : observations.getInstances()) {
      if (!instance.canServeAsPrimary()) {
        continue;
      }
      FailoverMachine machine = createMachine(instance);
      Observation observation = observations.findObservation(instance.nodeId());
      if (observation instanceof Reply reply) {
        machine.onRole(reply.status().isStandby(), reply.needsConfirmation());
        if (reply.primary() != null) {
          machine.onRound(reply.primary());
        }
      } else if (observation instanceof Failure failure) {
        machine.onFailure(failure.detail());
      }
      Decision decision = machine.decideProbe(calledAtNanos);
      if (decision.state() == State.PRIMARY) {
        return instance;
      } else if (decision.problem() != null) {
        problems.add(decision.describeProblem());
      }
    }
    throw new IllegalStateException(
        "no PostgreSQL primary is available: "
            + (problems.isEmpty() ? "each server is a standby" : String.join("; ", problems)));
  }

  /** Unlike an origin, a command also uses a server whose schema is missing or outdated. */
  static Reply fetchReply(Connection connection, ClockReading startedAt) throws SQLException {
    Reply reply = InstanceMonitor.fetchReply(connection, startedAt);
    return reply.status().isStandby() || reply.primary() != null
        ? reply
        : new Reply(startedAt, reply.status(), PrimaryStatus.fetchWithoutSchema(connection), false);
  }

  FailoverMachine createMachine(Instance instance) {
    return new FailoverMachine(instance, observations, asynchronousStandbys, CLOCK);
  }

  /**
   * Polls the instances concurrently, each on a new connection.
   *
   * @param includesFailed whether to wait for those whose last poll failed
   */
  void pollInstances(boolean includesFailed) {
    var futures = new ArrayList<CompletableFuture<Poll>>();
    for (Instance instance : observations.getInstances()) {
      boolean hasFailed = observations.findObservation(instance.nodeId()) instanceof Failure;
      if (includesFailed || !hasFailed) {
        Duration timeout = hasFailed ? InstanceMonitor.POLL_TIMEOUT : SOCKET_TIMEOUT;
        futures.add(
            CompletableFuture.supplyAsync(
                () -> pollInstance(instance, timeout), Thread::startVirtualThread));
      }
    }
    List<Poll> polls = futures.stream().map(CompletableFuture::join).toList();
    polls.forEach(poll -> poll.replicas.ifPresent(observations::adoptReplicas));
    polls.forEach(poll -> observations.addObservation(poll.instance, poll.observation));
  }

  private Poll pollInstance(Instance instance, Duration timeout) {
    ClockReading startedAt = ClockReading.of(CLOCK);
    try (Connection connection = instance.url().openConnection(timeout)) {
      Reply reply = fetchReply(connection, startedAt);
      return new Poll(
          instance,
          reply,
          reply.status().isInstalled() ? findReplicas(connection) : Optional.empty());
    } catch (SQLException e) {
      return new Poll(
          instance, new Failure(startedAt, Sql.describeFailure(e), false), Optional.empty());
    }
  }

  /** A locked table must not hide the server's role. */
  private Optional<ReplicaList> findReplicas(Connection connection) {
    try {
      return replicaLoader.run(connection);
    } catch (SQLException e) {
      return Optional.empty();
    }
  }
}
