package dev.fencecache.postgres;

import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.ErrorCode;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.Limits;
import dev.fencecache.core.data.RequestError;
import dev.fencecache.core.database.Callback;
import dev.fencecache.core.runtime.NodeContext;
import dev.fencecache.postgres.BatchLog.SequencedWrite;
import dev.fencecache.postgres.RowQuery.Result;
import dev.fencecache.postgres.RowQuery.Sequenced;
import dev.fencecache.postgres.RowQuery.UnknownPrefix;
import dev.fencecache.postgres.RowQuery.Unsequenced;
import dev.fencecache.postgres.RowQuery.Untracked;
import dev.fencecache.postgres.jdbc.Sql;
import dev.fencecache.postgres.jdbc.SqlExecutor;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Merges concurrent reads into queries, and releases each answer once its write has a position,
 * which also means that it is durable. Confined to the event loop.
 */
final class RowReader {
  private static final int MAX_QUERY_COUNT = 4;
  private static final int MAX_KEYS_PER_QUERY = 128;
  private static final int MAX_QUEUED_READ_COUNT = 4096;

  private record Read(
      List<Key> keys,
      boolean isPrimary,
      boolean isRetry,
      Callback<List<@Nullable Answer>> callback) {
    void fail(ErrorCode code, String detail) {
      callback.onFailure(RequestError.of(code, detail));
    }
  }

  private final NodeContext context;
  private final SqlExecutor executor;
  private final Sequencer sequencer;
  private final CatalogCache catalogCache;
  private final RowQuery query;
  private final ArrayDeque<Read> queue = new ArrayDeque<>();
  private int queryCount;

  RowReader(
      NodeContext context, SqlExecutor executor, Sequencer sequencer, CatalogCache catalogCache) {
    this.context = context;
    this.executor = executor;
    this.sequencer = sequencer;
    this.catalogCache = catalogCache;
    this.query = new RowQuery(catalogCache);
  }

  void readRows(List<Key> keys, boolean isPrimary, Callback<List<@Nullable Answer>> callback) {
    enqueueRead(new Read(keys, isPrimary, false, callback));
  }

  private void enqueueRead(Read read) {
    if (queue.size() >= MAX_QUEUED_READ_COUNT) {
      read.fail(ErrorCode.OVERLOADED, "read_count=" + queue.size() + " reads await PostgreSQL");
      return;
    }
    if (queue.isEmpty()) {
      context.execute(this::startQueries);
    }
    queue.add(read);
  }

  private void startQueries() {
    while (!queue.isEmpty() && queryCount < MAX_QUERY_COUNT) {
      var reads = new ArrayList<Read>();
      var keys = new ArrayList<Key>();
      while (!queue.isEmpty() && keys.size() < MAX_KEYS_PER_QUERY) {
        reads.add(queue.removeFirst());
        keys.addAll(reads.getLast().keys);
      }
      queryCount++;
      executor.submitTask(
          connection -> {
            if (reads.stream().anyMatch(Read::isRetry)) {
              catalogCache.reloadCatalog(connection);
            }
            return query.readRows(connection, keys);
          },
          results -> {
            finishQuery();
            for (Read read : reads) {
              handleResults(
                  read,
                  read.keys.stream().map(key -> Objects.requireNonNull(results.get(key))).toList());
            }
          },
          exception -> {
            finishQuery();
            for (Read read : reads) {
              // A recovery conflict, or a lock that the standby holds while it replays DDL.
              if (!read.isPrimary && Sql.hasState(exception, "40", "55P03")) {
                read.callback.onSuccess(Collections.nCopies(read.keys.size(), null));
              } else {
                read.fail(ErrorCode.UNAVAILABLE, Sql.describeFailure(exception));
              }
            }
          });
    }
  }

  private void finishQuery() {
    queryCount--;
    startQueries();
  }

  private void handleResults(Read read, List<Result> results) {
    if (!read.isPrimary) {
      // A standby can show a write long before the primary does, so its position has no bound.
      // It can also lack a table that the primary has.
      var answers = new ArrayList<@Nullable Answer>();
      results.forEach(
          result -> answers.add(result instanceof Sequenced(Answer answer) ? answer : null));
      releaseAnswers(read, answers);
      return;
    }
    sequencer.awaitSequencing(
        () -> results.stream().allMatch(this::isInLog),
        () -> completePrimaryRead(read, results),
        detail -> read.fail(ErrorCode.UNAVAILABLE, detail));
  }

  private boolean isInLog(Result result) {
    return result instanceof Sequenced
        || result instanceof UnknownPrefix
        || (result instanceof Unsequenced row
            && sequencer.getLog().findWrite(row.writeNumber()) != null);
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
        case UnknownPrefix(var catalog) -> {
          read.fail(ErrorCode.INVALID_REQUEST, catalog.describeInvalidKey());
          return;
        }
        case Untracked(var table) -> {
          retryRead(
              read,
              "table=%s was altered or its trigger is not enabled; run \"fencecache postgres check\""
                  .formatted(table.getSqlName()));
          return;
        }
      }
    }
    releaseAnswers(read, answers);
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
    SequencedWrite write = sequencer.getLog().findWrite(row.writeNumber());
    long validFrom = write == null ? sequencer.getLog().getHead().position() : write.position();
    long validThrough = write != null && write.isLast() ? validFrom : answer.validThrough();
    return new Answer(
        answer.historyId(), answer.value(), answer.version(), validFrom, validThrough);
  }

  private static void releaseAnswers(Read read, List<@Nullable Answer> answers) {
    for (Answer answer : answers) {
      if (answer != null
          && answer.value() != null
          && answer.value().length > Limits.MAX_VALUE_BYTES) {
        read.fail(
            ErrorCode.INVALID_REQUEST,
            "a row exceeds value_bytes=%d; cache fewer columns".formatted(Limits.MAX_VALUE_BYTES));
        return;
      }
    }
    read.callback.onSuccess(answers);
  }
}
