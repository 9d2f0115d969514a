package dev.fencecache.postgres;

import dev.fencecache.core.data.Key;
import dev.fencecache.core.runtime.Clock;
import dev.fencecache.postgres.RowQuery.Behind;
import dev.fencecache.postgres.RowQuery.Blocked;
import dev.fencecache.postgres.RowQuery.Result;
import dev.fencecache.postgres.jdbc.Sql;
import dev.fencecache.postgres.jdbc.SqlExecutor;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Schedules the {@link ListingBypass} of each key. A key has at most one running join, and all its
 * waiting reads share the next one, so an expensive key takes one connection at any read rate.
 * {@link ReadAdmission} limits the wait. Confined to the event loop.
 */
final class BypassQueue {
  private static final int MAX_QUERY_COUNT = 4;
  private static final int MAX_READ_COUNT = 8192;
  private static final String REFUSAL_CAUSE = "too many reads await its join";

  /** The reads that wait for a key's next join. */
  private static final class Request {
    final Behind target;
    final long firstArrivalNanos;
    final List<Consumer<Result>> handlers = new ArrayList<>();
    long lastArrivalNanos;

    Request(Behind target, long arrivalNanos) {
      this.target = target;
      this.firstArrivalNanos = arrivalNanos;
    }
  }

  private final Clock clock;
  private final SqlExecutor executor;
  private final Map<Key, Request> requestsByKey = new LinkedHashMap<>();
  private final Set<Key> runningKeys = new HashSet<>();
  private int readCount;

  BypassQueue(Clock clock, SqlExecutor executor) {
    this.clock = clock;
    this.executor = executor;
  }

  /** Passes on {@code results} with the outcome of a join in place of each {@link Behind}. */
  void completeResults(List<Result> results, long arrivalNanos, Consumer<List<Result>> handler) {
    var completed = new ArrayList<>(results);
    for (int index = 0; index < results.size(); index++) {
      if (results.get(index) instanceof Behind target) {
        int resultIndex = index;
        addRead(
            target,
            arrivalNanos,
            result -> {
              completed.set(resultIndex, result);
              if (completed.stream().noneMatch(Behind.class::isInstance)) {
                handler.accept(completed);
              }
            });
      }
    }
    startQueries();
  }

  private void addRead(Behind target, long arrivalNanos, Consumer<Result> handler) {
    if (readCount >= MAX_READ_COUNT
        || (!requestsByKey.containsKey(target.key()) && isOverloaded())) {
      handler.accept(target.block(REFUSAL_CAUSE));
      return;
    }
    readCount++;
    Request request =
        requestsByKey.computeIfAbsent(target.key(), _ -> new Request(target, arrivalNanos));
    request.lastArrivalNanos = arrivalNanos;
    request.handlers.add(handler);
  }

  private boolean isOverloaded() {
    Request oldest = findNextRequest();
    return runningKeys.size() == MAX_QUERY_COUNT
        && oldest != null
        && ReadAdmission.isOverloaded(
            clock.readNanos() - oldest.firstArrivalNanos, requestsByKey.size(), MAX_QUERY_COUNT);
  }

  private @Nullable Request findNextRequest() {
    for (var entry : requestsByKey.entrySet()) {
      if (!runningKeys.contains(entry.getKey())) {
        return entry.getValue();
      }
    }
    return null;
  }

  private void startQueries() {
    while (runningKeys.size() < MAX_QUERY_COUNT) {
      Request request = findNextRequest();
      if (request == null) {
        return;
      }
      requestsByKey.remove(request.target.key());
      if (ReadAdmission.isExpired(clock.readNanos() - request.lastArrivalNanos)) {
        finishRequest(request, request.target.block(REFUSAL_CAUSE));
      } else {
        runningKeys.add(request.target.key());
        executor.submitTask(
            connection -> ListingBypass.readValue(connection, request.target),
            result -> finishQuery(request, result),
            exception -> {
              Blocked blocked = request.target.block(Sql.describeFailure(exception));
              if (Sql.hasState(exception, "55P03")) {
                failRequests(blocked);
              }
              finishQuery(request, blocked);
            });
      }
    }
  }

  /** The other keys of a locked listing would keep those of other listings waiting. */
  private void failRequests(Blocked blocked) {
    for (Request request : List.copyOf(requestsByKey.values())) {
      if (request.target.view().keyPrefix().equals(blocked.definition().keyPrefix())) {
        requestsByKey.remove(request.target.key());
        finishRequest(request, blocked);
      }
    }
  }

  private void finishQuery(Request request, Result result) {
    runningKeys.remove(request.target.key());
    finishRequest(request, result);
    startQueries();
  }

  private void finishRequest(Request request, Result result) {
    readCount -= request.handlers.size();
    request.handlers.forEach(handler -> handler.accept(result));
  }
}
