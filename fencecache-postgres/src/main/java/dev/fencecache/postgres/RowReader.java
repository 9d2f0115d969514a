package dev.fencecache.postgres;

import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.ErrorCode;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.RequestError;
import dev.fencecache.core.database.Callback;
import dev.fencecache.core.runtime.NodeContext;
import dev.fencecache.postgres.BatchLog.SequencedWrite;
import dev.fencecache.postgres.RowQuery.Blocked;
import dev.fencecache.postgres.RowQuery.Refused;
import dev.fencecache.postgres.RowQuery.Result;
import dev.fencecache.postgres.RowQuery.Sequenced;
import dev.fencecache.postgres.RowQuery.Unsequenced;
import dev.fencecache.postgres.RowQuery.Untracked;
import dev.fencecache.postgres.jdbc.Sql;
import dev.fencecache.postgres.jdbc.SqlExecutor;
import dev.fencecache.postgres.schema.Definition;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Merges concurrent reads into queries, and releases each answer once its writes have a position,
 * which also means that they are durable.
 *
 * <p>Reads share one queue, whose statements time out quickly. The reads of a table or view that is
 * locked or slow then move to a queue of their own, until that is empty. Confined to the event
 * loop.
 */
final class RowReader {
  private static final int MAX_KEYS_PER_QUERY = 128;
  private static final int SHARED_QUERY_COUNT = 4;
  private static final int SHARED_CAPACITY = 4096;

  private record Read(
      List<Key> keys,
      boolean isPrimary,
      boolean isRetry,
      Callback<List<@Nullable Answer>> callback) {
    void fail(ErrorCode code, String detail) {
      callback.onFailure(RequestError.of(code, detail));
    }

    /** Sends the reader of a standby to the primary. */
    void decline() {
      callback.onSuccess(Collections.nCopies(keys.size(), null));
    }
  }

  private final NodeContext context;
  private final SqlExecutor executor;
  private final Sequencer sequencer;
  private final CatalogCache catalogCache;
  private final ReadQueue sharedQueue;
  private final RowQuery isolatedQuery;
  private final RecentRefusals refusals;
  private final Map<String, ReadQueue> isolatedQueuesByPrefix = new HashMap<>();

  RowReader(
      NodeContext context, SqlExecutor executor, Sequencer sequencer, CatalogCache catalogCache) {
    this.context = context;
    this.executor = executor;
    this.sequencer = sequencer;
    this.catalogCache = catalogCache;
    refusals = new RecentRefusals(context.getClock());
    sharedQueue =
        new ReadQueue(
            new RowQuery(catalogCache, Duration.ofMillis(2), Duration.ofSeconds(1)),
            SHARED_QUERY_COUNT,
            SHARED_CAPACITY);
    isolatedQuery = new RowQuery(catalogCache, Duration.ofSeconds(1), Duration.ofSeconds(10));
  }

  void readRows(List<Key> keys, boolean isPrimary, Callback<List<@Nullable Answer>> callback) {
    enqueueRead(new Read(keys, isPrimary, false, callback));
  }

  /** Returns the error of a read that would fail at once, or null. */
  @Nullable RequestError findRefusal(List<Key> keys) {
    if (refusals.isEmpty() && isolatedQueuesByPrefix.isEmpty()) {
      return null;
    }
    for (Key key : keys) {
      Definition definition = catalogCache.getCatalog().findDefinition(key);
      if (definition != null) {
        ReadQueue queue = isolatedQueuesByPrefix.get(definition.keyPrefix());
        RequestError error =
            queue != null && queue.isFull()
                ? RequestError.of(ErrorCode.UNAVAILABLE, describeFullQueue(definition))
                : refusals.findRefusal(definition.keyPrefix());
        if (error != null) {
          countEvent("postgres_failed_reads_total", definition);
          return error;
        }
      }
    }
    return null;
  }

  private static String describeFullQueue(Definition definition) {
    return definition.describeName() + " is locked or slow";
  }

  private void updateRefusals(Map<Key, Result> results) {
    results.forEach(
        (key, result) -> {
          if (result instanceof Refused(Definition definition, ErrorCode code, String detail)
              && definition != null
              && code == ErrorCode.NOT_SERVED) {
            refusals.addRefusal(definition.keyPrefix(), RequestError.of(code, detail));
          } else if (!refusals.isEmpty()) {
            Definition served = catalogCache.getCatalog().findDefinition(key);
            if (served != null) {
              refusals.removeRefusal(served.keyPrefix());
            }
          }
        });
  }

  private void enqueueRead(Read read) {
    for (Key key : read.keys) {
      Definition definition = catalogCache.getCatalog().findDefinition(key);
      countEvent("postgres_reads_total", definition);
      if (definition != null && isolatedQueuesByPrefix.containsKey(definition.keyPrefix())) {
        isolateRead(read, definition);
        return;
      }
    }
    if (!sharedQueue.isFull()) {
      sharedQueue.addRead(read);
    } else {
      read.fail(ErrorCode.OVERLOADED, "read_count=" + SHARED_CAPACITY + " reads await PostgreSQL");
    }
  }

  private void isolateRead(Read read, Definition definition) {
    ReadQueue queue =
        isolatedQueuesByPrefix.computeIfAbsent(
            definition
                .keyPrefix(), // On a standby, one waiting read suffices to notice the end of the
            // lock.
            _ -> new ReadQueue(isolatedQuery, 1, read.isPrimary ? MAX_KEYS_PER_QUERY : 0));
    if (!queue.isFull()) {
      queue.addRead(read);
    } else {
      failBlockedRead(read, new Blocked(definition, describeFullQueue(definition)));
    }
  }

  private void failBlockedRead(Read read, Blocked blocked) {
    countEvent("postgres_failed_reads_total", blocked.definition());
    if (read.isPrimary) {
      read.fail(ErrorCode.UNAVAILABLE, blocked.detail());
    } else {
      read.decline();
    }
  }

  private void handleResults(ReadQueue queue, Read read, List<Result> results) {
    for (Result result : results) {
      if (result instanceof Blocked blocked) {
        if (queue == sharedQueue) {
          isolateRead(read, blocked.definition());
        } else {
          failBlockedRead(read, blocked);
        }
        return;
      }
    }
    if (read.isPrimary) {
      sequencer.awaitSequencing(
          () -> results.stream().allMatch(this::isSettled),
          () -> completePrimaryRead(read, results),
          detail -> read.fail(ErrorCode.UNAVAILABLE, detail));
    } else {
      // A standby can show a write long before the primary does, so its position has no bound.
      // It can also lack a table that the primary has.
      var answers = new ArrayList<@Nullable Answer>();
      results.forEach(
          result -> answers.add(result instanceof Sequenced(Answer answer) ? answer : null));
      read.callback.onSuccess(answers);
    }
  }

  private static void handleFailure(Read read, SQLException exception) {
    // A recovery conflict, or a lock that the standby holds while it replays DDL.
    if (!read.isPrimary && Sql.hasState(exception, "40", "55P03")) {
      read.decline();
    } else {
      read.fail(ErrorCode.UNAVAILABLE, Sql.describeFailure(exception));
    }
  }

  /** Returns whether {@code result} needs no further round. */
  private boolean isSettled(Result result) {
    return result instanceof Sequenced
        || result instanceof Refused
        || (result instanceof Unsequenced row
            && sequencer.getLog().findWrite(row.key(), row.writeNumber()) != null);
  }

  private void completePrimaryRead(Read read, List<Result> results) {
    var answers = new ArrayList<@Nullable Answer>();
    for (Result result : results) {
      switch (result) {
        case Sequenced(Answer answer) -> answers.add(answer);
        case Unsequenced row
            when row.answer().historyId() == sequencer.getLog().getHead().historyId() ->
            answers.add(assignPosition(row));
        case Unsequenced _ -> {
          retryRead(read, "PostgreSQL started a new history during the read");
          return;
        }
        case Untracked(Definition definition) -> {
          retryRead(read, definition.describeName() + " was altered during the read");
          return;
        }
        case Refused refused -> {
          countEvent("postgres_failed_reads_total", refused.definition());
          read.fail(refused.code(), refused.detail());
          return;
        }
        case Blocked _ -> throw new IllegalStateException("result=" + result + " was not handled");
      }
    }
    read.callback.onSuccess(answers);
  }

  private void retryRead(Read read, String failureDetail) {
    if (read.isRetry) {
      read.fail(ErrorCode.UNAVAILABLE, failureDetail);
    } else {
      context.getMetrics().getCounter("postgres_read_retries_total").add(1);
      enqueueRead(new Read(read.keys, true, true, read.callback));
    }
  }

  private Answer assignPosition(Unsequenced row) {
    Answer answer = row.answer();
    SequencedWrite write = sequencer.getLog().findWrite(row.key(), row.writeNumber());
    long validFrom = write == null ? sequencer.getLog().getHead().position() : write.position();
    long validThrough = write != null && write.isLast() ? validFrom : answer.validThrough();
    return new Answer(
        answer.historyId(), answer.value(), answer.version(), validFrom, validThrough);
  }

  private void countEvent(String metricName, @Nullable Definition definition) {
    if (definition != null) {
      context
          .getMetrics()
          .getCounter(metricName, TableMonitor.createLabel(definition.keyPrefix()))
          .add(1);
    }
  }

  private final class ReadQueue {
    private final RowQuery query;
    private final int maxQueryCount;
    private final int capacity;
    private final ArrayDeque<Read> reads = new ArrayDeque<>();
    private int queryCount;

    ReadQueue(RowQuery query, int maxQueryCount, int capacity) {
      this.query = query;
      this.maxQueryCount = maxQueryCount;
      this.capacity = capacity;
    }

    boolean isIdle() {
      return queryCount == 0 && reads.isEmpty();
    }

    boolean isFull() {
      return !isIdle() && reads.size() >= capacity;
    }

    void addRead(Read read) {
      if (reads.isEmpty()) {
        context.execute(this::startQueries);
      }
      reads.add(read);
    }

    private void startQueries() {
      while (!reads.isEmpty() && queryCount < maxQueryCount) {
        var merged = new ArrayList<Read>();
        var keys = new ArrayList<Key>();
        while (!reads.isEmpty() && keys.size() < MAX_KEYS_PER_QUERY) {
          merged.add(reads.removeFirst());
          keys.addAll(merged.getLast().keys);
        }
        queryCount++;
        executor.submitTask(
            connection -> {
              if (merged.stream().anyMatch(Read::isRetry)) {
                catalogCache.reloadCatalog(connection);
              }
              return query.readRows(connection, keys);
            },
            results -> {
              finishQuery();
              updateRefusals(results);
              for (Read read : merged) {
                handleResults(
                    this,
                    read,
                    read.keys.stream()
                        .map(key -> Objects.requireNonNull(results.get(key)))
                        .toList());
              }
            },
            exception -> {
              finishQuery();
              merged.forEach(read -> handleFailure(read, exception));
            });
      }
    }

    private void finishQuery() {
      queryCount--;
      startQueries();
      isolatedQueuesByPrefix.values().removeIf(ReadQueue::isIdle);
    }
  }
}
