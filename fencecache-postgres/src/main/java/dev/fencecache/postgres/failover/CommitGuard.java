package dev.fencecache.postgres.failover;

import dev.fencecache.core.runtime.ClockReading;
import dev.fencecache.postgres.failover.FailoverMachine.Decision;
import dev.fencecache.postgres.failover.FailoverMachine.State;
import dev.fencecache.postgres.failover.Observation.Reply;
import dev.fencecache.postgres.failover.ReplicationBarrier.Outcome;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Passes the transactions of a command's own connection through an origin's {@link
 * FailoverMachine#decideCommit} and {@link ReplicationBarrier}. Each method needs a connection in
 * auto-commit mode, and throws an {@link SQLException} with the refusal. Not thread-safe.
 */
public final class CommitGuard {
  /** Bounds the attribution of WAL senders, for which a new process has fewer polls per second. */
  private static final Duration DECISION_TIMEOUT = Duration.ofSeconds(10);

  private static final Duration POLL_DELAY = Duration.ofMillis(20);

  private final PrimaryLocator locator;
  private final Instance instance;
  private final FailoverMachine machine;
  private final ReplicationBarrier barrier = new ReplicationBarrier();

  /** As of the last {@link #checkNewCommit}. */
  private @Nullable PrimaryStatus checkedStatus;

  /** Creates the guard of a connection to {@code instance}, which {@code locator} lists. */
  public CommitGuard(PrimaryLocator locator, Instance instance) {
    this.locator = locator;
    this.instance = instance;
    this.machine = locator.createMachine(instance);
  }

  public Instance getInstance() {
    return instance;
  }

  /** Precedes a transaction. Throws if an origin would not start a commit. */
  public void checkNewCommit(Connection connection) throws SQLException {
    if (checkedStatus == null) {
      // Some refusals follow only from a poll, and must precede the transaction.
      locator.pollInstances(/* includesFailed= */ true);
    }
    PrimaryStatus status = updateMachine(connection);
    requireDecision(connection, status.hasSynchronousStandbys());
    if (checkedStatus == null) {
      // During a stall, the transaction would keep its locks until its wait is canceled.
      barrier.requireReplication(connection, status);
    }
    checkedStatus = status;
  }

  /** Follows the transaction's commit. Throws if an origin would not acknowledge it. */
  public void confirmCommit(Connection connection) throws SQLException {
    PrimaryStatus status = updateMachine(connection);
    if (checkedStatus == null || !checkedStatus.startTime().equals(status.startTime())) {
      throw new SQLException("the server was restarted or replaced during the transaction");
    }
    Outcome outcome = barrier.requireReplication(connection, status);
    locator.pollInstances(/* includesFailed= */ false);
    requireDecision(connection, outcome == Outcome.CONFIRMED);
  }

  private PrimaryStatus updateMachine(Connection connection) throws SQLException {
    Reply reply = PrimaryLocator.fetchReply(connection, ClockReading.of(PrimaryLocator.CLOCK));
    machine.onRole(reply.status().isStandby(), reply.needsConfirmation());
    if (reply.primary() == null) {
      throw new SQLException("instance=" + instance.url() + " is a standby");
    }
    machine.onRound(reply.primary());
    return reply.primary();
  }

  private void requireDecision(Connection connection, boolean isSynchronous) throws SQLException {
    long calledAtNanos = PrimaryLocator.CLOCK.readNanos();
    Decision decision = machine.decideCommit(calledAtNanos, isSynchronous);
    while ((decision.state() == State.CHECKING
            || (decision.state() == State.REFUSING && machine.needsWal()))
        && PrimaryLocator.CLOCK.readNanos() - calledAtNanos < DECISION_TIMEOUT.toNanos()) {
      if (machine.needsWal()) {
        ReplicationBarrier.writeWal(connection);
      }
      LockSupport.parkNanos(POLL_DELAY.toNanos());
      locator.pollInstances(/* includesFailed= */ true);
      decision = machine.decideCommit(calledAtNanos, isSynchronous);
    }
    if (decision.state() != State.PRIMARY) {
      throw new SQLException(decision.describeProblem());
    }
  }
}
