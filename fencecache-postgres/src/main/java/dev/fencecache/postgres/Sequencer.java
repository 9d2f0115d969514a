package dev.fencecache.postgres;

import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.runtime.NodeContext;
import dev.fencecache.postgres.BatchLog.Cursor;
import dev.fencecache.postgres.BatchLog.Page;
import dev.fencecache.postgres.failover.Exclusion;
import dev.fencecache.postgres.jdbc.Row;
import dev.fencecache.postgres.jdbc.Sql;
import dev.fencecache.postgres.jdbc.SqlExecutor;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs rounds on the primary, one at a time. A round gives every visible write a position, makes it
 * durable, and copies it to the {@link BatchLog}. Confined to the event loop.
 */
final class Sequencer {
  private static final Logger LOGGER = LoggerFactory.getLogger(Sequencer.class);

  /** Bounds the rounds' share of the primary's CPU under a high commit rate. */
  private static final Duration MIN_ROUND_INTERVAL = Duration.ofMillis(2);

  private static final LogPosition NO_HEAD = new LogPosition(LogPosition.NO_HISTORY, 0);

  // This and CHECKPOINT_SQL read the exclusions last, after every write that they return.
  private static final String ROUND_SQL =
      Sql.wrapInTransaction(
          """
          SELECT history_id, position FROM fencecache.append_batch(?, ?, ?)
           WHERE extract(epoch FROM pg_postmaster_start_time())::text = ?;
          SELECT * FROM fencecache.read_pages(?, ?);
          %s
          """
              .formatted(Exclusion.QUERY),
          "lock_timeout=1s");
  private static final String START_TIME_SQL =
      Sql.wrapInTransaction(
          """
          SELECT extract(epoch FROM pg_postmaster_start_time())::text AS current,
                 extract(epoch FROM server_started_at)::text AS recorded
            FROM fencecache.history
          """,
          "lock_timeout=1s");
  private static final String CHECKPOINT_SQL =
      Sql.wrapInTransaction(
          """
          SELECT id, checkpoint_position, slot_counts FROM fencecache.history FOR SHARE;
          SELECT * FROM fencecache.read_pages((SELECT checkpoint_position FROM fencecache.history), '');
          SELECT max(position) AS position FROM fencecache.batch;
          %s
          """
              .formatted(Exclusion.QUERY),
          "lock_timeout=1s",
          "synchronous_commit=local");

  /** Receives the outcome of each round before any waiter does. */
  interface Listener {
    void onRoundSuccess(List<Exclusion> exclusions);

    void onRoundFailure(SQLException exception);
  }

  /** {@code pages} follow the cursor of {@code newLog}, or of the current log if that is null. */
  private record Round(
      @Nullable BatchLog newLog, long headPosition, List<Page> pages, List<Exclusion> exclusions) {}

  private record Waiter(
      long roundNumber,
      BooleanSupplier isSequenced,
      Runnable successHandler,
      Consumer<String> failureHandler) {}

  private final NodeContext context;
  private final SqlExecutor executor;
  private final String instanceId;
  private final Listener listener;
  private List<Waiter> waiters = new ArrayList<>();
  private BatchLog log = new BatchLog(NO_HEAD, new long[0]);
  private boolean isRoundPending;
  private long roundNumber;
  private long roundStartNanos;

  /** The start time of the server process to which rounds were last sent. */
  private String serverStartTime = "";

  /** The head of {@link #log}, or {@link #NO_HEAD} once it is no evidence of an intact history. */
  private LogPosition knownHead = NO_HEAD;

  Sequencer(NodeContext context, SqlExecutor executor, String instanceId, Listener listener) {
    this.instanceId = instanceId;
    this.context = context;
    this.executor = executor;
    this.listener = listener;
    this.roundStartNanos = context.getClock().readNanos();
  }

  BatchLog getLog() {
    return log;
  }

  /** Requests a round unless one has started within {@code interval}. */
  void requestPeriodicRound(Duration interval) {
    if (context.getClock().readNanos() - roundStartNanos >= interval.toNanos()) {
      requestRound();
    }
  }

  /**
   * Runs {@code successHandler} once every write that is visible now is in the log, or as soon as
   * {@code isSequenced} shows that the caller's own writes are. The history may have changed.
   */
  void awaitSequencing(
      BooleanSupplier isSequenced, Runnable successHandler, Consumer<String> failureHandler) {
    if (isSequenced.getAsBoolean()) {
      successHandler.run();
    } else {
      // A round in flight may have taken its snapshot before the caller's writes were visible.
      waiters.add(new Waiter(roundNumber + 1, isSequenced, successHandler, failureHandler));
      requestRound();
    }
  }

  private void requestRound() {
    if (isRoundPending) {
      return;
    }
    isRoundPending = true;
    long delayNanos =
        roundStartNanos + MIN_ROUND_INTERVAL.toNanos() - context.getClock().readNanos();
    if (delayNanos > 0) {
      context.schedule(delayNanos, this::startRound);
    } else {
      startRound();
    }
  }

  private void startRound() {
    roundNumber++;
    roundStartNanos = context.getClock().readNanos();
    sendRound();
  }

  private void sendRound() {
    LogPosition head = knownHead;
    Cursor cursor = log.getCursor();
    String startTime = serverStartTime;
    executor.submitTask(
        connection -> runRound(connection, head, cursor, startTime),
        round -> round.ifPresentOrElse(this::finishRound, this::handleRestart),
        this::failRound);
  }

  /**
   * The history survives a restart only if {@link #knownHead} is passed to the first round. Only
   * the instance's own origin passes it, and so knows each server process that served the history.
   * It does so only if the database has the record of the last one, which an older copy would lack.
   */
  private void handleRestart() {
    executor.submitTask(
        connection -> Sql.queryRow(connection, START_TIME_SQL),
        startTimes -> {
          if (!instanceId.equals(context.getNodeId())
              || !serverStartTime.equals(startTimes.findString("recorded"))) {
            knownHead = NO_HEAD;
          }
          serverStartTime = startTimes.getString("current");
          sendRound();
        },
        this::failRound);
  }

  /** Runs on a JDBC thread. Does nothing unless the server was started at {@code startTime}. */
  private Optional<Round> runRound(
      Connection connection, LogPosition knownHead, Cursor cursor, String startTime)
      throws SQLException {
    List<List<Row>> results =
        Sql.runStatements(
            connection,
            ROUND_SQL,
            instanceId,
            knownHead.historyId(),
            knownHead.position(),
            startTime,
            cursor.position(),
            cursor.lastWrite());
    if (results.get(1).isEmpty()) {
      return Optional.empty();
    }
    Row head = results.get(1).getFirst();
    BatchLog newLog = null;
    if (head.getLong("history_id") != knownHead.historyId()
        || (results.get(2).isEmpty() && head.getLong("position") != cursor.position())) {
      results = Sql.runStatements(connection, CHECKPOINT_SQL);
      Row history = results.get(1).getFirst();
      newLog =
          new BatchLog(
              new LogPosition(history.getLong("id"), history.getLong("checkpoint_position")),
              history.getLongs("slot_counts"));
      head = results.get(3).getFirst();
    }
    return Optional.of(
        new Round(
            newLog,
            head.getLong("position"),
            results.get(2).stream().map(Page::decodeRow).toList(),
            Exclusion.decodeRows(results.getLast())));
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

  private void finishRound(Round round) {
    if (round.newLog != null) {
      log = round.newLog;
    }
    for (Page page : round.pages) {
      log.appendPage(page);
      reportPrefixes(page);
    }
    log.advanceHead(round.headPosition);
    knownHead = log.getHead();
    listener.onRoundSuccess(round.exclusions);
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
    isRoundPending = false;
    if (!waiters.isEmpty()
        || (outcome.equals("succeeded") && log.getCursor().position() < log.getHead().position())) {
      requestRound();
    }
  }
}
