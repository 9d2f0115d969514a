package dev.fencecache.postgres;

import dev.fencecache.core.data.Lineage;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.runtime.NodeContext;
import dev.fencecache.postgres.BatchLog.Cursor;
import dev.fencecache.postgres.BatchLog.Page;
import dev.fencecache.postgres.failover.PrimaryStatus;
import dev.fencecache.postgres.jdbc.Row;
import dev.fencecache.postgres.jdbc.Sql;
import dev.fencecache.postgres.jdbc.SqlExecutor;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs rounds on the primary, one at a time. A round gives every visible write a position, makes it
 * durable, and copies it to the {@link BatchLog}. After a round that found nothing, the next ones
 * only verify that no transaction has ended since. Confined to the event loop.
 */
final class Sequencer {
  private static final Logger LOGGER = LoggerFactory.getLogger(Sequencer.class);

  /** Applies if callers waited during the previous round, to bound the primary's CPU time. */
  private static final Duration MIN_ROUND_INTERVAL = Duration.ofMillis(2);

  // The status's WAL position covers the last batch.
  private static final String HEAD_QUERIES =
      "SELECT max(position) AS position FROM fencecache.batch;" + PrimaryStatus.QUERY;

  // A send to a lost origin blocks, so no transaction that reads pages holds the log's lock.
  private static final String ROUND_SQL =
      Sql.wrapInTransaction(
              "SELECT listings.* FROM fencecache.list_outdated_listings() listings,"
                  + " fencecache.append_batch(?, ?, ?, ?::xid8[])",
              "lock_timeout=1s")
          + ";"
          + Sql.wrapInSnapshot(
              "SELECT id FROM fencecache.history; SELECT * FROM fencecache.read_pages(?, ?);"
                  + HEAD_QUERIES,
              "lock_timeout=1s");
  private static final String CHECKPOINT_SQL =
      Sql.wrapInSnapshot(
          """
          SELECT * FROM fencecache.history;
          SELECT * FROM fencecache.read_pages((SELECT checkpoint_position FROM fencecache.history), '');
          """
              + HEAD_QUERIES,
          "lock_timeout=1s");

  private static final String IDLE_SQL =
      Sql.wrapInTransaction(
          "SELECT *, fencecache.get_idle_state() AS idle_state FROM (%s) server"
              .formatted(PrimaryStatus.QUERY),
          "lock_timeout=1s");

  private static final String SUSPEND_SQL =
      Sql.wrapInTransaction(
          "SELECT fencecache.suspend_listing(?, ?)", "lock_timeout=1s", "synchronous_commit=off");

  /** No page follows it. A round has this cursor while the {@link PageLoader} reads the pages. */
  private static final Cursor NO_CURSOR = new Cursor(-1, "");

  private static final int MAX_HARMLESS_ID_COUNT = 32;

  /** The result sets of the first transaction of ROUND_SQL, that of its settings included. */
  private static final int APPEND_RESULT_COUNT = 2;

  /** Receives the outcome of each round before any waiter does. */
  interface Listener {
    /** Precedes the pages of a log that replaces the previous one. */
    void onNewLog(LogPosition checkpoint);

    void onPage(Page page);

    void onRoundSuccess(PrimaryStatus status);

    void onRoundFailure(SQLException exception);
  }

  /** The result of {@code fencecache.list_outdated_listings}, from before a batch's snapshot. */
  record OutdatedListings(List<String> pendingPrefixes, List<String> behindPrefixes) {}

  /**
   * The outcome of a round.
   *
   * @param pages follow the cursor of {@code newLog}, or of the current log if that is null
   * @param idleState that of {@code fencecache.get_idle_state} before the round, if it was read
   * @param listings null if the round was skipped
   */
  private record Round(
      @Nullable BatchLog newLog,
      long headPosition,
      List<Page> pages,
      PrimaryStatus status,
      @Nullable String idleState,
      @Nullable OutdatedListings listings) {}

  private record Waiter(
      long roundNumber,
      boolean isReceipt,
      BooleanSupplier isSequenced,
      Runnable successHandler,
      Consumer<String> failureHandler) {}

  private final NodeContext context;
  private final SqlExecutor executor;
  private final Listener listener;
  private final PageLoader pageLoader;
  private List<Waiter> waiters = new ArrayList<>();
  private BatchLog log = new BatchLog(Lineage.NONE, 0, new long[0]);

  /** That of the last history that a round has loaded. */
  private volatile long versionBase;

  /** While the database has this state, a round would find nothing. */
  private @Nullable String idleState;

  /** Whether the last round found nothing, and no caller has announced a write since. */
  private boolean isIdle;

  /** This history's latest transactions that cannot have changed the catalog. */
  private final ArrayDeque<String> harmlessIds = new ArrayDeque<>();

  private OutdatedListings outdatedListings = new OutdatedListings(List.of(), List.of());
  private final Map<String, String> suspensionCausesByPrefix = new HashMap<>();
  private boolean wasRoundSkipped;
  private boolean isRoundPending;
  private long roundNumber;
  private long roundStartNanos;
  private long lastRoundDurationNanos;

  Sequencer(NodeContext context, SqlExecutor executor, Listener listener) {
    this.context = context;
    this.executor = executor;
    this.listener = listener;
    this.pageLoader =
        new PageLoader(context.getClock(), executor, this::appendPage, this::requestRoundIfNeeded);
    this.roundStartNanos = context.getClock().readNanos();
  }

  BatchLog getLog() {
    return log;
  }

  OutdatedListings getOutdatedListings() {
    return outdatedListings;
  }

  /**
   * Makes the next round treat a listing as behind. This uses the round's connection, because a
   * full pool can be what keeps the listing's steps from running.
   */
  void suspendListing(String prefix, String cause) {
    suspensionCausesByPrefix.putIfAbsent(prefix, cause);
  }

  /** Returns whether the last round found that no transaction had ended since the previous one. */
  boolean wasRoundSkipped() {
    return wasRoundSkipped;
  }

  long getLastRoundDurationNanos() {
    return lastRoundDurationNanos;
  }

  /** Requests a round unless one has started within {@code interval}. */
  void requestPeriodicRound(Duration interval) {
    if (context.getClock().readNanos() - roundStartNanos >= interval.toNanos()) {
      requestRound(Duration.ZERO);
    }
  }

  /** Runs {@code successHandler} once every write that is visible now is in the log. */
  void awaitRound(Runnable successHandler, Consumer<String> failureHandler) {
    addWaiter(/* isReceipt= */ false, () -> false, successHandler, failureHandler);
  }

  /**
   * Runs {@code successHandler} once every write that is visible now is in the log, or as soon as
   * {@code isSequenced} shows that the caller's own writes are. The history may have changed.
   */
  void awaitSequencing(
      BooleanSupplier isSequenced, Runnable successHandler, Consumer<String> failureHandler) {
    awaitWrites(/* isReceipt= */ false, isSequenced, successHandler, failureHandler);
  }

  /**
   * Like {@link #awaitSequencing}, but the round may miss a change that needs no transaction, such
   * as a new setting. It skips the check of the catalog if only harmless transactions have ended.
   */
  void awaitReceiptRound(
      BooleanSupplier isSequenced, Runnable successHandler, Consumer<String> failureHandler) {
    awaitWrites(/* isReceipt= */ true, isSequenced, successHandler, failureHandler);
  }

  /** Registers a transaction that has run only fencecache's own SQL, unless it is null. */
  void addHarmlessId(long historyId, @Nullable String transactionId) {
    if (transactionId != null && historyId == log.getHead().historyId()) {
      harmlessIds.add(transactionId);
      if (harmlessIds.size() > MAX_HARMLESS_ID_COUNT) {
        harmlessIds.remove();
      }
    }
  }

  /** Returns a literal of the type {@code xid8[]}. */
  String formatHarmlessIds() {
    return "{" + String.join(",", harmlessIds) + "}";
  }

  private void awaitWrites(
      boolean isReceipt,
      BooleanSupplier isSequenced,
      Runnable successHandler,
      Consumer<String> failureHandler) {
    if (isSequenced.getAsBoolean()) {
      successHandler.run();
    } else {
      isIdle = false;
      addWaiter(isReceipt, isSequenced, successHandler, failureHandler);
    }
  }

  private void addWaiter(
      boolean isReceipt,
      BooleanSupplier isSequenced,
      Runnable successHandler,
      Consumer<String> failureHandler) {
    // A round in flight may have taken its snapshot before the caller's writes were visible.
    waiters.add(
        new Waiter(roundNumber + 1, isReceipt, isSequenced, successHandler, failureHandler));
    requestRound(Duration.ZERO);
  }

  private void requestRound(Duration minInterval) {
    if (isRoundPending) {
      return;
    }
    isRoundPending = true;
    long delayNanos = roundStartNanos + minInterval.toNanos() - context.getClock().readNanos();
    if (delayNanos > 0) {
      context.schedule(delayNanos, this::startRound);
    } else {
      startRound();
    }
  }

  private void startRound() {
    roundNumber++;
    roundStartNanos = context.getClock().readNanos();
    LogPosition knownHead = log.getHead();
    pageLoader.cancelLateLoad();
    Cursor cursor = pageLoader.isLoading() ? NO_CURSOR : log.getCursor();
    boolean maySkip = isIdle;
    String knownState = idleState;
    Map<String, String> suspensions = Map.copyOf(suspensionCausesByPrefix);
    suspensionCausesByPrefix.clear();
    String ids =
        !waiters.isEmpty() && waiters.stream().allMatch(Waiter::isReceipt)
            ? formatHarmlessIds()
            : "{}";
    executor.submitTask(
        connection -> {
          for (var suspension : suspensions.entrySet()) {
            Sql.runStatements(connection, SUSPEND_SQL, suspension.getKey(), suspension.getValue());
          }
          return maySkip
              ? runRoundIfNeeded(connection, knownHead, cursor, knownState)
              : runRound(connection, knownHead, cursor, null, ids);
        },
        /* isProbeTask= */ true,
        round -> finishRound(round, !cursor.equals(NO_CURSOR)),
        this::failRound);
  }

  /** Runs on a JDBC thread. */
  private Round runRoundIfNeeded(
      Connection connection, LogPosition knownHead, Cursor cursor, @Nullable String knownState)
      throws SQLException {
    List<Row> rows = Sql.queryRows(connection, IDLE_SQL);
    String state = rows.isEmpty() ? null : rows.getFirst().findString("idle_state");
    return state != null && state.equals(knownState)
        ? new Round(
            null,
            knownHead.position(),
            List.of(),
            PrimaryStatus.decodeRow(rows.getFirst()),
            state,
            null)
        : runRound(connection, knownHead, cursor, state, "{}");
  }

  /** Runs on a JDBC thread. */
  private Round runRound(
      Connection connection,
      LogPosition knownHead,
      Cursor cursor,
      @Nullable String earlierState,
      String ids)
      throws SQLException {
    List<List<Row>> results =
        Sql.runStatements(
            connection,
            ROUND_SQL,
            knownHead.historyId(),
            knownHead.position(),
            versionBase,
            ids,
            cursor.position(),
            cursor.lastWrite());
    Row listings = results.get(APPEND_RESULT_COUNT - 1).getFirst();
    results = results.subList(APPEND_RESULT_COUNT, results.size());
    Row head = results.get(3).getFirst();
    BatchLog newLog = null;
    if (results.get(1).getFirst().getLong("id") != knownHead.historyId()
        || (!cursor.equals(NO_CURSOR)
            && results.get(2).isEmpty()
            && head.getLong("position") != cursor.position())) {
      results = Sql.runStatements(connection, CHECKPOINT_SQL);
      Row history = results.get(1).getFirst();
      versionBase = history.getLong("version_base");
      newLog =
          new BatchLog(
              decodeLineage(history),
              history.getLong("checkpoint_position"),
              history.getLongs("checkpoint_slot_counts"));
      head = results.get(3).getFirst();
    }
    return new Round(
        newLog,
        head.getLong("position"),
        results.get(2).stream().map(Page::decodeRow).toList(),
        PrimaryStatus.decodeRow(results.getLast().getFirst()),
        earlierState,
        new OutdatedListings(
            listings.getStrings("pending_prefixes"), listings.getStrings("behind_prefixes")));
  }

  private static Lineage decodeLineage(Row history) {
    long[] ancestorIds = history.getLongs("ancestor_ids");
    long[] forkPositions = history.getLongs("fork_positions");
    return new Lineage(
            history.getLong("id"),
            IntStream.range(0, ancestorIds.length)
                .mapToObj(index -> new LogPosition(ancestorIds[index], forkPositions[index]))
                .toList())
        .withRestartCount(Math.toIntExact(history.getLong("restart_count")));
  }

  private void reportPrefixes(Page page) {
    for (int index = 0; index < page.prefixes().size(); index++) {
      String prefix = page.prefixes().get(index);
      context
          .getMetrics()
          .getCounter("postgres_table_invalidations_total", TableMonitor.createLabel(prefix))
          .add(1);
      LOGGER.warn(
          "Invalidated keys={}* at position={}: {}",
          prefix,
          page.end().position(),
          page.causes().get(index).replaceAll("\\p{Cc}", "?"));
    }
  }

  private void appendPage(Page page) {
    log.appendPage(page);
    listener.onPage(page);
    reportPrefixes(page);
  }

  private void finishRound(Round round, boolean hasReadPages) {
    isIdle = hasReadPages && round.newLog == null && round.pages.isEmpty();
    wasRoundSkipped = round.idleState != null && round.idleState.equals(idleState);
    idleState = isIdle ? round.idleState : null;
    if (round.listings != null) {
      outdatedListings = round.listings;
    }
    if (round.newLog != null) {
      pageLoader.cancelLoad();
      log = round.newLog;
      harmlessIds.clear();
      listener.onNewLog(log.getHead());
    }
    round.pages.forEach(this::appendPage);
    log.advanceHead(round.headPosition);
    if (hasReadPages) {
      pageLoader.startLoadIfNeeded(log);
    }
    listener.onRoundSuccess(round.status);
    for (Waiter waiter : takeWaiters()) {
      if (waiter.roundNumber <= roundNumber || waiter.isSequenced.getAsBoolean()) {
        waiter.successHandler.run();
      } else {
        waiters.add(waiter);
      }
    }
    endRound("succeeded");
  }

  private void failRound(SQLException exception) {
    isIdle = false;
    wasRoundSkipped = false;
    idleState = null;
    pageLoader.cancelLoad();
    listener.onRoundFailure(exception);
    takeWaiters().forEach(waiter -> waiter.failureHandler.accept(Sql.describeFailure(exception)));
    endRound("failed");
  }

  private List<Waiter> takeWaiters() {
    List<Waiter> taken = waiters;
    waiters = new ArrayList<>();
    return taken;
  }

  private void endRound(String outcome) {
    context.getMetrics().getCounter("postgres_rounds_total", "outcome", outcome).add(1);
    if (wasRoundSkipped) {
      context.getMetrics().getCounter("postgres_skipped_rounds_total").add(1);
    }
    lastRoundDurationNanos = context.getClock().readNanos() - roundStartNanos;
    isRoundPending = false;
    if (!waiters.isEmpty()) {
      requestRound(MIN_ROUND_INTERVAL);
    } else if (outcome.equals("succeeded")) {
      requestRoundIfNeeded();
    }
  }

  private void requestRoundIfNeeded() {
    if (!log.isLoaded() && !pageLoader.isLoading()) {
      requestRound(MIN_ROUND_INTERVAL);
    }
  }
}
