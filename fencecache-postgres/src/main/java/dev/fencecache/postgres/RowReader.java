package dev.fencecache.postgres;

import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.ErrorCode;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.Limits;
import dev.fencecache.core.data.RequestError;
import dev.fencecache.core.database.Callback;
import dev.fencecache.core.database.ReadLimit;
import dev.fencecache.core.metrics.Counter;
import dev.fencecache.core.runtime.NodeContext;
import dev.fencecache.postgres.BatchLog.SequencedWrite;
import dev.fencecache.postgres.ReadDispatcher.QueryResult;
import dev.fencecache.postgres.ReadDispatcher.TableState;
import dev.fencecache.postgres.ReadQueue.Query;
import dev.fencecache.postgres.RowQuery.Behind;
import dev.fencecache.postgres.RowQuery.Blocked;
import dev.fencecache.postgres.RowQuery.Measurement;
import dev.fencecache.postgres.RowQuery.Refused;
import dev.fencecache.postgres.RowQuery.Result;
import dev.fencecache.postgres.RowQuery.Sequenced;
import dev.fencecache.postgres.RowQuery.Unsequenced;
import dev.fencecache.postgres.RowQuery.Untracked;
import dev.fencecache.postgres.jdbc.SqlExecutor;
import dev.fencecache.postgres.schema.Definition;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads rows through a {@link ReadDispatcher}, and releases each answer once its writes have a
 * position, which also means that they are durable. Confined to the event loop.
 */
final class RowReader implements ReadDispatcher.Reader {
  private static final Duration SHORT_LOCK_TIMEOUT = Duration.ofMillis(2);
  private static final long MAX_FIRST_QUERY_BYTES = Limits.MAX_VALUE_BYTES;

  /** The event loop signs and encodes a query's values without a pause. */
  private static final long MAX_MERGED_QUERY_BYTES = 4L * Limits.MAX_VALUE_BYTES;

  /** Limits the values that have been read and wait for a round. */
  private static final long MAX_UNSETTLED_BYTES = 64L * 1024 * 1024;

  private final NodeContext context;
  private final SqlExecutor executor;
  private final Sequencer sequencer;
  private final ListingMaintainer listingMaintainer;
  private final BypassQueue bypassQueue;
  private final CatalogCache catalogCache;
  private final ReadDispatcher dispatcher;
  private final RowQuery sharedQuery;
  private final RowQuery slowQuery;
  private final RowQuery lockedQuery;
  private final RecentRefusals refusals;
  private final Map<String, Counter> failedReadCountersByPrefix = new HashMap<>();
  private long unsettledBytes;

  RowReader(
      NodeContext context,
      SqlExecutor executor,
      Sequencer sequencer,
      ListingMaintainer listingMaintainer,
      CatalogCache catalogCache) {
    this.context = context;
    this.executor = executor;
    this.sequencer = sequencer;
    this.listingMaintainer = listingMaintainer;
    this.catalogCache = catalogCache;
    bypassQueue = new BypassQueue(context.getClock(), executor);
    refusals = new RecentRefusals(context.getClock());
    dispatcher = new ReadDispatcher(context, this);
    Duration halfTimeout = ReadLimit.TIMEOUT.dividedBy(2);
    var share = new LockTableShare();
    sharedQuery =
        new RowQuery(catalogCache, share, SHORT_LOCK_TIMEOUT, halfTimeout, /* isIsolated= */ false);
    slowQuery =
        new RowQuery(
            catalogCache, share, SHORT_LOCK_TIMEOUT, ReadLimit.TIMEOUT, /* isIsolated= */ false);
    lockedQuery =
        new RowQuery(catalogCache, share, halfTimeout, ReadLimit.TIMEOUT, /* isIsolated= */ true);
  }

  void readRows(
      List<Key> keys,
      boolean isPrimary,
      boolean isBackground,
      Callback<List<@Nullable Answer>> callback) {
    enqueueRead(keys, isPrimary, isBackground, /* isRetry= */ false, callback);
  }

  /** Returns the error of a read that would fail at once, or null. */
  @Nullable RequestError findRefusal(List<Key> keys) {
    if (refusals.isEmpty() && !dispatcher.hasTableQueues()) {
      return null;
    }
    for (Key key : keys) {
      Definition definition = catalogCache.getCatalog().findDefinition(key);
      if (definition != null) {
        RequestError error = dispatcher.findRefusal(definition);
        if (error == null) {
          error = refusals.findRefusal(definition.keyPrefix());
        }
        if (error != null) {
          countFailedRead(definition);
          return error;
        }
      }
    }
    return null;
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

  private void enqueueRead(
      List<Key> keys,
      boolean isPrimary,
      boolean isBackground,
      boolean isRetry,
      Callback<List<@Nullable Answer>> callback) {
    for (Key key : keys) {
      countEvent("postgres_reads_total", findDefinition(key));
    }
    dispatcher.addRead(
        new PendingRead(
            keys,
            isPrimary,
            isBackground,
            isRetry,
            /* hasMetLock= */ false,
            context.getClock().readNanos(),
            callback));
  }

  @Override
  public @Nullable Definition findDefinition(Key key) {
    return catalogCache.getCatalog().findDefinition(key);
  }

  @Override
  public boolean hasSeveralTables() {
    // The catalog also has the reserved table.
    return catalogCache.getCatalog().definitions().size() > 2;
  }

  @Override
  public long getRoundDurationNanos() {
    return sequencer.getLastRoundDurationNanos();
  }

  @Override
  public void countFailedRead(Definition definition) {
    failedReadCountersByPrefix
        .computeIfAbsent(
            definition.keyPrefix(), prefix -> getCounter("postgres_failed_reads_total", prefix))
        .increment();
  }

  @Override
  public void runQuery(
      Query query,
      TableState state,
      Consumer<QueryResult> successHandler,
      Consumer<SQLException> failureHandler) {
    RowQuery rowQuery =
        switch (state) {
          case NORMAL -> sharedQuery;
          case SLOW -> slowQuery;
          case LOCKED -> lockedQuery;
        };
    executor.submitReadTask(
        connection -> fetchRows(connection, query, rowQuery),
        result -> {
          updateRefusals(result.resultsByKey());
          successHandler.accept(result);
        },
        failureHandler);
  }

  @Override
  public void measureFixedCost(Definition definition, LongConsumer resultHandler) {
    executor.submitReadTask(
        connection -> sharedQuery.measureFixedCost(connection, definition),
        resultHandler::accept,
        _ -> resultHandler.accept(0));
  }

  /** Runs on a JDBC thread. */
  private QueryResult fetchRows(Connection connection, Query query, RowQuery rowQuery)
      throws SQLException {
    if (query.reads().stream().anyMatch(PendingRead::isRetry)) {
      catalogCache.refreshCatalog(connection);
    }
    var measurements = new ArrayList<Measurement>();
    Map<Key, Result> results =
        query.isDeferred()
            ? rowQuery.readRows(
                connection,
                query.listKeys(),
                query.reads().size() == 1 ? ReadLimit.MAX_VALUE_BYTES : MAX_MERGED_QUERY_BYTES,
                measurements::add)
            : rowQuery.readSmallRows(
                connection, query.listKeys(), MAX_FIRST_QUERY_BYTES, measurements::add);
    return new QueryResult(results, measurements);
  }

  @Override
  public void handleResults(PendingRead read, List<Result> results) {
    if (read.isPrimary()
        && !read.isBackground()
        && results.stream().anyMatch(Behind.class::isInstance)) {
      bypassListings(read, results);
    } else if (read.isPrimary()) {
      awaitPositions(read, results);
    } else {
      // A standby can show a write long before the primary does, so its position has no bound.
      // It can also lack a table that the primary has.
      var answers = new ArrayList<@Nullable Answer>();
      results.forEach(
          result -> answers.add(result instanceof Sequenced(Answer answer) ? answer : null));
      read.callback().onSuccess(answers);
    }
  }

  private void bypassListings(PendingRead read, List<Result> results) {
    var prefixes = new HashSet<String>();
    for (Result result : results) {
      if (result instanceof Behind target) {
        prefixes.add(target.view().keyPrefix());
        countEvent("postgres_listing_bypasses_total", target.view());
      }
    }
    bypassQueue.completeResults(
        results,
        read.arrivalNanos(),
        completed -> {
          for (Result result : completed) {
            if (result instanceof Blocked blocked) {
              countFailedRead(blocked.definition());
              read.fail(ErrorCode.UNAVAILABLE, blocked.detail());
              return;
            }
          }
          listingMaintainer.awaitListings(
              prefixes::contains,
              () -> completePrimaryRead(read, completed),
              detail -> read.fail(ErrorCode.UNAVAILABLE, detail));
        });
  }

  private void awaitPositions(PendingRead read, List<Result> results) {
    BooleanSupplier isSettled = () -> results.stream().allMatch(this::isSettled);
    long byteCount = countValueBytes(results);
    if (unsettledBytes + byteCount > MAX_UNSETTLED_BYTES && !isSettled.getAsBoolean()) {
      read.fail(ErrorCode.OVERLOADED, "value_bytes=" + unsettledBytes + " await PostgreSQL's log");
      return;
    }
    unsettledBytes += byteCount;
    sequencer.awaitSequencing(
        isSettled,
        () -> {
          unsettledBytes -= byteCount;
          completePrimaryRead(read, results);
        },
        detail -> {
          unsettledBytes -= byteCount;
          read.fail(ErrorCode.UNAVAILABLE, detail);
        });
  }

  private static long countValueBytes(List<Result> results) {
    long byteCount = 0;
    for (Result result : results) {
      byte[] value =
          switch (result) {
            case Sequenced row -> row.answer().value();
            case Unsequenced row -> row.answer().value();
            default -> null;
          };
      byteCount += value == null ? 0 : value.length;
    }
    return byteCount;
  }

  /** Returns whether {@code result} needs no further round. */
  private boolean isSettled(Result result) {
    return result instanceof Sequenced
        || result instanceof Refused
        || result instanceof Behind
        || (result instanceof Unsequenced row
            && sequencer.getLog().findWrite(row.key(), row.writeId()) != null);
  }

  private void completePrimaryRead(PendingRead read, List<Result> results) {
    var answers = new ArrayList<@Nullable Answer>();
    for (Result result : results) {
      switch (result) {
        case Sequenced(Answer answer) ->
            answers.add(
                answer.value() == null
                    ? sequencer.getLog().lowerValidFrom(read.keys().get(answers.size()), answer)
                    : answer);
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
        // The bypass would record writes of the key, which cause the next background read.
        case Behind _ -> answers.add(null);
        case Blocked _ -> throw new IllegalStateException("result=" + result + " was not handled");
      }
    }
    read.callback().onSuccess(answers);
  }

  private void retryRead(PendingRead read, String failureDetail) {
    if (read.isRetry()) {
      read.fail(ErrorCode.UNAVAILABLE, failureDetail);
    } else {
      context.getMetrics().getCounter("postgres_read_retries_total").add(1);
      enqueueRead(
          read.keys(),
          /* isPrimary= */ true,
          read.isBackground(),
          /* isRetry= */ true,
          read.callback());
    }
  }

  private Answer assignPosition(Unsequenced row) {
    Answer answer = row.answer();
    SequencedWrite write = sequencer.getLog().findWrite(row.key(), row.writeId());
    long validFrom = write == null ? sequencer.getLog().getHead().position() : write.position();
    long validThrough = write != null && write.isLast() ? validFrom : answer.validThrough();
    return new Answer(
        answer.historyId(), answer.value(), answer.version(), validFrom, validThrough);
  }

  private void countEvent(String metricName, @Nullable Definition definition) {
    if (definition != null) {
      getCounter(metricName, definition.keyPrefix()).increment();
    }
  }

  private Counter getCounter(String metricName, String keyPrefix) {
    return context.getMetrics().getCounter(metricName, TableMonitor.createLabel(keyPrefix));
  }
}
