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
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Schedules the {@link ListingBypass} of each key. A key has at most one running join, and all its
 * waiting reads share the next one, so an expensive key takes one connection at any read rate.
 * Listings take turns, and {@link ReadAdmission} limits the wait of each, so that one listing's
 * backlog neither delays nor refuses the reads of another. Confined to the event loop.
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

  /** The waiting and running keys of one listing. */
  private static final class ListingQueue {
    final Map<Key, Request> requestsByKey = new LinkedHashMap<>();
    final Set<Key> runningKeys = new HashSet<>();

    @Nullable Request findNextRequest() {
      for (var entry : requestsByKey.entrySet()) {
        if (!runningKeys.contains(entry.getKey())) {
          return entry.getValue();
        }
      }
      return null;
    }
  }

  private final Clock clock;
  private final SqlExecutor executor;

  /** Has no idle queue. The listing that has started a join last comes last. */
  private final SequencedMap<String, ListingQueue> queuesByPrefix = new LinkedHashMap<>();

  private int queryCount;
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
    String prefix = target.view().keyPrefix();
    ListingQueue queue = queuesByPrefix.get(prefix);
    if (readCount >= MAX_READ_COUNT
        || (queue != null
            && !queue.requestsByKey.containsKey(target.key())
            && isOverloaded(queue))) {
      handler.accept(target.block(REFUSAL_CAUSE));
      return;
    }
    readCount++;
    Request request =
        queuesByPrefix
            .computeIfAbsent(prefix, _ -> new ListingQueue())
            .requestsByKey
            .computeIfAbsent(target.key(), _ -> new Request(target, arrivalNanos));
    request.lastArrivalNanos = arrivalNanos;
    request.handlers.add(handler);
  }

  private boolean isOverloaded(ListingQueue queue) {
    Request oldest = queue.findNextRequest();
    return queryCount == MAX_QUERY_COUNT
        && oldest != null
        && ReadAdmission.isOverloaded(
            clock.readNanos() - oldest.firstArrivalNanos,
            queue.requestsByKey.size(),
            MAX_QUERY_COUNT);
  }

  /** Prefers the listing with the fewest running joins, so that slow joins get no larger share. */
  private @Nullable Request findNextRequest() {
    Request next = null;
    int minRunningCount = Integer.MAX_VALUE;
    for (ListingQueue queue : queuesByPrefix.values()) {
      Request request = queue.findNextRequest();
      if (request != null && queue.runningKeys.size() < minRunningCount) {
        next = request;
        minRunningCount = queue.runningKeys.size();
      }
    }
    return next;
  }

  private void startQueries() {
    while (queryCount < MAX_QUERY_COUNT) {
      Request request = findNextRequest();
      if (request == null) {
        break;
      }
      String prefix = request.target.view().keyPrefix();
      ListingQueue queue = Objects.requireNonNull(queuesByPrefix.get(prefix));
      queue.requestsByKey.remove(request.target.key());
      if (ReadAdmission.isExpired(clock.readNanos() - request.lastArrivalNanos)) {
        finishRequest(request, request.target.block(REFUSAL_CAUSE));
      } else {
        queuesByPrefix.putLast(prefix, queue);
        startQuery(queue, request);
      }
    }
    queuesByPrefix
        .values()
        .removeIf(queue -> queue.requestsByKey.isEmpty() && queue.runningKeys.isEmpty());
  }

  private void startQuery(ListingQueue queue, Request request) {
    queryCount++;
    queue.runningKeys.add(request.target.key());
    executor.submitTask(
        connection -> ListingBypass.readValue(connection, request.target),
        result -> finishQuery(queue, request, result),
        exception -> {
          Blocked blocked = request.target.block(Sql.describeFailure(exception));
          if (Sql.hasState(exception, "55P03")) {
            failRequests(queue, blocked);
          }
          finishQuery(queue, request, blocked);
        });
  }

  /** Each other key of a locked listing would take a connection until its lock timeout. */
  private void failRequests(ListingQueue queue, Blocked blocked) {
    List<Request> requests = List.copyOf(queue.requestsByKey.values());
    queue.requestsByKey.clear();
    requests.forEach(request -> finishRequest(request, blocked));
  }

  private void finishQuery(ListingQueue queue, Request request, Result result) {
    queryCount--;
    queue.runningKeys.remove(request.target.key());
    finishRequest(request, result);
    startQueries();
  }

  private void finishRequest(Request request, Result result) {
    readCount -= request.handlers.size();
    request.handlers.forEach(handler -> handler.accept(result));
  }
}
