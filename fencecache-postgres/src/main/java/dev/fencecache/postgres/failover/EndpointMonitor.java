package dev.fencecache.postgres.failover;

import dev.fencecache.core.runtime.ClockReading;
import dev.fencecache.core.runtime.NodeContext;
import dev.fencecache.postgres.jdbc.Sql;
import dev.fencecache.postgres.jdbc.SqlExecutor;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Tracks the server to which a writer endpoint leads. An open connection stays with its server when
 * the endpoint moves, so only a new one is evidence. It gives that server a lease, which the
 * confirmation of a promoted server waits out. Confined to the event loop, except for {@link
 * #close}.
 */
final class EndpointMonitor implements AutoCloseable {
  /** A successor that needs no confirmation adds this to the 4.5 s for which a probe is used. */
  private static final Duration LEASE_DURATION = Duration.ofMillis(300);

  private static final Duration RENEWAL_INTERVAL = Duration.ofMillis(200);
  private static final Duration SOCKET_TIMEOUT = Duration.ofSeconds(2);

  /** Outlasts the lease and the time for which a node caches a DNS answer. */
  static final Duration CONFIRMATION_DELAY = Duration.ofSeconds(3);

  /** Makes every origin's rounds fail on the server with the given start time. */
  private static final String MARK_REPLACED_SQL =
      Exclusion.wrapStatements(
          """
          UPDATE fencecache.history SET replaced_server_started_at = pg_postmaster_start_time()
           WHERE extract(epoch FROM pg_postmaster_start_time())::text = ?
          """);

  private record Lease(String startTime, ClockReading requestedAt) {}

  private record Waiter(WalPosition position, Consumer<@Nullable String> handler) {}

  private final NodeContext context;
  private final SqlExecutor executor;
  private final SqlExecutor statusExecutor;
  private final FailoverState.Store stateStore;

  private List<Waiter> waiters = new ArrayList<>();
  private @Nullable Lease lease;
  private long movedAtNanos;
  private boolean isRenewing;

  /** The connections of {@code statusExecutor} are closed whenever the lease changes its server. */
  EndpointMonitor(NodeContext context, SqlExecutor statusExecutor, FailoverState.Store stateStore) {
    this.stateStore = stateStore;
    this.statusExecutor = statusExecutor;
    this.context = context;
    this.executor = new SqlExecutor(statusExecutor.getUrl(), SOCKET_TIMEOUT, context);
    this.movedAtNanos = context.getClock().readNanos();
    executor.stopPooling();
  }

  /** Connections that were opened before this time can lead to a former server. */
  long getMovedAtNanos() {
    return movedAtNanos;
  }

  /**
   * Verifies that the server of {@code position} has the lease, or gets it after this call.
   *
   * @param handler receives null on success, and otherwise the reason
   */
  void verifyServer(WalPosition position, Consumer<@Nullable String> handler) {
    boolean hasLease = hasLease(position.startTime(), LEASE_DURATION);
    if (!hasLease) {
      waiters.add(new Waiter(position, handler));
    }
    if (!hasLease(position.startTime(), RENEWAL_INTERVAL)) {
      renewLease(position.startTime());
    }
    if (hasLease) {
      handler.accept(acceptServer(position));
    }
  }

  @Override
  public void close() {
    executor.close();
  }

  private boolean hasLease(String startTime, Duration maxAge) {
    return lease != null
        && lease.startTime.equals(startTime)
        && !lease.requestedAt.isOlderThan(maxAge, context.getClock());
  }

  /** Returns null, or the reason if a promoted server has been accepted since this one. */
  private @Nullable String acceptServer(WalPosition position) {
    FailoverState state = stateStore.getState();
    if (state.replacedStartTimes().contains(position.startTime())) {
      return "the writer endpoint led to a primary that a promoted server has replaced; reconnect any pooler,"
          + " or restart that primary to return to it";
    }
    if (!state.endpointStartTime().equals(position.startTime())) {
      stateStore.saveState(state.withEndpointPrimary(position));
    }
    return null;
  }

  private void renewLease(String expectedStartTime) {
    if (isRenewing) {
      return;
    }
    isRenewing = true;
    List<Waiter> earlierWaiters = waiters;
    waiters = new ArrayList<>();
    ClockReading requestedAt = ClockReading.of(context.getClock());
    executor.submitTask(
        this::fetchStartTime,
        startTime -> {
          if (lease != null && !startTime.equals(lease.startTime)) {
            statusExecutor.abortConnectionsOpenedBefore(context.getClock().readNanos());
          }
          if (!startTime.equals(expectedStartTime)) {
            movedAtNanos = context.getClock().readNanos();
          }
          lease = new Lease(startTime, requestedAt);
          finishRenewal(earlierWaiters, startTime, "led to another server");
        },
        exception ->
            finishRenewal(earlierWaiters, null, "failed: " + Sql.describeFailure(exception)));
  }

  /** Runs on a JDBC thread. */
  private String fetchStartTime(Connection connection) throws SQLException {
    String startTime = ServerStatus.fetch(connection).startTime();
    if (stateStore.getState().replacedStartTimes().contains(startTime)) {
      Sql.runStatements(connection, MARK_REPLACED_SQL, startTime);
    }
    return startTime;
  }

  /** {@code cause} is for those of {@code earlierWaiters} whose server lacks {@code startTime}. */
  private void finishRenewal(
      List<Waiter> earlierWaiters, @Nullable String startTime, String cause) {
    isRenewing = false;
    for (Waiter waiter : earlierWaiters) {
      waiter.handler.accept(
          waiter.position.startTime().equals(startTime)
              ? acceptServer(waiter.position)
              : "a new connection to the writer endpoint " + cause);
    }
    List<Waiter> laterWaiters = waiters;
    waiters = new ArrayList<>();
    laterWaiters.forEach(waiter -> verifyServer(waiter.position, waiter.handler));
  }
}
