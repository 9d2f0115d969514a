package dev.fencecache.client.engine.commit;

import dev.fencecache.client.engine.freshness.ProbeWindow;
import dev.fencecache.client.engine.freshness.SessionState;
import dev.fencecache.client.engine.operation.Errors;
import dev.fencecache.client.engine.operation.Operation;
import dev.fencecache.client.engine.operation.OperationScheduler;
import dev.fencecache.client.engine.operation.ResultCallback;
import dev.fencecache.client.engine.routing.Call;
import dev.fencecache.client.engine.routing.Peer;
import dev.fencecache.client.engine.routing.Router;
import dev.fencecache.client.exception.FenceCacheException;
import dev.fencecache.client.exception.UnavailableException;
import dev.fencecache.core.data.Limits;
import dev.fencecache.core.data.Permit;
import dev.fencecache.core.data.RequestError;
import dev.fencecache.core.message.Message;
import dev.fencecache.core.message.OriginMessage;
import java.time.Duration;
import java.util.List;

/** Draws permits from the primary. A draw changes no row, so any attempt may be repeated. */
public final class PermitOperation extends Operation {
  private static final long RETRY_DELAY_NANOS = Duration.ofMillis(20).toNanos();
  private static final int OVERHEAD_BYTES = 256;

  private final Router router;
  private final int count;
  private final ResultCallback<List<Permit>> callback;

  public PermitOperation(
      OperationScheduler scheduler,
      Router router,
      SessionState session,
      long startedAtNanos,
      int count,
      ResultCallback<List<Permit>> callback) {
    super(scheduler, session, startedAtNanos, /* timeoutNanos= */ 0);
    Limits.checkRange("count", count, 1, Permit.MAX_DRAW_COUNT);
    this.router = router;
    this.count = count;
    this.callback = callback;
  }

  @Override
  protected int getWeight() {
    return OVERHEAD_BYTES + count * 2 * Long.BYTES;
  }

  @Override
  protected void sendAttempt(ProbeWindow window) {
    Peer primary = router.findPrimary();
    if (primary == null) {
      resumeAfter(RETRY_DELAY_NANOS, "the primary is unreachable");
    } else {
      primary.sendCall(new PermitCall(primary));
    }
  }

  @Override
  protected FenceCacheException createAbortError(String message) {
    return new UnavailableException(message);
  }

  @Override
  protected void deliverFailure(FenceCacheException error) {
    callback.onFailure(error);
  }

  private final class PermitCall extends Call {
    PermitCall(Peer primary) {
      super(primary);
    }

    @Override
    protected Message createRequest() {
      return new OriginMessage.PermitRequest(callId, count);
    }

    @Override
    protected void onReply(Message reply) {
      if (!(reply instanceof OriginMessage.PermitReply permitReply)
          || permitReply.permits().size() != count) {
        rejectReply(reply);
      } else if (tryFinish()) {
        callback.onResult(permitReply.permits());
      }
    }

    @Override
    protected void onError(RequestError error) {
      FenceCacheException exception = Errors.toFinalException(error);
      if (exception != null) {
        fail(exception);
      } else {
        router.reportPrimaryError(error);
        resumeAfter(RETRY_DELAY_NANOS, error.detail());
      }
    }

    @Override
    protected boolean onSlow() {
      router.reportSlowPrimary();
      return isFinished();
    }
  }
}
