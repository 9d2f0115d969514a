package dev.fencecache.postgres.failover;

import dev.fencecache.core.runtime.ClockReading;
import dev.fencecache.core.runtime.NodeContext;
import dev.fencecache.postgres.jdbc.JdbcUrl;
import dev.fencecache.postgres.jdbc.Sql;
import dev.fencecache.postgres.jdbc.SqlExecutor;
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
  private static final Duration LEASE_DURATION = Duration.ofSeconds(2);
  private static final Duration RENEWAL_INTERVAL = Duration.ofMillis(500);

  /** Adds the time for which a node caches a DNS answer. */
  static final Duration CONFIRMATION_DELAY = LEASE_DURATION.plusSeconds(1);

  private record Lease(String startTime, ClockReading requestedAt) {}

  private final NodeContext context;
  private final SqlExecutor executor;
  private List<Consumer<String>> waiters = new ArrayList<>();
  private @Nullable Lease lease;
  private long movedAtNanos;
  private boolean isRenewing;

  EndpointMonitor(NodeContext context, JdbcUrl url) {
    this.context = context;
    this.executor = new SqlExecutor(url, LEASE_DURATION, context);
    this.movedAtNanos = context.getClock().readNanos();
    executor.stopPooling();
  }

  /** Connections that were opened before this time can lead to a former server. */
  long getMovedAtNanos() {
    return movedAtNanos;
  }

  /**
   * Verifies that the server with {@code startTime} has the lease.
   *
   * @param handler receives null on success, and otherwise the reason
   */
  void verifyServer(String startTime, Consumer<@Nullable String> handler) {
    if (!hasLease(startTime, RENEWAL_INTERVAL)) {
      renewLease(startTime);
    }
    if (hasLease(startTime, LEASE_DURATION)) {
      handler.accept(null);
    } else {
      waiters.add(problem -> handler.accept(hasLease(startTime, LEASE_DURATION) ? null : problem));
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

  private void renewLease(String expectedStartTime) {
    if (isRenewing) {
      return;
    }
    isRenewing = true;
    ClockReading requestedAt = ClockReading.of(context.getClock());
    executor.submitTask(
        ServerStatus::fetch,
        status -> {
          lease = new Lease(status.startTime(), requestedAt);
          if (status.startTime().equals(expectedStartTime)) {
            finishRenewal("took more than timeout=" + LEASE_DURATION.toSeconds() + "s");
          } else {
            movedAtNanos = context.getClock().readNanos();
            finishRenewal("led to another server");
          }
        },
        exception -> finishRenewal("failed: " + Sql.describeFailure(exception)));
  }

  /** {@code cause} is for the waiters whose server has no lease. */
  private void finishRenewal(String cause) {
    isRenewing = false;
    List<Consumer<String>> completed = waiters;
    waiters = new ArrayList<>();
    completed.forEach(waiter -> waiter.accept("a new connection to the writer endpoint " + cause));
  }
}
