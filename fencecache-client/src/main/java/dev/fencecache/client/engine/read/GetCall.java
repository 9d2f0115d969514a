package dev.fencecache.client.engine.read;

import dev.fencecache.client.engine.routing.LargeValueLink;
import dev.fencecache.client.engine.routing.Peer;
import dev.fencecache.client.engine.routing.ReadCall;
import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.Limits;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.data.RequestError;
import dev.fencecache.core.database.Callback;
import dev.fencecache.core.message.CacheMessage;
import dev.fencecache.core.message.Message;
import dev.fencecache.core.message.OriginMessage.ReadPriority;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/** One request of a {@link ReadOperation} to a cache node, directly or through a forwarder. */
final class GetCall extends ReadCall {
  /** A hedge doubles a large value's traffic, so a node that answers pings gets this long. */
  private static final long MAX_TRANSFER_NANOS = Duration.ofMillis(500).toNanos();

  private final Reader reader;
  private final ReadOperation read;
  private final Peer target;
  final LogPosition floor;
  final ReadPriority priority;
  final boolean sentByLeader;
  private boolean hedgeRefused;
  private boolean heldForStream;

  GetCall(
      Reader reader,
      ReadOperation read,
      Peer firstHop,
      Peer target,
      LogPosition floor,
      ReadPriority priority) {
    super(firstHop);
    this.reader = reader;
    this.read = read;
    this.sentByLeader = read.isLeading();
    this.target = target;
    this.floor = floor;
    this.priority = priority;
  }

  @Override
  protected Message createRequest() {
    int maxValueBytes = large ? Limits.MAX_VALUE_BYTES : LargeValueLink.MAX_SMALL_VALUE_BYTES;
    boolean hitOnly = read.isWarmUpRead(target);
    long position = hitOnly ? Math.max(floor.position(), read.findWarmUpFloor()) : floor.position();
    if (!peer.equals(target)) {
      var get =
          new CacheMessage.Get(
              callId, read.key, floor.historyId(), position, maxValueBytes, /* hitOnly= */ true);
      return new CacheMessage.ForwardedGet(
          target.member.id(), reader.router.getBatcher().getForwardingDelayNanos(), get);
    }
    var get =
        new CacheMessage.Get(
            callId,
            read.key,
            floor.historyId(),
            position,
            maxValueBytes,
            hitOnly,
            isAwaitingStream(),
            /* acceptsBacklog= */ true);
    return read.skippedCopy == null || target.isLocal() || get.awaitsStream() || hitOnly
        ? get
        : new CacheMessage.SignedGet(get);
  }

  /**
   * Returns whether the floor applies to many keys, so that the key has probably not been written.
   * A healthy stream is about to prove that for a recent floor. An older one waits for a gap repair
   * only if the database is likely to refuse the read.
   */
  private boolean isAwaitingStream() {
    return priority == ReadPriority.HIGH
        && floor.position() == read.estimateSharedFloor()
        && !read.isWrittenAt(floor)
        && (reader.prober.getWindow().estimateLagNanos(floor.position() - 1, sentAtNanos)
                < CacheMessage.StreamWait.MAX_NANOS
            || (reader.router.isPrimaryOverloaded(sentAtNanos)
                && !reader.router.isReplicaLikelyToMeet(floor.position(), sentAtNanos)));
  }

  /** The key's fence, or in a backlog a replica, answers sooner. The wait goes on in any case. */
  @Override
  protected void onStreamWait() {
    heldForStream = true;
    if (!read.isFinished()
        && !read.tryRequestFence()
        && reader.streamDelay.isBacklogLikely()
        && reader.router.isReplicaLikelyToMeet(floor.position(), reader.clock.readNanos())) {
      Callback<OriginRead.Result> receiver =
          Callback.of(result -> read.offerAnswer(result.signed().answer(), null), error -> {});
      reader.origins.createRead(read.key, floor, ReadPriority.BACKGROUND, receiver).start();
    }
  }

  @Override
  protected void onReply(Message reply) {
    recordOutcome(/* failed= */ false);
    if (heldForStream) {
      reader.streamDelay.recordWait(reader.clock.readNanos() - sentAtNanos);
    }
    if (reply instanceof CacheMessage.Hit hit) {
      handleHit(hit.answer());
    } else if (reply instanceof CacheMessage.SignedHit hit && read.skippedCopy != null) {
      reader.origins.cacheUpdater.fillSkippedCopy(read.key, hit.answer(), read.skippedCopy);
      handleHit(hit.answer().answer());
    } else if (reply instanceof CacheMessage.LargeValue redirection && !large) {
      read.handleLargeValue(this, TimeUnit.MILLISECONDS.toNanos(redirection.delayMillis()));
    } else if (reply instanceof CacheMessage.LeaseGrant grant) {
      reader.router.recordMiss(read.key, peer);
      read.handleLeaseGrant(this, grant);
    } else {
      rejectReply(reply);
    }
  }

  private void handleHit(Answer answer) {
    read.handleHit(answer, target);
    // A near entry's next transfer can wait, so it starts with a request for its delay.
    if (large
        && (!LargeValueLink.isLarge(answer) || reader.nearCache.findAnswer(read.key) != null)) {
      reader.largeKeys.removeKey(read.key);
    }
    reader.scheduler.refillPipeline(peer);
  }

  /** Returns whether the node's stream had not passed the staleness floor. */
  boolean isBypass(CacheMessage.LeaseGrant grant) {
    return priority == ReadPriority.NORMAL
        && grant.leaseFloor() == floor.position()
        && grant.promisedThrough() == floor.position()
        && floor.position() < reader.prober.getWindow().getNewestPosition();
  }

  @Override
  protected void onError(RequestError error) {
    recordOutcome(/* failed= */ true);
    read.handleGetFailure(error, /* forwarded= */ !peer.equals(target));
  }

  @Override
  protected long getTimeoutNanos() {
    return read.getTimeoutNanos();
  }

  @Override
  protected boolean isReplyUsable(long replyAtNanos) {
    return !read.isFinished() && replyAtNanos - read.getDeadlineNanos() < 0;
  }

  @Override
  protected boolean hasAlternative() {
    return read.hasUntriedCopy();
  }

  @Override
  protected void onSkip() {
    read.handleSkippedGet(peer);
  }

  @Override
  protected void onRefusal() {
    read.handleRefusedGet(peer);
  }

  private void recordOutcome(boolean failed) {
    if (!peer.equals(target)) {
      reader.router.getBatcher().recordForwardedRead(failed);
    }
  }

  @Override
  protected boolean onSlow() {
    if (large
        && peer.isAvailable()
        && reader.clock.readNanos() - sentAtNanos < MAX_TRANSFER_NANOS) {
      peer.checkHealth();
      return read.isFinished();
    }
    if (!read.isFinished() && !read.tryAcquireHedge(this, hedgeRefused)) {
      hedgeRefused = true;
      return false;
    }
    read.resume();
    return true;
  }
}
