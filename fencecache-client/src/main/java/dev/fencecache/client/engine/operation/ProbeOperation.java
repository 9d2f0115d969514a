package dev.fencecache.client.engine.operation;

import dev.fencecache.client.engine.freshness.ProbeWindow;
import dev.fencecache.client.engine.freshness.SessionState;
import dev.fencecache.client.exception.FenceCacheException;
import dev.fencecache.client.exception.FreshnessUnprovenException;
import dev.fencecache.core.data.LogPosition;
import org.jspecify.annotations.Nullable;

/** Obtains a position that reads may use as a floor: a token's, once verified, or a new probe's. */
public class ProbeOperation extends Operation {
  private final @Nullable LogPosition tokenFloor;
  private final ResultCallback<LogPosition> callback;

  /**
   * With a null {@code tokenFloor}, sends a probe and raises the session's floor for every key to
   * it.
   */
  public ProbeOperation(
      OperationScheduler scheduler,
      SessionState session,
      long startedAtNanos,
      long timeoutNanos,
      @Nullable LogPosition tokenFloor,
      ResultCallback<LogPosition> callback) {
    super(scheduler, session, startedAtNanos, timeoutNanos);
    this.tokenFloor = tokenFloor;
    this.callback = callback;
  }

  @Override
  protected void sendAttempt(ProbeWindow window) {
    LogPosition floor = tokenFloor == null ? ownProbe : tokenFloor;
    LogPosition result = floor == null ? null : window.lineage.translatePosition(floor);
    if (result == null) {
      requestProbe();
    } else if (tryFinish()) {
      session.raiseBaseFloor(result);
      callback.onResult(result);
    }
  }

  /** Resumes the operation after a probe that is sent from now on. */
  protected void requestProbe() {
    awaitProbe();
  }

  @Override
  protected FenceCacheException createAbortError(String message) {
    return new FreshnessUnprovenException(message);
  }

  @Override
  protected void deliverFailure(FenceCacheException error) {
    callback.onFailure(error);
  }
}
