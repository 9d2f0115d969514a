package dev.fencecache.client.engine.read;

import dev.fencecache.client.engine.freshness.FreshAnswer;
import dev.fencecache.client.engine.freshness.ProbeWindow;
import dev.fencecache.client.engine.freshness.ReadRequirement;
import dev.fencecache.client.engine.freshness.SessionState;
import dev.fencecache.client.engine.operation.Errors;
import dev.fencecache.client.engine.routing.Peer;
import dev.fencecache.client.exception.FenceCacheException;
import dev.fencecache.client.exception.FreshnessUnprovenException;
import dev.fencecache.client.exception.OverloadedException;
import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.ErrorCode;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.data.RequestError;
import dev.fencecache.core.database.Callback;
import dev.fencecache.core.message.CacheMessage;
import dev.fencecache.core.message.OriginMessage.ReadPriority;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Reads one key: from the cache nodes of its preference list, and from an origin if one of them
 * grants a lease or none can serve. Every answer ends at {@link #offerAnswer}.
 *
 * <p>A read can follow another of its key, and check that one's answer against its own floors. It
 * follows a read that started in the same chunk, or the leader, which is transferring a large
 * value.
 */
final class ReadOperation extends RoutedOperation {
  private static final long RETRY_DELAY_NANOS = Duration.ofMillis(20).toNanos();
  private static final long MAX_RETRY_DELAY_NANOS = Duration.ofSeconds(1).toNanos();

  /** How long the refusal of one attempt waits for another attempt to succeed. */
  private static final long REFUSAL_DELAY_NANOS = Duration.ofMillis(40).toNanos();

  private static final Duration NODE_RETRY_AFTER = Duration.ofMillis(50);

  private static final RequestError UNUSED_LEASE_ERROR =
      RequestError.of(ErrorCode.UNAVAILABLE, "the read no longer needs the lease");

  /** After this many rejected answers the primary is asked, whose answer cannot be outdated. */
  private static final int MAX_REJECTION_COUNT = 3;

  private static final int MIN_MEDIUM_VALUE_BYTES = 8 * 1024;

  private final Reader reader;
  private final ReadRequirement requirement;
  private final ReadCallback callback;

  // The floor of the first attempt. A session that edits or reads the key faster than it is filled
  // would otherwise reject every answer.
  private @Nullable LogPosition firstFloor;
  private @Nullable List<ReadOperation> followers;
  private @Nullable KeyFence fence;
  private boolean fenceRequested;
  private boolean fencePending;
  private boolean primaryTried;
  private boolean leading;

  private int rejectionCount;
  private long retryBackoffNanos;

  // The shares of this read and its followers in the counts of the scheduler and the reader.
  private int missCount;
  private int postponedReadCount;

  private boolean directReadPending;

  // Requests to cache nodes, and fills of their leases, that can still produce an answer.
  private int pendingAttemptCount;
  private int pendingFillCount;

  ReadOperation(
      Reader reader,
      SessionState session,
      Key key,
      ReadRequirement requirement,
      long startedAtNanos,
      ReadCallback callback) {
    super(
        reader.scheduler, reader.router, session, key, startedAtNanos, requirement.timeoutNanos());
    this.reader = reader;
    this.requirement = requirement;
    this.callback = callback;
  }

  /** An ignored outcome does not tell the caller of the change, so it is left for the next call. */
  @Override
  protected boolean detectHistoryChange(ProbeWindow window) {
    return callback.isAwaited()
        ? super.detectHistoryChange(window)
        : !session.tryEnterHistory(window);
  }

  @Override
  protected void sendAttempt(ProbeWindow window) {
    LogPosition minimum = requirement.minimum();
    if (minimum != null && !window.lineage.containsPosition(minimum)) {
      failWithHistoryChange(window);
      return;
    }
    long sessionFloor = Math.max(session.getFloor(key), minimum == null ? 0 : minimum.position());
    if (!isCacheable() || rejectionCount >= MAX_REJECTION_COUNT) {
      limitWaitDuringOutage();
      if (!directReadPending) {
        directReadPending = true;
        recordMiss();
        readPrimary(new LogPosition(window.historyId, sessionFloor));
      }
      return;
    }
    long stalenessFloor = findStalenessFloor(window);
    if (stalenessFloor == ProbeWindow.NO_FLOOR) {
      limitWaitDuringOutage();
      awaitProbe();
      return;
    }
    var floor = new LogPosition(window.historyId, Math.max(stalenessFloor, sessionFloor));
    if (firstFloor == null) {
      firstFloor = floor;
      if (tryShareRequest()) {
        return;
      }
    }
    if (pendingAttemptCount == 0 && tryFollowLeader()) {
      return;
    }
    ReadPriority priority = sessionFloor > stalenessFloor ? ReadPriority.HIGH : ReadPriority.NORMAL;
    if (priority == ReadPriority.HIGH && tryAwaitFence(floor)) {
      return;
    }
    if (fence != null) {
      if (tryAnswerThroughFence(fence)) {
        return;
      }
      floor = fence.lowerFloor(floor);
      if (!primaryTried && reader.fences.isWriteAheadOfCaches(fence)) {
        readRecentWrite(floor);
        return;
      }
    }
    Peer cacheNode = takeNextCacheNode();
    if (cacheNode != null) {
      pendingAttemptCount++;
      sendGet(cacheNode, floor, priority);
    } else if (!directReadPending && !tryFallBackOnNearCache()) {
      bypassCacheNodes(floor, priority);
    }
  }

  /**
   * A floor that applies to many keys says little about this one, so its fence is probably lower.
   */
  private boolean tryAwaitFence(LogPosition floor) {
    if (!fenceRequested && pendingAttemptCount == 0 && floor.position() == estimateSharedFloor()) {
      fence = reader.fences.takeProbedFence(key, floor);
      fenceRequested = fence != null;
      return reader.fences.isAheadOfCaches(floor) && tryRequestFence();
    }
    return fencePending;
  }

  /** Returns whether the read resumes with the primary's reply. It asks at most once. */
  boolean tryRequestFence() {
    if (fenceRequested || !reader.fences.tryRequestFence(this)) {
      return false;
    }
    fenceRequested = true;
    fencePending = true;
    return true;
  }

  /** Resumes the read; {@code newFence} is null if the primary has not supplied one. */
  void handleFence(@Nullable KeyFence newFence) {
    fence = newFence;
    fencePending = false;
    if (newFence != null) {
      forgetTriedNodes();
    }
    if (newFence != null || pendingAttemptCount == 0) {
      resume();
    }
  }

  /** Returns whether the key is known to have been written at {@code floor}. */
  boolean isWrittenAt(LogPosition floor) {
    return fence != null && fence.reachesFloor(floor) && fence.position() == floor.position();
  }

  /** A cache node and then a replica would each only add a round trip. */
  private void readRecentWrite(LogPosition floor) {
    primaryTried = true;
    directReadPending = true;
    recordMiss();
    Callback<OriginRead.Result> receiver =
        Callback.of(
            result -> handleDirectAnswer(result.signed().answer()),
            error -> {
              directReadPending = false;
              resume();
            });
    reader.origins.createRead(key, floor, ReadPriority.HIGH, receiver).startOnPrimary();
  }

  private boolean tryAnswerThroughFence(KeyFence keyFence) {
    Answer stored = reader.nearCache.findAnswer(key);
    // An outdated entry can still pass the rule, but storing it again would renew its reuse.
    if (stored == null || stored.validThrough() < keyFence.position()) {
      return false;
    }
    Answer answer = keyFence.extendAnswer(stored);
    FreshAnswer fresh = reader.rule.accept(session, key, answer, requirement, ownProbe, firstFloor);
    if (fresh == null || !tryFinish()) {
      return false;
    }
    reader.counters.recordNearHit(key, startedAtNanos);
    reader.nearCache.offerAnswer(key, answer);
    takeFollowers().forEach(ReadOperation::resume);
    callback.onAnswer(fresh);
    return true;
  }

  private void sendGet(Peer target, LogPosition floor, ReadPriority priority) {
    if (reader.largeKeys.containsKey(key)) {
      sendLargeGet(target, floor, priority);
      return;
    }
    if (reader.mediumKeys.containsKey(key)) {
      tryBecomeLeader();
    }
    if (isFirstAttempt()) {
      router
          .getBatcher()
          .sendRead(
              new GetCall(
                  reader,
                  this,
                  router.getBatcher().selectFirstHop(target),
                  target,
                  floor,
                  priority),
              target);
    } else {
      target.sendRead(new GetCall(reader, this, target, target, floor, priority));
    }
  }

  private void sendLargeGet(Peer target, LogPosition floor, ReadPriority priority) {
    tryBecomeLeader();
    target.sendLargeCall(new GetCall(reader, this, target, target, floor, priority));
  }

  private void tryBecomeLeader() {
    if (reader.leadingReads.putIfAbsent(key, this) == null) {
      leading = true;
    }
  }

  /** A read that has rejected an answer must send its own floor. */
  private boolean tryFollowLeader() {
    ReadOperation leader = reader.leadingReads.isEmpty() ? null : reader.leadingReads.get(key);
    if (leader == null || leading || rejectionCount > 0) {
      return false;
    }
    forgetTriedNodes();
    leader.addFollower(this);
    return true;
  }

  /**
   * The shared request is sent after both reads began, so it is as recent as their own would be.
   */
  private boolean tryShareRequest() {
    if (scheduler.registerRead(key, this) instanceof ReadOperation first
        && !first.equals(this)
        && !first.isFinished()
        && Objects.equals(firstFloor, first.firstFloor)) {
      first.addFollower(this);
      return true;
    }
    return false;
  }

  private void addFollower(ReadOperation read) {
    if (followers == null) {
      followers = new ArrayList<>();
    }
    followers.add(read);
  }

  /** Stops leading the key, and returns the reads that the caller must answer or resume. */
  private List<ReadOperation> takeFollowers() {
    if (leading) {
      leading = false;
      reader.leadingReads.remove(key);
    }
    List<ReadOperation> reads = followers == null ? List.of() : followers;
    followers = null;
    return reads;
  }

  private void readPrimary(LogPosition floor) {
    Callback<OriginRead.Result> receiver =
        Callback.of(
            result -> {
              ownProbe = result.probe();
              handleDirectAnswer(result.signed().answer());
            },
            this::handleDirectFailure);
    reader.origins.createRead(key, floor, ReadPriority.HIGH, receiver).startWithProbe();
  }

  private void bypassCacheNodes(LogPosition floor, ReadPriority priority) {
    directReadPending = true;
    recordMiss();
    reader.bypassReads.readKey(
        key, floor, priority, Callback.of(this::handleDirectAnswer, this::handleDirectFailure));
  }

  @Override
  protected FenceCacheException createAbortError(String message) {
    return new FreshnessUnprovenException(message);
  }

  @Override
  protected void onStart() {
    callback.onStart();
  }

  @Override
  protected void onFinish() {
    scheduler.addMissCount(-missCount);
    reader.postponedReadCount -= postponedReadCount;
  }

  @Override
  protected void deliverFailure(FenceCacheException error) {
    reader.counters.failedReads.increment();
    takeFollowers().forEach(ReadOperation::resume);
    callback.onFailure(error);
  }

  /** Returns a floor with a margin, so that an answer that meets it is still fresh on arrival. */
  private long findStalenessFloor(ProbeWindow window) {
    if (ownProbe != null && ownProbe.historyId() == window.historyId) {
      return ownProbe.position();
    }
    long maxAgeNanos = requirement.getMaxSampleAgeNanos();

    return window.findFloor(
        maxAgeNanos - maxAgeNanos / 16, clock.readNanos(), clock.readWallMillis());
  }

  private void limitWaitDuringOutage() {
    if (prober.isInOutage()) {
      failAfter(
          REFUSAL_DELAY_NANOS,
          new FreshnessUnprovenException(
              prober.appendRefusalReason("no probe of the primary has succeeded for seconds")));
    }
  }

  /**
   * Returns {@code received} to the caller if it passes the freshness rule, and retries if not.
   *
   * @param cacheNode the node that had the answer, or null if it came from an origin
   */
  void offerAnswer(Answer received, @Nullable Peer cacheNode) {
    Answer answer = fence == null ? received : fence.extendAnswer(received);
    takeFollowers().forEach(follower -> follower.offerAnswer(answer, cacheNode));
    if (isFinished()) {
      return;
    }
    FreshAnswer fresh = reader.rule.accept(session, key, answer, requirement, ownProbe, firstFloor);
    if (fresh != null && tryFinish()) {
      reader.counters.recordRemoteRead(key, cacheNode != null, reader.clock, startedAtNanos);
      if (cacheNode != null) {
        reader.revalidator.recordHit(cacheNode, key, fresh.getAgeNanos());
      }
      if (isCacheable()) {
        reader.nearCache.offerAnswer(key, answer);
      }
      callback.onAnswer(fresh);
      return;
    }
    reader.counters.rejectedAnswers.increment();
    rejectionCount++;
    forgetTriedNodes();
    ownProbe = null;
    resume();
  }

  private boolean isCacheable() {
    return !requirement.primaryOnly() && !router.isUncached(key);
  }

  @Override
  protected boolean tryAnswerLocally(boolean started) {
    return !requirement.primaryOnly() && tryDeliverNearAnswer(started);
  }

  private boolean tryFallBackOnNearCache() {
    return isCacheable() && !isFinished() && tryDeliverNearAnswer(/* started= */ true);
  }

  /** Returns an answer that is too old to be preferred to a node's, if it still passes the rule. */
  private boolean tryDeliverNearAnswer(boolean started) {
    Answer answer = reader.nearCache.findAnswer(key);
    if (answer == null) {
      return false;
    }
    FreshAnswer fresh = reader.rule.accept(session, key, answer, requirement, ownProbe, firstFloor);
    if (fresh == null || !isCacheable() || (started && !tryFinish())) {
      return false;
    }
    reader.counters.recordNearHit(key, startedAtNanos);
    reader.counters.nearCacheFallbacks.increment();
    takeFollowers().forEach(ReadOperation::resume);
    callback.onAnswer(fresh);
    return true;
  }

  private void handleDirectAnswer(Answer answer) {
    directReadPending = false;
    offerAnswer(answer, null);
  }

  private void handleDirectFailure(RequestError error) {
    directReadPending = false;
    handleOriginFailure(error);
  }

  private void handleOriginFailure(RequestError error) {
    FenceCacheException exception = Errors.toFinalException(error);
    if (exception != null) {
      handleRefusal(exception);
    } else if (error.retryAfterMillis() > 0 && !tryPostponeRead()) {
      handleRefusal(
          new OverloadedException(error.detail(), Duration.ofMillis(error.retryAfterMillis())));
    } else if (!tryFallBackOnNearCache()) {
      forgetTriedNodes();
      resumeAfter(computeRetryDelayNanos(error), error.detail());
    }
  }

  /** A read that waits for the database says nothing about the capacity of the cache nodes. */
  private void recordMiss() {
    if (missCount == 0 && !isFinished()) {
      missCount = countSharingReads();
      scheduler.addMissCount(missCount);
    }
  }

  private int countSharingReads() {
    return 1 + (followers == null ? 0 : followers.size());
  }

  /** The reads that wait for one table leave half of max_pending_read_count to the others. */
  private boolean tryPostponeRead() {
    if (postponedReadCount > 0 || isFinished()) {
      return true;
    }
    int readCount = countSharingReads();
    if (reader.postponedReadCount + readCount > scheduler.queue.getMaxWeight() / 2) {
      return false;
    }
    postponedReadCount = readCount;
    reader.postponedReadCount += readCount;
    return true;
  }

  /** An origin whose queue is full names a delay, which doubles with each such refusal. */
  private long computeRetryDelayNanos(RequestError error) {
    if (error.retryAfterMillis() <= 0) {
      return RETRY_DELAY_NANOS;
    }
    retryBackoffNanos =
        Math.min(
            MAX_RETRY_DELAY_NANOS,
            Math.max(2 * retryBackoffNanos, Duration.ofMillis(error.retryAfterMillis()).toNanos()));
    return retryBackoffNanos;
  }

  private void handleRefusal(FenceCacheException error) {
    if (tryFallBackOnNearCache()) {
      return;
    }
    if (pendingAttemptCount == 0 && !directReadPending) {
      fail(error);
    } else {
      failAfter(REFUSAL_DELAY_NANOS, error);
    }
  }

  boolean isLeading() {
    return leading;
  }

  /**
   * Returns the part of this read's floor that applies to every key, or to the key's whole view.
   */
  long estimateSharedFloor() {
    LogPosition minimum = requirement.minimum();
    return Math.max(session.estimateSharedFloor(key), minimum == null ? 0 : minimum.position());
  }

  void handleHit(Answer answer, Peer cacheNode) {
    if (answer.value() != null && answer.value().length >= MIN_MEDIUM_VALUE_BYTES) {
      reader.mediumKeys.addKey(key);
    } else if (leading) {
      reader.mediumKeys.removeKey(key);
    }
    reader.fences.recordHit(answer);
    pendingAttemptCount--;
    offerAnswer(answer, cacheNode);
  }

  void handleLargeValue(GetCall call, long delayNanos) {
    reader.largeKeys.addKey(key);
    boolean transferStarted = leading && !call.sentByLeader;
    if (isFinished()
        || transferStarted
        || (reader.nearCache.tryExtendReuse(key, delayNanos) && tryFallBackOnNearCache())
        || tryFollowLeader()) {
      pendingAttemptCount--;
    } else {
      sendLargeGet(call.peer, call.floor, call.priority);
    }
  }

  void handleGetFailure(RequestError error, boolean forwarded) {
    pendingAttemptCount--;
    if (forwarded && pendingAttemptCount == 0) {
      // Only a direct request can obtain a lease or a large value.
      forgetTriedNodes();
    }
    if (error.code() == ErrorCode.HISTORY_MISMATCH) {
      prober.reportHistoryMismatch();
    }
    FenceCacheException exception = Errors.toFinalException(error);
    if (exception != null) {
      handleRefusal(exception);
    } else {
      resume();
    }
  }

  /** The read has ended, or will time out before {@code cacheNode} could reply. */
  void handleSkippedGet(Peer cacheNode) {
    pendingAttemptCount--;
    if (!tryFallBackOnNearCache()) {
      resumeAfter(Long.MAX_VALUE, "node=" + cacheNode.member.id() + " has a backlog of reads");
    }
  }

  /** No origin is asked, since the database has far less capacity than the cache nodes. */
  void handleRefusedGet(Peer cacheNode) {
    pendingAttemptCount--;
    if (!tryFallBackOnNearCache() && pendingAttemptCount == 0 && !directReadPending) {
      fail(
          new OverloadedException(
              "the cache node=" + cacheNode.member.id() + " is overloaded", NODE_RETRY_AFTER));
    }
  }

  void handleLeaseGrant(GetCall call, CacheMessage.LeaseGrant grant) {
    // Full nodes keep no second copy, so every hedge would otherwise cost a database read.
    if (grant.deferrable() && (isFinished() || pendingFillCount > 0)) {
      pendingAttemptCount--;
      call.peer.deferMessage(
          new CacheMessage.ReleaseLease(key, grant.leaseId(), UNUSED_LEASE_ERROR));
      return;
    }
    if (call.isBypass(grant)) {
      reader.counters.bypassReads.increment();
    }
    pendingFillCount++;
    recordMiss();
    Callback<LeaseFill.Result> receiver = Callback.of(this::handleFill, this::handleFillFailure);
    new LeaseFill(
            reader.origins, call.peer, key, call.floor.historyId(), grant, call.priority, receiver)
        .start();
  }

  private void handleFill(LeaseFill.Result result) {
    pendingFillCount--;
    pendingAttemptCount--;
    offerAnswer(result.answer(), result.source());
  }

  private void handleFillFailure(RequestError error) {
    pendingFillCount--;
    pendingAttemptCount--;
    handleOriginFailure(error);
  }
}
