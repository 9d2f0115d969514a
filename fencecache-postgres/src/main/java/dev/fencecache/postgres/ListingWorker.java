package dev.fencecache.postgres;

import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.runtime.NodeContext;
import dev.fencecache.postgres.ListingStep.Outcome;
import dev.fencecache.postgres.ListingStep.Progress;
import dev.fencecache.postgres.jdbc.Sql;
import dev.fencecache.postgres.jdbc.SqlExecutor;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.function.LongConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the steps of one listing, one at a time. If an awaited step fails or is late, it has the
 * listing suspended, so that probes no longer wait for it. Confined to the event loop.
 */
final class ListingWorker {
  private static final Logger LOGGER = LoggerFactory.getLogger(ListingWorker.class);

  /** Applies while nobody waits, so that changes share a step. */
  private static final Duration STEP_INTERVAL = Duration.ofMillis(15);

  private static final Duration RETRY_DELAY = Duration.ofMillis(250);
  private static final Duration MAX_WAIT = Duration.ofSeconds(1);
  private static final Duration MAX_IDLE_TIME = Duration.ofMinutes(1);

  /** {@code handler} receives the history of a step that has applied all changes, if one has. */
  private record Waiter(long stepNumber, long deadlineNanos, LongConsumer handler) {}

  private final NodeContext context;
  private final SqlExecutor executor;
  private final Sequencer sequencer;
  private final TaskLimiter awaitedLimiter;
  private final TaskLimiter behindLimiter;
  private final String prefix;
  private final ArrayDeque<Waiter> waiters = new ArrayDeque<>();
  private final ListingChunkSize chunkSize = new ListingChunkSize();
  private long stepNumber;
  private long stepStartNanos;
  private long nextStepNanos;
  private boolean isRunning;
  private boolean isBehind;
  private String lastProblem = "";

  ListingWorker(
      NodeContext context,
      SqlExecutor executor,
      Sequencer sequencer,
      TaskLimiter awaitedLimiter,
      TaskLimiter behindLimiter,
      String prefix) {
    this.context = context;
    this.executor = executor;
    this.sequencer = sequencer;
    this.awaitedLimiter = awaitedLimiter;
    this.behindLimiter = behindLimiter;
    this.prefix = prefix;
    nextStepNanos = context.getClock().readNanos();
  }

  boolean isUnused() {
    return !isRunning && context.getClock().readNanos() - nextStepNanos > MAX_IDLE_TIME.toNanos();
  }

  /** Rounds are not skipped while a listing is pending, so this also notices a late step. */
  void onPendingChanges() {
    isBehind = false;
    if (hasLateWaiter()) {
      suspendListing("its update exceeded timeout_ms=" + MAX_WAIT.toMillis());
    }
    startStepIfDue();
  }

  void onBehind() {
    isBehind = true;
    releaseWaiters(Long.MAX_VALUE, LogPosition.NO_HISTORY);
    startStepIfDue();
  }

  /** An earlier step can have left no change, while the awaited one lacks a connection. */
  void releaseLateWaiters() {
    if (hasLateWaiter()) {
      releaseWaiters(Long.MAX_VALUE, LogPosition.NO_HISTORY);
    }
  }

  /** Calls {@code handler} after a step that starts after this call, or once that is late. */
  void awaitStep(boolean isOverdue, LongConsumer handler) {
    long deadlineNanos = context.getClock().readNanos() + MAX_WAIT.toNanos();
    waiters.add(new Waiter(stepNumber + 1, deadlineNanos, handler));
    if (isOverdue) {
      suspendListing("its update failed: " + lastProblem);
    } else {
      startStep();
    }
  }

  private boolean hasLateWaiter() {
    return !waiters.isEmpty()
        && context.getClock().readNanos() - waiters.getFirst().deadlineNanos > 0;
  }

  private void startStepIfDue() {
    if (context.getClock().readNanos() - nextStepNanos >= 0) {
      startStep();
    }
  }

  private void startStep() {
    if (isRunning) {
      return;
    }
    isRunning = true;
    TaskLimiter limiter = isBehind ? behindLimiter : awaitedLimiter;
    limiter.addTask(
        () -> {
          stepNumber++;
          stepStartNanos = context.getClock().readNanos();
          executor.submitTask(
              new ListingStep(executor, prefix, chunkSize.getRowCount())::runStep,
              outcome -> {
                limiter.finishTask();
                finishStep(outcome);
              },
              exception -> {
                limiter.finishTask();
                failStep(exception);
              });
        });
  }

  private void finishStep(Outcome outcome) {
    long durationNanos = context.getClock().readNanos() - stepStartNanos;
    context
        .getMetrics()
        .getCounter("postgres_listing_step_microseconds_total", TableMonitor.createLabel(prefix))
        .add(durationNanos / 1000);
    lastProblem = "";
    switch (outcome.progress()) {
      case NONE -> endStep(LogPosition.NO_HISTORY, RETRY_DELAY);
      case COMPLETE -> {
        isBehind = false;
        chunkSize.resetRowCount();
        endStep(outcome.historyId(), STEP_INTERVAL);
      }
      case PARTIAL, NEARLY_COMPLETE -> {
        chunkSize.recordSuccess(durationNanos);
        isBehind = outcome.progress() == Progress.PARTIAL;
        endStep(LogPosition.NO_HISTORY, Duration.ZERO);
        startStep();
      }
    }
  }

  private void failStep(SQLException exception) {
    String problem = Sql.describeFailure(exception);
    if (!problem.equals(lastProblem)) {
      LOGGER.warn(
          "The update of keys={}* failed and will be retried: {}",
          prefix,
          problem.replaceAll("\\p{Cc}", "?"));
    }
    lastProblem = problem;
    boolean isIndivisible = chunkSize.isIndivisibleTimeout(exception);
    chunkSize.recordFailure(exception);
    // A too large change needs no delay, and is applied in chunks.
    Duration delay = Sql.hasState(exception, "54000") && !isBehind ? STEP_INTERVAL : RETRY_DELAY;
    if (isBehind) {
      executor.submitTask(
          connection -> ListingStep.reportProblem(connection, prefix, problem, isIndivisible),
          _ -> endStep(LogPosition.NO_HISTORY, delay),
          _ -> endStep(LogPosition.NO_HISTORY, delay));
      return;
    }
    // A lost connection, or a migration that the next round records, need not be the listing's end.
    if (!Sql.hasState(exception, "08", "57P", "55006")) {
      suspendListing(problem);
    }
    endStep(LogPosition.NO_HISTORY, delay);
  }

  private void endStep(long historyId, Duration interval) {
    isRunning = false;
    nextStepNanos = stepStartNanos + interval.toNanos();
    releaseWaiters(stepNumber, historyId);
    if (!waiters.isEmpty()) {
      startStep();
    }
  }

  /** The waiters' next round finds out whether this has succeeded. */
  private void suspendListing(String cause) {
    sequencer.suspendListing(prefix, cause);
    releaseWaiters(Long.MAX_VALUE, LogPosition.NO_HISTORY);
  }

  private void releaseWaiters(long lastStepNumber, long historyId) {
    while (!waiters.isEmpty() && waiters.getFirst().stepNumber <= lastStepNumber) {
      waiters.removeFirst().handler.accept(historyId);
    }
  }
}
