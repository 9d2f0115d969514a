package dev.fencecache.client.engine.read;

import dev.fencecache.client.engine.routing.Call;
import dev.fencecache.client.engine.routing.LargeValueLink;
import dev.fencecache.client.engine.routing.Peer;
import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.Invariants;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.Limits;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.data.RequestError;
import dev.fencecache.core.data.SignedAnswer;
import dev.fencecache.core.database.Callback;
import dev.fencecache.core.message.CacheMessage;
import dev.fencecache.core.message.CacheMessage.LeaseGrant;
import dev.fencecache.core.message.Message;
import dev.fencecache.core.message.OriginMessage.ReadPriority;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Ends a lease with a fill or a release. Other readers wait on the lease, so this runs to its end
 * even if the read that obtained it has finished. Confined to the event loop.
 *
 * <p>In a cluster with zones it first asks a source: the key's owner, or the best copy that is
 * responsive. A source that misses too grants a second lease, and one read of the database then
 * fills both. Only a better rank than the node's grants one, so no leases wait for each other.
 * While the owner is out, a later rank is asked for a hit.
 */
final class LeaseFill implements Callback<OriginRead.Result> {
  /** After this long the database is asked as well, whatever the hedge budget. */
  private static final long MAX_SOURCE_WAIT_NANOS = Duration.ofMillis(100).toNanos();

  /**
   * An answer that is proven through the lease's promise.
   *
   * @param source the cache node that had the answer, or null if it came from an origin
   */
  record Result(Answer answer, @Nullable Peer source) {}

  private final OriginReader origins;
  private final Peer cacheNode;
  private final Key key;
  private final long historyId;
  private final LeaseGrant grant;
  private final ReadPriority priority;
  private final Callback<Result> callback;
  private @Nullable Peer source;
  private @Nullable LeaseGrant sourceGrant;
  private boolean originAsked;
  private @Nullable SourceCall pendingSourceCall;
  private @Nullable RequestError originError;

  // One of them is set once the fill has ended.
  private @Nullable SignedAnswer signedAnswer;
  private @Nullable RequestError failure;

  /** {@code historyId} is that of the request that obtained {@code grant}. */
  LeaseFill(
      OriginReader origins,
      Peer cacheNode,
      Key key,
      long historyId,
      LeaseGrant grant,
      ReadPriority priority,
      Callback<Result> callback) {
    this.origins = origins;
    this.cacheNode = cacheNode;
    this.key = key;
    this.historyId = historyId;
    this.grant = grant;
    this.priority = priority;
    this.callback = callback;
  }

  void start() {
    source = origins.router.findFillSource(key, cacheNode);
    Peer peer = source == null ? origins.router.findLaterCopy(key, cacheNode) : source;
    if (peer == null) {
      readOrigin();
    } else {
      peer.sendCall(new SourceCall(peer));
    }
  }

  @Override
  public void onSuccess(OriginRead.Result result) {
    finishFill(result.signed(), null);
  }

  @Override
  public void onFailure(RequestError error) {
    originError = error;
    failIfNoAnswerIsExpected();
  }

  /** A failed hedge does not end the fill while the source can still answer in time. */
  private void failIfNoAnswerIsExpected() {
    RequestError error = originError;
    if (error != null
        && !isFinished()
        && (pendingSourceCall == null || pendingSourceCall.isOverdue())) {
      failure = error;
      cacheNode.sendMessage(new CacheMessage.ReleaseLease(key, grant.leaseId(), error));
      endSourceLease();
      callback.onFailure(error);
    }
  }

  private boolean isFinished() {
    return signedAnswer != null || failure != null;
  }

  private void readOrigin() {
    if (!originAsked && !isFinished()) {
      originAsked = true;
      long floor = Math.max(grant.leaseFloor(), sourceGrant == null ? 0 : sourceGrant.leaseFloor());
      origins.startFillRead(key, new LogPosition(historyId, floor), priority, this);
    }
  }

  private void finishFill(SignedAnswer signed, @Nullable Peer answeringNode) {
    if (isFinished()) {
      return;
    }
    signedAnswer = signed;
    Answer answer = signed.answer();
    Invariants.requireAtLeast(
        "validThrough", answer.validThrough(), "leaseFloor", grant.leaseFloor());
    origins.cacheUpdater.fillLease(key, signed, cacheNode, grant);
    if (source == null && answeringNode == null) {
      origins.cacheUpdater.offerFill(key, signed, cacheNode, grant);
    }
    endSourceLease();
    callback.onSuccess(new Result(answer.extendThrough(grant.promisedThrough()), answeringNode));
  }

  /** A fill from before the source's fence also ends its lease, and is not stored. */
  private void endSourceLease() {
    if (source == null || sourceGrant == null) {
      return;
    }
    if (signedAnswer != null) {
      origins.cacheUpdater.fillLease(key, signedAnswer, source, sourceGrant);
    } else if (failure != null) {
      source.sendMessage(new CacheMessage.ReleaseLease(key, sourceGrant.leaseId(), failure));
    }
  }

  private final class SourceCall extends Call {
    SourceCall(Peer peer) {
      super(peer);
      pendingSourceCall = this;
    }

    boolean isOverdue() {
      return !peer.isAvailable() || origins.clock.readNanos() - sentAtNanos > MAX_SOURCE_WAIT_NANOS;
    }

    private void continueWithoutSource() {
      pendingSourceCall = null;
      readOrigin();
      failIfNoAnswerIsExpected();
    }

    @Override
    protected Message createRequest() {
      int maxValueBytes = large ? Limits.MAX_VALUE_BYTES : LargeValueLink.MAX_SMALL_VALUE_BYTES;
      return new CacheMessage.SignedGet(
          new CacheMessage.Get(
              callId,
              key,
              historyId,
              grant.leaseFloor(),
              maxValueBytes,
              /* hitOnly= */ source == null));
    }

    @Override
    protected void onReply(Message reply) {
      if (reply instanceof CacheMessage.SignedHit hit && meetsFloor(hit.answer().answer())) {
        finishFill(hit.answer(), peer);
      } else if (reply instanceof LeaseGrant secondGrant) {
        sourceGrant = secondGrant;
        endSourceLease();
        continueWithoutSource();
      } else if (reply instanceof CacheMessage.LargeValue && !large && !originAsked) {
        peer.sendLargeCall(new SourceCall(peer));
      } else {
        rejectReply(reply);
      }
    }

    private boolean meetsFloor(Answer answer) {
      return answer.historyId() == historyId && answer.validThrough() >= grant.leaseFloor();
    }

    @Override
    protected void onError(RequestError error) {
      continueWithoutSource();
    }

    @Override
    protected boolean onSlow() {
      peer.checkHealth();
      if (isOverdue() || (!originAsked && !large && origins.router.getHedgeBudget().tryAcquire())) {
        readOrigin();
      }
      failIfNoAnswerIsExpected();
      return isFinished() || isOverdue();
    }
  }
}
