package dev.fencecache.client.engine.commit;

import dev.fencecache.client.engine.freshness.ProbeWindow;
import dev.fencecache.client.engine.freshness.SessionState;
import dev.fencecache.client.engine.loop.BackgroundQueue;
import dev.fencecache.client.engine.near.NearCache;
import dev.fencecache.client.engine.operation.ClientCounters;
import dev.fencecache.client.engine.operation.Errors;
import dev.fencecache.client.engine.operation.Operation;
import dev.fencecache.client.engine.operation.OperationScheduler;
import dev.fencecache.client.engine.operation.ResultCallback;
import dev.fencecache.client.engine.routing.CacheUpdater;
import dev.fencecache.client.engine.routing.Call;
import dev.fencecache.client.engine.routing.Peer;
import dev.fencecache.client.engine.routing.Router;
import dev.fencecache.client.exception.CommitOutcomeUnknownException;
import dev.fencecache.client.exception.FenceCacheException;
import dev.fencecache.client.exception.FreshnessUnprovenException;
import dev.fencecache.client.exception.UnavailableException;
import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.CommitAttempt;
import dev.fencecache.core.data.ErrorCode;
import dev.fencecache.core.data.Limits;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.data.Receipt;
import dev.fencecache.core.data.RefusalReason;
import dev.fencecache.core.data.RequestError;
import dev.fencecache.core.data.RequestKind;
import dev.fencecache.core.data.TransactionRequest;
import dev.fencecache.core.data.Write;
import dev.fencecache.core.message.ControlMessage;
import dev.fencecache.core.message.Message;
import dev.fencecache.core.message.OriginMessage;
import dev.fencecache.core.runtime.ClockReading;
import dev.fencecache.core.runtime.NodeContext;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Commits one transaction, retrying under its request id until the outcome is known. It then raises
 * the session's floors and invalidates the cache nodes before the caller learns the result.
 */
public final class CommitOperation extends Operation {
  private static final long MIN_RETRY_DELAY_NANOS = Duration.ofMillis(20).toNanos();
  private static final long MAX_RETRY_DELAY_NANOS = Duration.ofMillis(200).toNanos();

  private static final long MIN_FAILOVER_DELAY_NANOS = Duration.ofMillis(5).toNanos();
  private static final long MAX_FAILOVER_SPREAD_NANOS = Duration.ofSeconds(1).toNanos();
  private static final long FAILOVER_SPREAD_PER_COMMIT_NANOS = Duration.ofMillis(1).toNanos();

  private static final Duration MAX_PIPELINE_STALL = Duration.ofSeconds(1);

  /** This many waiting commits are resent without being spread. */
  private static final int MAX_UNSPREAD_COMMIT_COUNT = 64;

  private static final int BATCH_SIZE = 4;
  private static final int MAX_BATCHED_BYTES = 32 * 1024;
  private static final long MIN_BATCH_DELAY_NANOS = Duration.ofMillis(1).toNanos();
  private static final long MAX_BATCH_DELAY_NANOS = Duration.ofMillis(12).toNanos();

  private static final int OVERHEAD_BYTES = 1024;

  /** The cost of a resend or a reply, in the unit of {@link BackgroundQueue}. */
  private static final int COST_PER_WRITE = 8;

  private final NodeContext context;
  private final Router router;
  private final CacheUpdater cacheUpdater;
  private final NearCache nearCache;
  private final BackgroundQueue backgroundQueue;
  private final ClientCounters counters;
  private final CommitOrder order;
  private final TransactionRequest transaction;
  private final CommitOptions options;
  private final ResultCallback<Receipt> callback;
  private final int byteCount;

  // Attempts that were sent and have not been refused, so that each may still commit.
  private int unresolvedAttemptCount;
  private @Nullable ClockReading firstUnresolvedAt;
  private String lossSuffix = "";
  private @Nullable LogPosition startPosition;
  private CommitOrder.@Nullable Entry orderEntry;

  // Set until the next retry if an attempt was refused only because its predecessor had not
  // committed. That shows no outage, so a caller that has half-closed is still waiting.
  private @Nullable ClockReading chainedAttemptSentAt;

  // A reply from another history, held until a probe has shown which history is current.
  private OriginMessage.@Nullable CommitReply unconfirmedReply;

  public CommitOperation(
      NodeContext context,
      OperationScheduler scheduler,
      Router router,
      CacheUpdater cacheUpdater,
      NearCache nearCache,
      BackgroundQueue backgroundQueue,
      ClientCounters counters,
      CommitOrder order,
      SessionState session,
      TransactionRequest transaction,
      CommitOptions options,
      ResultCallback<Receipt> callback) {
    super(
        scheduler,
        session,
        context.getClock().readNanos() - options.queuedNanos(),
        /* timeoutNanos= */ 0);
    this.context = context;
    this.router = router;
    this.cacheUpdater = cacheUpdater;
    this.nearCache = nearCache;
    this.backgroundQueue = backgroundQueue;
    this.counters = counters;
    this.order = order;
    this.transaction = transaction;
    this.options = options;
    this.callback = callback;
    int totalBytes = OVERHEAD_BYTES;
    for (Write write : transaction.writes()) {
      totalBytes += write.getByteCount();
    }
    this.byteCount = totalBytes;
  }

  @Override
  protected int getWeight() {
    return byteCount;
  }

  /** An unknown outcome does not tell the caller of the change, so it is left for the next call. */
  @Override
  protected boolean detectHistoryChange(ProbeWindow window) {
    return unresolvedAttemptCount == 0
        ? super.detectHistoryChange(window)
        : !session.tryEnterHistory(window);
  }

  @Override
  protected void onStart() {
    orderEntry = order.addCommit(session, transaction, options);
  }

  @Override
  protected void onFinish() {
    if (orderEntry != null) {
      order.finishCommit(orderEntry);
    }
  }

  @Override
  protected void retry() {
    boolean continuesPipeline =
        chainedAttemptSentAt != null
            && !chainedAttemptSentAt.isOlderThan(MAX_PIPELINE_STALL, clock);
    chainedAttemptSentAt = null;
    if (!continuesPipeline && options.abandonmentCheck().getAsBoolean()) {
      fail(createAbortError("the caller has disconnected, so the commit is not resent"));
    } else {
      runInBackground(this::resume);
    }
  }

  @Override
  protected void sendAttempt(ProbeWindow window) {
    if (unconfirmedReply != null) {
      if (hasSurvived(unconfirmedReply.receipt(), window)) {
        acknowledgeCommit(unconfirmedReply, window);
      } else {
        failWithHistoryChange(window);
      }
      return;
    }
    if (clock.readNanos() - getDeadlineNanos() >= 0) {
      // The timeout is due, and the caller may already have committed a later write.
      return;
    }
    if (unresolvedAttemptCount == 0 || firstUnresolvedAt == null || startPosition == null) {
      startPosition = new LogPosition(window.historyId, window.getNewestPosition());
      firstUnresolvedAt = ClockReading.of(clock);
    } else if (firstUnresolvedAt.isOlderThan(Limits.MAX_COMMIT_ATTEMPT_AGE, clock)) {
      fail(createAbortError("the database may forget the request id before another attempt"));
      return;
    }
    Peer primary = router.findPrimary();
    if (primary == null) {
      resumeAfter(drawFailoverDelayNanos(), "the primary is unreachable" + lossSuffix);
      return;
    }
    if (!primary.peerClock.hasRecentSample()) {
      primary.sendCall(new ClockCall(primary));
      return;
    }
    CommitAttempt attempt =
        order.tryStartAttempt(
            Objects.requireNonNull(orderEntry),
            startPosition,
            getDeadlineNanos(),
            () -> runInBackground(this::resume));
    if (attempt != null) {
      unresolvedAttemptCount++;
      sendCommit(primary, attempt);
    }
  }

  @Override
  protected FenceCacheException createAbortError(String message) {
    return new UnavailableException(message);
  }

  @Override
  protected void deliverFailure(FenceCacheException error) {
    counters.failedCommits.increment();
    // An earlier call can have committed under this id, which only the database can rule out.
    boolean unavailable =
        error instanceof UnavailableException || error instanceof FreshnessUnprovenException;
    if (unresolvedAttemptCount > 0) {
      order.raiseEpoch(Objects.requireNonNull(orderEntry));
    } else if (!unavailable || transaction.kind() == RequestKind.GENERATED) {
      callback.onFailure(error);
      return;
    }
    var unknown =
        new CommitOutcomeUnknownException(
            String.valueOf(error.getMessage()), transaction.requestId().toUuid());
    unknown.initCause(error);
    callback.onFailure(unknown);
  }

  /** While several commits are in progress, waits for the next few, which then share packets. */
  private void sendCommit(Peer primary, CommitAttempt attempt) {
    int callCount = primary.getCallCount();
    // By Little's law, this is the time in which BATCH_SIZE commits arrive, or half of the latency.
    long delayNanos = primary.getLatencyNanos() * BATCH_SIZE / Math.max(2 * BATCH_SIZE, callCount);
    var call = new CommitCall(primary, attempt);
    if (callCount < 2
        || scheduler.isPolling()
        || delayNanos < MIN_BATCH_DELAY_NANOS
        || byteCount > MAX_BATCHED_BYTES) {
      primary.sendCall(call);
    } else {
      primary.deferCall(call, Math.min(MAX_BATCH_DELAY_NANOS, delayNanos));
    }
  }

  private void runInBackground(Runnable action) {
    backgroundQueue.addTask(COST_PER_WRITE * transaction.writes().size(), action);
  }

  private long computeRetryDelayNanos() {
    long elapsedNanos = clock.readNanos() - startedAtNanos;
    return Math.max(MIN_RETRY_DELAY_NANOS, Math.min(MAX_RETRY_DELAY_NANOS, elapsedNanos / 2));
  }

  /**
   * A few commits find a new primary at once. Many reach it at about 2,000 a second, since their
   * invalidations would otherwise delay reads in the whole cluster.
   */
  private long drawFailoverDelayNanos() {
    int excessCount = scheduler.getUnfinishedCount() - MAX_UNSPREAD_COMMIT_COUNT;
    long spreadNanos =
        Math.min(MAX_FAILOVER_SPREAD_NANOS, FAILOVER_SPREAD_PER_COMMIT_NANOS * excessCount);
    long maxDelayNanos = Math.min(spreadNanos, (getDeadlineNanos() - clock.readNanos()) / 2);
    return MIN_FAILOVER_DELAY_NANOS + context.getRandom().nextLong(Math.max(1, maxDelayNanos));
  }

  private void handleReply(OriginMessage.CommitReply reply) {
    // Also after the timeout: the write is committed, and its invalidation is still useful.
    cacheUpdater.sendInvalidations(transaction, reply);
    order.setDatabaseOrdersCommits(reply.ordersCommits());
    ProbeWindow window = prober.getWindow();
    if (hasSurvived(reply.receipt(), window)) {
      acknowledgeCommit(reply, window);
    } else {
      // Acknowledging now would let the next read be served from a history without this write.
      unconfirmedReply = reply;
      prober.reportHistoryMismatch();
      awaitProbe();
    }
  }

  private static boolean hasSurvived(Receipt receipt, ProbeWindow window) {
    return window.lineage.containsPosition(
        new LogPosition(receipt.historyId(), receipt.indirectPosition()));
  }

  private void acknowledgeCommit(OriginMessage.CommitReply reply, ProbeWindow window) {
    if (!isFinished() && detectHistoryChange(window)) {
      failWithHistoryChange(window);
    } else if (tryFinish()) {
      var position = new LogPosition(window.historyId, reply.receipt().position());
      for (int index = 0; index < transaction.writes().size(); index++) {
        Write write = transaction.writes().get(index);
        nearCache.applyWrite(write, index, reply.receipt());
        session.raiseKeyFloor(write.key(), position, window);
      }
      long[] indirectKeyHashes = reply.receipt().indirectKeyHashes();
      var indirectPosition = new LogPosition(window.historyId, reply.receipt().indirectPosition());
      if (indirectKeyHashes == null) {
        session.raiseBaseFloor(indirectPosition);
      } else {
        for (long keyHash : indirectKeyHashes) {
          session.raiseKeyFloor(keyHash, indirectPosition, window);
        }
      }
      counters.commits.increment();
      callback.onResult(reply.receipt());
    }
  }

  private void handleError(RequestError error, long retryDelayNanos) {
    order.recordFailedAttempt(Objects.requireNonNull(orderEntry));
    if (error.code() != ErrorCode.INDETERMINATE) {
      unresolvedAttemptCount--;
    }
    if (isFinalForAllAttempts(error)) {
      unresolvedAttemptCount = 0;
    }
    if (error.reason() == RefusalReason.FORGOTTEN_ID) {
      fail(createAbortError(error.detail()));
      return;
    }
    if (error.reason() == RefusalReason.EXPIRED_ATTEMPT) {
      // A later start position is valid only if no earlier attempt can have been applied.
      if (unresolvedAttemptCount == 0) {
        awaitProbe();
      } else {
        fail(createAbortError(error.detail()));
      }
      return;
    }
    FenceCacheException exception = Errors.toFinalException(error);
    boolean outcomeNeeded = error.code() == ErrorCode.OVERLOADED && unresolvedAttemptCount > 0;
    if (exception != null && !outcomeNeeded) {
      fail(exception);
      return;
    }
    // A refusal with a reason comes from the primary, so it shows no change of the primary.
    if (error.reason() == RefusalReason.UNSPECIFIED) {
      router.reportPrimaryError(error);
    }
    counters.commitRetries.increment();
    resumeAfter(
        Math.max(retryDelayNanos, TimeUnit.MILLISECONDS.toNanos(error.retryAfterMillis())),
        error.detail());
  }

  /** Returns whether {@code error} shows that no attempt in progress can commit. */
  private boolean isFinalForAllAttempts(RequestError error) {
    return switch (error.code()) {
      case SUPERSEDED, EXPIRED, CANCELLED -> true;
      // A permit's conflict is recorded until the permit expires. Without a permit, a delayed
      // attempt meets the same conflict because versions only rise, but absence can recur.
      case CONFLICT ->
          transaction.kind() == RequestKind.PERMIT
              || transaction.writes().stream()
                  .noneMatch(write -> write.expectedVersion() == Answer.NO_VERSION);
      default -> false;
    };
  }

  /** Samples the primary's clock, in which an attempt states its deadline. */
  private final class ClockCall extends Call {
    ClockCall(Peer primary) {
      super(primary);
    }

    @Override
    protected Message createRequest() {
      return new ControlMessage.Ping(callId);
    }

    @Override
    protected void onReply(Message reply) {
      runInBackground(CommitOperation.this::resume);
    }

    @Override
    protected void onError(RequestError error) {
      lossSuffix = "; " + error.detail();
      resumeAfter(drawFailoverDelayNanos(), error.detail());
    }

    @Override
    protected boolean onSlow() {
      router.reportSlowPrimary();
      return isFinished();
    }
  }

  private final class CommitCall extends Call {
    private final CommitAttempt attempt;
    private final ClockReading createdAt = ClockReading.of(clock);

    CommitCall(Peer primary, CommitAttempt attempt) {
      super(primary);
      this.attempt = attempt;
    }

    @Override
    protected Message createRequest() {
      return new OriginMessage.CommitRequest(
          callId, transaction.withAttempt(attempt), peer.peerClock.convertTime(getDeadlineNanos()));
    }

    @Override
    protected int getRequestBytes() {
      return byteCount;
    }

    @Override
    protected void onReply(Message reply) {
      if (reply instanceof OriginMessage.CommitReply commitReply) {

        runInBackground(() -> handleReply(commitReply));
      } else {
        rejectReply(reply);
      }
    }

    @Override
    protected void onError(RequestError error) {
      switch (error.reason()) {
        case SUPERSEDED_ATTEMPT -> order.recordSupersededAttempt(attempt);
        case LATE_ATTEMPT -> peer.peerClock.discardSample();
        case MISSING_PREDECESSOR -> chainedAttemptSentAt = createdAt;
        default -> {}
      }
      handleError(error, computeRetryDelayNanos());
    }

    @Override
    protected void onLoss(String cause) {
      lossSuffix = "; " + cause;
      handleError(RequestError.of(ErrorCode.INDETERMINATE, cause), drawFailoverDelayNanos());
    }

    @Override
    protected boolean onSlow() {
      router.reportSlowPrimary();
      return isFinished();
    }
  }
}
