package dev.fencecache.client.engine.operation;

import dev.fencecache.client.engine.freshness.ProbeWindow;
import dev.fencecache.client.engine.freshness.Prober;
import dev.fencecache.client.engine.freshness.SessionState;
import dev.fencecache.client.engine.loop.DeadlineQueue;
import dev.fencecache.client.exception.FenceCacheException;
import dev.fencecache.client.exception.HistoryChangedException;
import dev.fencecache.client.exception.InvalidTokenException;
import dev.fencecache.client.exception.UnavailableException;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.runtime.Clock;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One call of a session, from its submission to its single outcome. This class holds what all calls
 * share: the timeout, retries, and the conditions under which a session may be used. After
 * submission it is confined to the event loop.
 */
public abstract class Operation extends DeadlineQueue.Entry implements Prober.Waiter {
  /** An inexact position can be handed out two probes before the primary reaches it. */
  private static final int MAX_TOKEN_PROBE_COUNT = 3;

  protected final OperationScheduler scheduler;
  protected final Prober prober;
  protected final Clock clock;
  protected final SessionState session;
  protected final long startedAtNanos;

  /** The result of the latest probe that was sent after this operation began. */
  protected @Nullable LogPosition ownProbe;

  private final long timeoutNanos;
  private String waitReason = "no reply arrived";
  private @Nullable FenceCacheException delayedFailure;
  private int probeCount;
  private boolean finished;

  /** A {@code timeoutNanos} of 0 selects the timeout of {@code scheduler}. */
  protected Operation(
      OperationScheduler scheduler, SessionState session, long startedAtNanos, long timeoutNanos) {
    this.scheduler = scheduler;
    this.prober = scheduler.prober;
    this.clock = scheduler.deadlines.clock;
    this.session = session;
    this.startedAtNanos = startedAtNanos;
    this.timeoutNanos = timeoutNanos == 0 ? scheduler.timeoutNanos : timeoutNanos;
  }

  /** Returns the operation's share of its queue's limit. */
  protected int getWeight() {
    return 1;
  }

  /** Returns whether the operation must fail because a floor of its session was lost. */
  protected boolean detectHistoryChange(ProbeWindow window) {
    return session.detectHistoryChange(window);
  }

  /** Runs on the event loop before the first attempt, in the order of submission. */
  protected void onStart() {}

  /** Runs before the outcome is delivered. */
  protected void onFinish() {}

  /** Resumes the operation when the delay of {@link #resumeAfter} has passed. */
  protected void retry() {
    resume();
  }

  /**
   * Answers without a request, if possible, because the client is overloaded. Thread-safe unless
   * the operation has {@code started}.
   */
  protected boolean tryAnswerLocally(boolean started) {
    return false;
  }

  /** Makes an attempt. The session is verified and in the history of {@code window}. */
  protected abstract void sendAttempt(ProbeWindow window);

  /** Returns the error for an operation that ends without a definite reply. */
  protected abstract FenceCacheException createAbortError(String message);

  /** Passes {@code error} to the caller. */
  protected abstract void deliverFailure(FenceCacheException error);

  final void start(long nowNanos) {
    onStart();
    scheduler.deadlines.schedule(this, getDeadlineNanos());
    if (nowNanos - getDeadlineNanos() >= 0) {
      waitReason =
          "the call waited behind earlier commands, or the client's event loop was blocked or paused";
    } else if (nowNanos - startedAtNanos <= OperationScheduler.MAX_BACKLOG_NANOS
        || !tryAnswerLocally(/* started= */ true)) {
      resume();
    }
  }

  /** Makes the next attempt, once the session may be used. */
  public final void resume() {
    if (finished) {
      return;
    }
    try {
      checkSessionAndSend(prober.getWindow());
    } catch (RuntimeException | Error e) {
      if (finished) {
        throw e;
      }
      var error = new UnavailableException("the client could not send the request: " + e);
      error.initCause(e);
      fail(error);
    }
  }

  private void checkSessionAndSend(ProbeWindow window) {
    if (window.historyId == LogPosition.NO_HISTORY) {
      awaitProbe();
    } else if (verifyToken(window)) {
      if (detectHistoryChange(window)) {
        failWithHistoryChange(window);
      } else {
        sendAttempt(window);
      }
    }
  }

  public final void resumeAfter(long delayNanos, String reason) {
    if (!finished && delayedFailure == null) {
      waitReason = reason;
      long nowNanos = clock.readNanos();
      scheduler.deadlines.schedule(
          this, nowNanos + Math.min(delayNanos, getDeadlineNanos() - nowNanos));
    }
  }

  /** Resumes after a probe that is sent from now on has set {@link #ownProbe}. */
  public final void awaitProbe() {
    if (!finished) {
      waitReason = "no probe of the primary succeeded";
      prober.addWaiter(this);
    }
  }

  public final boolean isFinished() {
    return finished;
  }

  /** Ends the operation, and returns whether the caller must deliver its outcome. */
  public final boolean tryFinish() {
    if (finished) {
      return false;
    }
    finished = true;
    scheduler.deadlines.cancel(this);
    prober.removeWaiter(this);
    scheduler.recordFinish(this);
    onFinish();
    return true;
  }

  public final void fail(FenceCacheException error) {
    if (tryFinish()) {
      deliverFailure(error);
    }
  }

  /** Fails after {@code delayNanos}, unless the operation has finished by then. */
  public final void failAfter(long delayNanos, FenceCacheException error) {
    resumeAfter(delayNanos, waitReason);
    delayedFailure = error;
  }

  public final void failWithHistoryChange(ProbeWindow window) {
    boolean retrySafe = session.isInHistory(window);
    fail(
        new HistoryChangedException(
            "the database moved to history_id="
                + window.historyId
                + "; versions that this session wrote or read may have been lost"
                + (retrySafe ? "" : ". Its calls fail until you call acknowledgeHistoryChange()"),
            retrySafe));
  }

  @Override
  public final void onProbe(LogPosition result) {
    ownProbe = result;
    probeCount++;
    waitReason = "no reply arrived";
    resume();
  }

  @Override
  protected final void onDeadline() {
    if (delayedFailure != null) {
      fail(delayedFailure);
    } else if (clock.readNanos() - getDeadlineNanos() < 0) {
      scheduler.deadlines.schedule(this, getDeadlineNanos());
      retry();
    } else {
      long timeoutMillis = TimeUnit.NANOSECONDS.toMillis(timeoutNanos);
      fail(
          createAbortError(
              "exceeded timeout_ms="
                  + timeoutMillis
                  + ": "
                  + prober.appendRefusalReason(waitReason)));
    }
  }

  public final long getTimeoutNanos() {
    return timeoutNanos;
  }

  public final long getDeadlineNanos() {
    return startedAtNanos + timeoutNanos;
  }

  /**
   * Returns true once the session's token, if any, may be used. Until then none of its positions
   * leaves the session, so a forged one affects no other caller and no node.
   */
  private boolean verifyToken(ProbeWindow window) {
    LogPosition floor = session.getUnverifiedFloor();
    if (floor == null) {
      return true;
    }
    if (probeCount == 0 && session.hasUnprobedToken()) {
      awaitProbe();
      return false;
    }
    boolean sameHistory = floor.historyId() == window.historyId;
    // Either side of a mismatch can be outdated; a probe sent after the token arrived decides.
    if (sameHistory
        ? floor.position() <= window.getNewestPosition()
        : (probeCount > 0 || window.lineage.containsPosition(floor))) {
      session.markVerified(window);
      return true;
    }
    if (probeCount < MAX_TOKEN_PROBE_COUNT) {
      awaitProbe();
    } else {
      scheduler.context.getMetrics().getCounter("refused_tokens_total").increment();
      session.markTokenRefused();
      fail(
          new InvalidTokenException(
              "token has position=" + floor.position() + ", which the primary never handed out"));
    }
    return false;
  }
}
