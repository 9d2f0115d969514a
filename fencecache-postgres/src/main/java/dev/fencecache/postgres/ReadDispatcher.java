package dev.fencecache.postgres;

import dev.fencecache.core.data.ErrorCode;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.RequestError;
import dev.fencecache.core.database.ReadLimit;
import dev.fencecache.core.runtime.NodeContext;
import dev.fencecache.postgres.ReadQueue.Query;
import dev.fencecache.postgres.RowQuery.Behind;
import dev.fencecache.postgres.RowQuery.Blocked;
import dev.fencecache.postgres.RowQuery.LockLimit;
import dev.fencecache.postgres.RowQuery.Measurement;
import dev.fencecache.postgres.RowQuery.Result;
import dev.fencecache.postgres.RowQuery.Sequenced;
import dev.fencecache.postgres.RowQuery.Unsequenced;
import dev.fencecache.postgres.jdbc.Sql;
import dev.fencecache.postgres.schema.Definition;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Assigns each read to a {@link ReadQueue}, until a query has a result for each of its keys.
 *
 * <p>Reads share one queue, whose statements time out quickly. Background batches have another,
 * because each takes as long as ten misses. A table or view is isolated, in a queue of its own,
 * exactly while its last statement was locked or slow, or PostgreSQL's lock table has room for too
 * few of its statements. A table whose slow and fast statements alternate keeps that queue between
 * them. Confined to the event loop.
 */
final class ReadDispatcher {
  private static final int SHARED_QUERY_COUNT = 4;
  private static final int BACKGROUND_QUERY_COUNT = 3;

  /** For all isolated tables together. Each of them can run one query beyond that. */
  private static final int ISOLATED_QUERY_COUNT = 4;

  /** Well below a full query of an isolated table, so that an overloaded one stays isolated. */
  private static final long SLOW_STATEMENT_NANOS = Duration.ofMillis(50).toNanos();

  /**
   * A table's fixed cost is measured if a statement takes longer, because it then limits a query.
   */
  private static final long LONG_STATEMENT_NANOS = ReadAdmission.TARGET_DELAY_NANOS / 2;

  /** A table that becomes slow again within this time is expected to have further slow keys. */
  private static final long RECURRENCE_NANOS = Duration.ofSeconds(10).toNanos();

  private static final long FIXED_COST_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

  /** Limits the growth of a table's queries if its fixed cost was measured during a stall. */
  private static final int MAX_GROWTH_FACTOR = 8;

  private static final RequestError OVERLOAD_ERROR =
      new RequestError(ErrorCode.OVERLOADED, "too many reads await PostgreSQL", 25, null, null);

  private static final RequestError STALL_ERROR = createRetriableError(OVERLOAD_ERROR.detail());

  /** What a table's last statement has shown, which selects the timeouts of the next. */
  enum TableState {
    NORMAL,
    SLOW,
    LOCKED;

    static TableState classifyStatement(Measurement statement) {
      if (statement.isLocked()) {
        return LOCKED;
      }
      return statement.durationNanos() > SLOW_STATEMENT_NANOS
              || statement.lockLimit().slotCount() < SHARED_QUERY_COUNT
          ? SLOW
          : NORMAL;
    }
  }

  record QueryResult(Map<Key, Result> resultsByKey, List<Measurement> measurements) {}

  /** The database and the consumer of its results. */
  interface Reader {
    @Nullable Definition findDefinition(Key key);

    /** Runs {@code query} with the timeouts for {@code state}, and later one of the handlers. */
    void runQuery(
        Query query,
        TableState state,
        Consumer<QueryResult> successHandler,
        Consumer<SQLException> failureHandler);

    /** Later passes the nanoseconds of a statement without a key, or 0 after a failure. */
    void measureFixedCost(Definition definition, LongConsumer resultHandler);

    /** Receives a result per key, none of which is {@link Blocked}. */
    void handleResults(PendingRead read, List<Result> results);

    void countFailedRead(Definition definition);

    /** Returns whether more than one table or view is installed. */
    boolean hasSeveralTables();

    /** Returns how long the primary's last round took. A round reads no table's rows. */
    long getRoundDurationNanos();
  }

  private final NodeContext context;
  private final Reader reader;
  private final OverloadDetector overloadDetector;
  private final SharedQueue sharedQueue;
  private final SharedQueue backgroundQueue;

  /** A queue outlasts its table's isolation until it is idle and was not recently slow. */
  private final Map<String, TableQueue> tableQueuesByPrefix = new HashMap<>();

  private int isolatedQueryCount;
  private boolean wasLastReadPrimary;
  private boolean isMeasuringFixedCost;

  ReadDispatcher(NodeContext context, Reader reader) {
    this.context = context;
    this.reader = reader;
    overloadDetector = new OverloadDetector(context.getClock());
    sharedQueue = new SharedQueue(SHARED_QUERY_COUNT);
    backgroundQueue = new SharedQueue(BACKGROUND_QUERY_COUNT);
  }

  /** A full queue has no room before its next queries end, so the client delays its retry. */
  private static RequestError createRetriableError(String detail) {
    int retryAfterMillis = (int) Duration.ofNanos(ReadAdmission.TARGET_DELAY_NANOS).toMillis();
    return new RequestError(ErrorCode.UNAVAILABLE, detail, retryAfterMillis, null, null);
  }

  void addRead(PendingRead read) {
    wasLastReadPrimary = read.isPrimary();
    selectQueue(read).offerRead(read);
  }

  boolean hasTableQueues() {
    return !tableQueuesByPrefix.isEmpty();
  }

  /** Returns the error with which an isolated table's queue refuses new reads, or null. */
  @Nullable RequestError findRefusal(Definition definition) {
    TableQueue queue = findTableQueue(definition);
    return queue != null && queue.state != TableState.NORMAL && queue.isFull(wasLastReadPrimary)
        ? queue.classifyRefusal(wasLastReadPrimary)
        : null;
  }

  /** Given one slow table. For the tables that nobody reads, a round shows the server's speed. */
  private boolean isEveryTableSlow() {
    return !reader.hasSeveralTables()
        || (reader.getRoundDurationNanos() > SLOW_STATEMENT_NANOS
            && !overloadDetector.hasFastTable());
  }

  private @Nullable TableQueue findTableQueue(@Nullable Definition definition) {
    return definition == null ? null : tableQueuesByPrefix.get(definition.keyPrefix());
  }

  private ReadQueue selectQueue(PendingRead read) {
    // A client's background read has one key, and readers can wait on its lease.
    boolean isBatch = read.isBackground() && read.keys().size() > 1;
    ReadQueue selected = isBatch ? backgroundQueue : sharedQueue;
    if (hasTableQueues()) {
      for (Key key : read.keys()) {
        TableQueue queue = findTableQueue(reader.findDefinition(key));
        if (queue != null && queue.state != TableState.NORMAL) {
          return queue;
        } else if (queue != null && !isBatch && queue.isIntermittentlySlow()) {
          selected = queue;
        }
      }
    }
    return selected;
  }

  private TableQueue getTableQueue(Definition definition) {
    return tableQueuesByPrefix.computeIfAbsent(
        definition.keyPrefix(), _ -> new TableQueue(definition));
  }

  private void submitQuery(ReadQueue queue, Query query, TableState state) {
    reader.runQuery(
        query,
        state,
        result -> {
          result.measurements.forEach(statement -> applyMeasurement(state, statement));
          if (queue instanceof SharedQueue shared) {
            shared.updateKeyCost(result.measurements);
          }
          var completions = new ArrayList<Runnable>();
          for (int index = 0; index < query.reads().size(); index++) {
            dispatchRead(query, index, state, result.resultsByKey, completions);
          }
          finishQuery(queue, query);
          completions.forEach(Runnable::run);
        },
        exception -> {
          finishQuery(queue, query);
          query.reads().forEach(read -> handleFailure(read, exception));
        });
  }

  private void finishQuery(ReadQueue queue, Query query) {
    if (queue instanceof TableQueue table) {
      table.runningKeyCounts.remove(Integer.valueOf(query.keyCount()));
      isolatedQueryCount--;
    }
    queue.finishQuery(query);
    tableQueuesByPrefix.values().removeIf(TableQueue::isUnused);
  }

  /** The only place where a table enters or leaves isolation. */
  private void applyMeasurement(TableState queryState, Measurement statement) {
    TableState state = TableState.classifyStatement(statement);
    overloadDetector.recordStatement(
        statement.definition().keyPrefix(), state == TableState.NORMAL);
    if (state == TableState.NORMAL
        && !tableQueuesByPrefix.containsKey(statement.definition().keyPrefix())) {
      return;
    }
    TableQueue queue = getTableQueue(statement.definition());
    boolean entersIsolation = queue.state == TableState.NORMAL && state != TableState.NORMAL;
    queue.state = state;
    // A statement that waited for a lock, or beside a slow round, shows nothing about its keys.
    if (state == TableState.SLOW
        && queryState != TableState.LOCKED
        && reader.hasSeveralTables()
        && reader.getRoundDurationNanos() <= SLOW_STATEMENT_NANOS) {
      queue.recordSlowStatement(entersIsolation);
    }
    queue.lockLimit = statement.lockLimit();
    if (state != TableState.LOCKED) {
      queue.updateKeyCost(statement, /* mayIncludeLockWait= */ queryState == TableState.LOCKED);
    }
    if (entersIsolation && !queue.declinesReads(wasLastReadPrimary)) {
      sharedQueue.moveReads(read -> selectQueue(read).equals(queue), queue);
      backgroundQueue.moveReads(read -> selectQueue(read).equals(queue), queue);
    }
  }

  /** Queues the read at {@code index} again, or adds its outcome to {@code completions}. */
  private void dispatchRead(
      Query query,
      int index,
      TableState queryState,
      Map<Key, Result> resultsByKey,
      List<Runnable> completions) {
    PendingRead read = query.reads().get(index);
    List<Result> results = findResults(read, resultsByKey);
    if (results == null) {
      if (query.isDeferred() && query.reads().size() == 1) {
        completions.add(() -> read.callback().onFailure(ReadLimit.ERROR));
      } else {
        selectQueue(read).deferRead(read, query.isDeferred() && index == 0);
      }
      return;
    }
    for (Result result : results) {
      if (result instanceof Blocked blocked) {
        TableQueue queue = getTableQueue(blocked.definition());
        boolean hasLongerTimeout =
            queryState == TableState.NORMAL
                || (queryState == TableState.SLOW && blocked.isLocked());
        if (hasLongerTimeout && (queue.isIdle() || !queue.declinesReads(read.isPrimary()))) {
          queue.returnRead(blocked.isLocked() ? read.withMetLock() : read);
        } else {
          reader.countFailedRead(blocked.definition());
          completions.add(() -> read.failOrDecline(ErrorCode.UNAVAILABLE, blocked.detail()));
        }
        return;
      }
    }
    completions.add(() -> reader.handleResults(read, results));
  }

  /** Returns a result per key, or null if {@code read} needs keys that the query omitted. */
  private static @Nullable List<Result> findResults(
      PendingRead read, Map<Key, Result> resultsByKey) {
    List<Result> results =
        read.keys().stream().map(resultsByKey::get).filter(Objects::nonNull).toList();
    if (results.size() == read.keys().size()) {
      return results;
    }
    for (Result result : results) {
      if (!(result instanceof Sequenced
          || result instanceof Unsequenced
          || result instanceof Behind)) {
        return Collections.nCopies(read.keys().size(), result);
      }
    }
    return null;
  }

  private static void handleFailure(PendingRead read, SQLException exception) {
    // A recovery conflict, or a lock that the standby holds while it replays DDL.
    if (!read.isPrimary() && Sql.hasState(exception, "40", "55P03")) {
      read.decline();
    } else {
      read.fail(ErrorCode.UNAVAILABLE, Sql.describeFailure(exception));
    }
  }

  private final class SharedQueue extends ReadQueue {
    private final int maxQueryCount;

    SharedQueue(int maxQueryCount) {
      super(context);
      this.maxQueryCount = maxQueryCount;
    }

    /**
     * A backlog is read in full queries, which spread a small query's fixed cost over more keys.
     */
    void updateKeyCost(List<Measurement> statements) {
      long durationNanos = 0;
      int keyCount = 0;
      for (Measurement statement : statements) {
        if (TableState.classifyStatement(statement) == TableState.NORMAL) {
          durationNanos += statement.durationNanos();
          keyCount += statement.keyCount();
        }
      }
      if (keyCount > 0) {
        setKeyCostNanos(durationNanos / Math.max(keyCount, MAX_KEYS_PER_QUERY));
      }
    }

    @Override
    int getMaxQueryCount() {
      return maxQueryCount;
    }

    @Override
    int getMaxKeysPerQuery() {
      return MAX_KEYS_PER_QUERY;
    }

    @Override
    void runQuery(Query query) {
      submitQuery(this, query, TableState.NORMAL);
    }

    @Override
    void refuseRead(PendingRead read) {
      // A brief stall says nothing about the server's capacity.
      boolean isSustained = overloadDetector.recordRefusal();
      read.failOrDecline(
          isSustained || getStallNanos() <= SLOW_STATEMENT_NANOS ? OVERLOAD_ERROR : STALL_ERROR);
    }

    @Override
    void expireRead(PendingRead read) {
      read.failOrDecline(ErrorCode.UNAVAILABLE, "the read has waited too long for PostgreSQL");
    }
  }

  private final class TableQueue extends ReadQueue {
    private final Definition definition;
    private final RequestError tableError;

    /** Names no delay, so that it starts no backoff. */
    private final RequestError tableOverloadError;

    /** By then the client has made the last retry of a burst's reads that can still succeed. */
    private final RefusalPeriod refusalPeriod =
        new RefusalPeriod(context.getClock(), ReadLimit.TIMEOUT);

    private final List<Integer> runningKeyCounts = new ArrayList<>();
    private TableState state = TableState.NORMAL;
    private LockLimit lockLimit = LockLimit.NONE;
    private long lastSlowStatementNanos = context.getClock().readNanos() - RECURRENCE_NANOS;
    private boolean hasRecurred;
    private long fixedCostNanos;
    private long nextMeasurementNanos = context.getClock().readNanos();

    /** The cost of a further key in a query, without the statement's fixed cost. */
    private long marginalCostNanos = getKeyCostNanos();

    TableQueue(Definition definition) {
      super(context);
      this.definition = definition;
      tableError = createRetriableError(definition.describeName() + " is locked or slow");
      tableOverloadError =
          RequestError.of(
              ErrorCode.OVERLOADED,
              "too many reads of " + definition.describeName() + " await PostgreSQL");
    }

    void updateKeyCost(Measurement statement, boolean mayIncludeLockWait) {
      long durationNanos = statement.durationNanos();
      if (mayIncludeLockWait && durationNanos / statement.keyCount() > getKeyCostNanos()) {
        return;
      }
      setKeyCostNanos(durationNanos / statement.keyCount());
      marginalCostNanos =
          Math.max(
              (durationNanos - fixedCostNanos) / statement.keyCount(),
              Math.ceilDiv(Math.min(marginalCostNanos, getKeyCostNanos()), MAX_GROWTH_FACTOR));
      if (durationNanos > LONG_STATEMENT_NANOS) {
        measureFixedCostIfDue();
      }
    }

    private void measureFixedCostIfDue() {
      if (!isMeasuringFixedCost && context.getClock().readNanos() - nextMeasurementNanos >= 0) {
        isMeasuringFixedCost = true;
        reader.measureFixedCost(
            definition,
            nanos -> {
              isMeasuringFixedCost = false;
              fixedCostNanos = nanos;
              nextMeasurementNanos = context.getClock().readNanos() + FIXED_COST_INTERVAL_NANOS;
            });
      }
    }

    boolean isUnused() {
      return state == TableState.NORMAL && isIdle() && !wasRecentlySlow();
    }

    void recordSlowStatement(boolean followsFastStatement) {
      hasRecurred = wasRecentlySlow() && (hasRecurred || followsFastStatement);
      lastSlowStatementNanos = context.getClock().readNanos();
    }

    boolean isIntermittentlySlow() {
      return hasRecurred && wasRecentlySlow();
    }

    private boolean wasRecentlySlow() {
      return context.getClock().readNanos() - lastSlowStatementNanos < RECURRENCE_NANOS;
    }

    /**
     * Returns the error for a new read that this full queue refuses. The primary's {@link
     * #OVERLOAD_ERROR} makes a client refuse its reads of other tables too. A standby's sends them
     * to other servers, whereas {@link #tableOverloadError} sends only this read there.
     */
    RequestError classifyRefusal(boolean isPrimary) {
      if (state == TableState.LOCKED) {
        return tableError;
      } else if (!isPrimary) {
        return overloadDetector.hasFastTable() ? tableOverloadError : OVERLOAD_ERROR;
      }
      boolean isTableOverloaded = refusalPeriod.recordRefusal();
      if (isEveryTableSlow() && overloadDetector.recordRefusal()) {
        return OVERLOAD_ERROR;
      }
      return isTableOverloaded ? tableOverloadError : tableError;
    }

    /** On a standby, one waiting read suffices to notice the end of a lock. */
    boolean declinesReads(boolean isPrimary) {
      return !isPrimary && state == TableState.LOCKED;
    }

    @Override
    boolean isFull(boolean isPrimary) {
      return (declinesReads(isPrimary) && !isIdle()) || super.isFull(isPrimary);
    }

    @Override
    int getMaxQueryCount() {
      if (state == TableState.LOCKED) {
        return 1;
      }
      // Reads that wait here merge into one query, unlike those that wait for a slot.
      int usedSlotCount = 0;
      for (int keyCount : runningKeyCounts) {
        usedSlotCount += keyCount > lockLimit.maxPrunedKeyCount() ? 1 : 0;
      }
      if (usedSlotCount >= lockLimit.slotCount()) {
        return getQueryCount();
      }
      int otherQueryCount = isolatedQueryCount - getQueryCount();
      return Math.max(1, ISOLATED_QUERY_COUNT - otherQueryCount);
    }

    @Override
    int getMaxKeysPerQuery() {
      long maxKeyCount =
          MAX_KEYS_PER_QUERY * Math.ceilDiv(ISOLATED_QUERY_COUNT, lockLimit.slotCount());
      return (int)
          Math.min(maxKeyCount, Math.ceilDiv(ReadAdmission.TARGET_DELAY_NANOS, marginalCostNanos));
    }

    @Override
    void runQuery(Query query) {
      runningKeyCounts.add(query.keyCount());
      isolatedQueryCount++;
      boolean waitsForLock =
          state == TableState.LOCKED || query.reads().stream().anyMatch(PendingRead::hasMetLock);
      if (waitsForLock) {
        submitQuery(this, query, TableState.LOCKED);
      } else {
        // Other timeouts are another statement, which each connection would have to plan.
        boolean needsLongerTimeout = getKeyCostNanos() > ReadAdmission.TARGET_DELAY_NANOS;
        submitQuery(this, query, needsLongerTimeout ? TableState.SLOW : TableState.NORMAL);
      }
    }

    @Override
    void refuseRead(PendingRead read) {
      reader.countFailedRead(definition);
      read.failOrDecline(classifyRefusal(read.isPrimary()));
    }

    @Override
    void expireRead(PendingRead read) {
      reader.countFailedRead(definition);
      read.failOrDecline(ErrorCode.UNAVAILABLE, tableError.detail());
    }
  }
}
