package dev.fencecache.server.origin;

import static java.util.Objects.requireNonNull;

import dev.fencecache.core.data.ErrorCode;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.data.RequestError;
import dev.fencecache.core.database.Callback;
import dev.fencecache.core.database.Database;
import dev.fencecache.core.database.DatabaseState;
import dev.fencecache.core.link.ProbeSource;
import dev.fencecache.core.runtime.NodeContext;
import dev.fencecache.core.runtime.Timer;
import java.time.Duration;
import java.util.Comparator;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Delays reads until the database has reached their floors. Confined to the event loop. */
final class FloorWaiter {
  // An inexact position is at most two probes ahead of the database. One that this many probes
  // cannot reach was never handed out.
  private static final int MAX_PROBE_COUNT = 4;
  private static final long PRIMARY_APPLY_TIMEOUT_NANOS = Duration.ofSeconds(1).toNanos();

  private final NodeContext context;
  private final Database database;
  private final RequestGate gate;
  private final ProbeSource probeSource;
  private final NavigableMap<WaiterId, Waiter> waiters =
      new TreeMap<>(Comparator.comparingLong(WaiterId::floor).thenComparingLong(WaiterId::index));
  private long waiterCount;

  private record WaiterId(long floor, long index) {}

  private record Waiter(Runnable onReached, Consumer<RequestError> onFailure, Timer timeout) {}

  FloorWaiter(NodeContext context, Database database, RequestGate gate, ProbeSource probeSource) {
    this.context = context;
    this.database = database;
    this.gate = gate;
    this.probeSource = probeSource;
  }

  /** A replica waits up to {@code maxWaitNanos}; the primary probes until it is at the floor. */
  void awaitFloor(
      LogPosition floor, long maxWaitNanos, Runnable onReached, Consumer<RequestError> onFailure) {
    DatabaseState state = database.getState();
    if (state.mode() == DatabaseState.Mode.PRIMARY && state.position() < floor.position()) {
      advancePrimary(floor, MAX_PROBE_COUNT - 1, onReached, onFailure);
    } else {
      awaitPosition(floor, maxWaitNanos, onReached, onFailure);
    }
  }

  /** Resumes the reads whose floor the database has reached. */
  void releaseWaiters() {
    long position = database.getState().position();
    while (!waiters.isEmpty() && waiters.firstKey().floor() <= position) {
      Waiter waiter = waiters.pollFirstEntry().getValue();
      waiter.timeout().cancel();
      waiter.onReached().run();
    }
    if (!waiters.isEmpty()) {
      database.refreshState();
    }
  }

  void failWaiters(RequestError error) {
    while (!waiters.isEmpty()) {
      failWaiter(waiters.firstKey(), error);
    }
  }

  private void advancePrimary(
      LogPosition floor, int retryCount, Runnable onReached, Consumer<RequestError> onFailure) {
    context.getMetrics().getCounter("floor_probes_total").increment();
    probeSource.probe(
        Callback.of(
            probe -> {
              long distance = floor.position() - probe.position();
              RequestError mismatch = gate.checkHistory(floor.historyId());
              if (mismatch != null) {
                onFailure.accept(mismatch);
              } else if (distance <= 0) {
                awaitPosition(floor, PRIMARY_APPLY_TIMEOUT_NANOS, onReached, onFailure);
              } else if (distance <= retryCount) {
                advancePrimary(floor, retryCount - 1, onReached, onFailure);
              } else {
                onFailure.accept(
                    gate.createError(
                        ErrorCode.INVALID_REQUEST, "never handed out floor=" + floor.position()));
              }
            },
            onFailure));
  }

  private void awaitPosition(
      LogPosition floor, long maxWaitNanos, Runnable onReached, Consumer<RequestError> onFailure) {
    if (database.getState().position() >= floor.position()) {
      onReached.run();
    } else if (maxWaitNanos <= 0) {
      onFailure.accept(createBehindError(floor));
    } else {
      context.getMetrics().getCounter("floor_waits_total").increment();
      var id = new WaiterId(floor.position(), waiterCount++);
      Timer timeout =
          context.schedule(maxWaitNanos, () -> failWaiter(id, createBehindError(floor)));
      waiters.put(id, new Waiter(onReached, onFailure, timeout));
      database.refreshState();
    }
  }

  private void failWaiter(WaiterId id, RequestError error) {
    Waiter waiter = requireNonNull(waiters.remove(id));
    waiter.timeout().cancel();
    waiter.onFailure().accept(error);
  }

  private RequestError createBehindError(LogPosition floor) {
    return gate.createError(ErrorCode.BEHIND, "has not reached floor=" + floor.position());
  }
}
