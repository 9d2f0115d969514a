package dev.fencecache.client.engine.read;

import static java.util.Objects.requireNonNullElse;

import dev.fencecache.client.engine.freshness.Prober;
import dev.fencecache.client.engine.loop.DeadlineQueue;
import dev.fencecache.client.engine.operation.ClientCounters;
import dev.fencecache.client.engine.operation.Errors;
import dev.fencecache.client.engine.routing.Call;
import dev.fencecache.client.engine.routing.Peer;
import dev.fencecache.client.engine.routing.ReplicaState;
import dev.fencecache.client.engine.routing.Router;
import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.ErrorCode;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.data.RequestError;
import dev.fencecache.core.data.SignedAnswer;
import dev.fencecache.core.database.Callback;
import dev.fencecache.core.database.ReadLimit;
import dev.fencecache.core.message.Message;
import dev.fencecache.core.message.OriginMessage;
import dev.fencecache.core.message.OriginMessage.ReadPriority;
import dev.fencecache.core.runtime.Clock;
import dev.fencecache.core.runtime.NodeContext;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Reads one row at or after a floor: from a replica that has reached it, else from the primary.
 * Confined to the event loop.
 */
final class OriginRead extends DeadlineQueue.Entry {
  private static final long TIMEOUT_NANOS = ReadLimit.TIMEOUT.toNanos();
  private static final int MAX_REPLICA_ATTEMPT_COUNT = 3;
  private static final int REPLICA_WAIT_MILLIS = 2;
  private static final int PRIMARY_WAIT_MILLIS = 100;

  /** An origin saves unused capacity for longer than this, so a backoff wastes none. */
  private static final int MAX_BACKOFF_MILLIS = 25;

  /**
   * While these fills alone exceed the capacity, their refusals keep all other reads in backoff.
   */
  private static final long POPULAR_BACKOFF_REDUCTION_NANOS = Duration.ofMillis(20).toNanos();

  private static final RequestError BACKOFF_ERROR =
      new RequestError(
          ErrorCode.OVERLOADED,
          "the database's read capacity is exhausted",
          MAX_BACKOFF_MILLIS,
          null,
          null);

  /**
   * An answer that meets the floor, in the floor's history.
   *
   * @param probe the probe that preceded the read, after {@link #startWithProbe}
   */
  record Result(SignedAnswer signed, @Nullable LogPosition probe) {}

  private final NodeContext context;
  private final DeadlineQueue deadlines;
  private final Prober prober;
  private final Router router;
  private final ClientCounters counters;
  private final PrimaryReadWindow primaryWindow;
  private final Clock clock;
  private final Callback<Result> callback;
  private final Key key;

  private final LogPosition floor;
  private final ReadPriority priority;
  private final List<ReplicaState> triedReplicas = new ArrayList<>(1);
  private final List<ReadCall> pendingCalls = new ArrayList<>(1);
  private long backoffReductionNanos;
  private boolean withProbe;
  private boolean primaryRequired;
  private boolean primaryTried;
  private boolean primaryRefused;
  private boolean substituteTried;
  private @Nullable RequestError overloadError;

  /** The primary's {@code UNAVAILABLE}, which lets the read wait although a replica refused it. */
  private @Nullable RequestError primaryRetryError;

  private boolean finished;

  OriginRead(
      NodeContext context,
      DeadlineQueue deadlines,
      Prober prober,
      Router router,
      ClientCounters counters,
      PrimaryReadWindow primaryWindow,
      Key key,
      LogPosition floor,
      ReadPriority priority,
      Callback<Result> callback) {
    this.context = context;
    this.deadlines = deadlines;
    this.prober = prober;
    this.router = router;
    this.counters = counters;
    this.primaryWindow = primaryWindow;
    this.callback = callback;
    this.clock = context.getClock();
    this.key = key;
    this.floor = floor;
    this.priority = priority;
  }

  final void start() {
    deadlines.schedule(this, clock.readNanos() + TIMEOUT_NANOS);
    continueAfter(RequestError.of(ErrorCode.UNAVAILABLE, "no suitable origin is reachable"));
  }

  /** Starts a fill that many later reads will hit, so it takes precedence in an overload. */
  final void startPopularFill() {
    backoffReductionNanos = POPULAR_BACKOFF_REDUCTION_NANOS;
    start();
  }

  /** Starts a read whose floor no replica is likely to have reached. */
  final void startOnPrimary() {
    primaryRequired = true;
    start();
  }

  /** Starts a linearizable read: the primary probes first, which a deposed primary cannot. */
  final void startWithProbe() {
    withProbe = true;
    primaryRequired = true;
    start();
  }

  @Override
  protected final void onDeadline() {
    // An origin answers pings although its database is silent. The retry must avoid it.
    for (ReadCall call : pendingCalls) {
      if (call.replica != null) {
        call.replica.recordUnavailable(clock.readNanos());
      }
    }
    fail(RequestError.of(ErrorCode.UNAVAILABLE, "no origin replied"));
  }

  private void continueAfter(RequestError error) {
    if (!trySendNextCall() && pendingCalls.isEmpty()) {
      fail(overloadError == null ? error : requireNonNullElse(primaryRetryError, overloadError));
    }
    failIfRefused();
  }

  /** A refusal does not wait for replicas that have stopped replying. */
  private void failIfRefused() {
    if (primaryRefused
        && overloadError != null
        && pendingCalls.stream().noneMatch(call -> call.peer.isAvailable())) {
      fail(requireNonNullElse(primaryRetryError, overloadError));
    }
  }

  private boolean trySendNextCall() {
    if (finished || primaryTried) {
      return false;
    }
    return (!primaryRequired && tryCallReplicaOrSubstitute()) || tryCallPrimary();
  }

  /**
   * If every replica is slow, the primary substitutes for them with its spare capacity. It cannot
   * take their whole load, so the reads that it refuses go to a slow replica.
   */
  private boolean tryCallReplicaOrSubstitute() {
    ReplicaState replica =
        triedReplicas.size() < MAX_REPLICA_ATTEMPT_COUNT ? drawReplica(Peer::isResponsive) : null;
    if (replica == null) {
      replica = drawReplica(Peer::isAvailable);
      if (replica == null || !triedReplicas.isEmpty()) {
        return false;
      }
      Peer primary = substituteTried ? null : router.findPrimary();
      substituteTried = true;
      if (primary != null && primary.isResponsive()) {
        sendCall(new SubstituteCall(primary));
        return true;
      } else if (primary != null) {
        primary.checkHealth();
      }
    }
    triedReplicas.add(replica);
    sendCall(new ReadCall(replica.peer, replica));
    return true;
  }

  private boolean tryCallPrimary() {
    primaryTried = true;
    Peer primary = router.findPrimary();
    if (primary == null) {
      return false;
    }
    long nowNanos = clock.readNanos();
    if (priority != ReadPriority.HIGH
        && (primary.isInBackoff(nowNanos + backoffReductionNanos)
            || (primaryWindow.isFull() && router.isPrimaryOverloaded(nowNanos)))) {
      counters.backoffRefusals.increment();
      overloadError = BACKOFF_ERROR;
      primaryRefused = true;
      return false;
    }
    sendCall(new PrimaryCall(primary));
    return true;
  }

  private void sendCall(ReadCall call) {
    pendingCalls.add(call);
    call.peer.sendCall(call);
  }

  /**
   * Returns a random one of the untried replicas that are likely to meet the floor: in this
   * client's zone, if it has one.
   */
  private @Nullable ReplicaState drawReplica(Predicate<Peer> condition) {
    long nowNanos = clock.readNanos();
    ReplicaState selected = null;
    int candidateCount = 0;
    for (ReplicaState replica : router.getReplicas()) {
      replica.peer.checkHealth();
      if (condition.test(replica.peer)
          && !replica.peer.isInBackoff(nowNanos)
          && replica.isLikelyToMeet(floor.position(), nowNanos)
          && !triedReplicas.contains(replica)
          && (selected == null || !selected.peer.isLocal() || replica.peer.isLocal())) {
        if (selected != null && selected.peer.isLocal() != replica.peer.isLocal()) {
          candidateCount = 0;
        }
        if (context.getRandom().nextInt(++candidateCount) == 0) {
          selected = replica;
        }
      }
    }
    return selected;
  }

  private boolean tryFinish() {
    boolean first = !finished;
    finished = true;
    deadlines.cancel(this);
    return first;
  }

  private void fail(RequestError error) {
    if (tryFinish()) {
      callback.onFailure(error);
    }
  }

  /** An {@code OVERLOADED} without a delay concerns only this read, such as one of a slow view. */
  private boolean requestsBackoff(RequestError error) {
    return error.code() == ErrorCode.OVERLOADED
        && error.retryAfterMillis() > 0
        && priority != ReadPriority.BACKGROUND;
  }

  private boolean meetsFloor(Answer answer) {
    return answer.historyId() == floor.historyId() && answer.validThrough() >= floor.position();
  }

  private class ReadCall extends Call {
    private final @Nullable ReplicaState replica;
    private final Prober.@Nullable Ticket ticket = withProbe ? prober.issueTicket() : null;
    private boolean hedged;

    ReadCall(Peer origin, @Nullable ReplicaState replica) {
      super(origin);
      this.replica = replica;
    }

    @Override
    protected Message createRequest() {
      // Readers can be waiting on the lease of a background read, so it must not queue.
      int maxWaitMillis =
          replica == null && priority != ReadPriority.BACKGROUND
              ? PRIMARY_WAIT_MILLIS
              : REPLICA_WAIT_MILLIS;
      return new OriginMessage.ReadRequest(
          callId, List.of(key), floor, priority, maxWaitMillis, withProbe);
    }

    @Override
    protected void onReply(Message message) {
      if (!(message instanceof OriginMessage.ReadReply reply)
          || reply.answers().size() != 1
          || withProbe != (reply.probe() != null)) {
        rejectReply(message);
        return;
      }
      if (ticket != null && reply.probe() != null) {
        prober.recordReadProbe(ticket, reply.probe(), reply.settingsHash());
      }
      SignedAnswer signed = reply.answers().get(0);
      if (signed == null || !meetsFloor(signed.answer())) {
        onError(RequestError.of(ErrorCode.BEHIND, "node=" + peer.member.id() + " has no answer"));
        return;
      }
      recordPosition(signed.answer().validThrough());
      if (tryFinish()) {
        long returnedCount = counters.databaseReads.getCount();
        callback.onSuccess(new Result(signed, reply.probe()));
        // An answer that several callers share counts once.
        if (counters.databaseReads.getCount() > returnedCount) {
          counters.returnedOriginAnswers.increment();
        }
      }
    }

    @Override
    protected void onError(RequestError error) {
      pendingCalls.remove(this);
      if (error.code() == ErrorCode.HISTORY_MISMATCH) {
        prober.reportHistoryMismatch();
      } else if (error.code() == ErrorCode.OVERLOADED && priority != ReadPriority.BACKGROUND) {
        overloadError = error;
      }
      if (requestsBackoff(error)) {
        peer.startBackoff(
            TimeUnit.MILLISECONDS.toNanos(Math.min(error.retryAfterMillis(), MAX_BACKOFF_MILLIS)));
      }
      if (replica == null) {
        primaryRefused = true;
        primaryRetryError = error.code() == ErrorCode.UNAVAILABLE ? error : null;
        router.reportPrimaryError(error);
      } else if (error.code() == ErrorCode.BEHIND) {
        primaryRequired = true;
        if (error.sourcePosition() != null) {
          recordPosition(error.sourcePosition().position());
        }
      } else if (Errors.toFinalException(error) == null) {
        replica.recordUnavailable(clock.readNanos());
      }
      continueAfter(error);
    }

    @Override
    protected boolean onSlow() {
      if (replica == null) {
        router.reportSlowPrimary();
        return finished;
      }
      if (!finished
          && !primaryTried
          && !hedged
          && (!peer.isAvailable() || router.getHedgeBudget().tryAcquire())) {
        hedged = true;
        trySendNextCall();
      }
      peer.checkHealth();
      failIfRefused();
      return finished;
    }

    private void recordPosition(long position) {
      if (replica != null) {
        long nowNanos = clock.readNanos();
        long lagNanos = prober.getWindow().estimateLagNanos(position, nowNanos);
        replica.recordPosition(position, lagNanos, nowNanos);
      }
    }
  }

  /** A read that occupies the {@link PrimaryReadWindow}. */
  private final class PrimaryCall extends ReadCall {
    private boolean inWindow = true;

    PrimaryCall(Peer primary) {
      super(primary, null);
      primaryWindow.startRead();
    }

    @Override
    protected void onReply(Message message) {
      leaveWindow(/* refused= */ false);
      super.onReply(message);
    }

    @Override
    protected void onError(RequestError error) {
      leaveWindow(requestsBackoff(error));
      super.onError(error);
    }

    private void leaveWindow(boolean refused) {
      if (inWindow) {
        inWindow = false;
        primaryWindow.finishRead(refused);
      }
    }
  }

  /** A read at the primary that a slow replica could also serve. */
  private final class SubstituteCall extends ReadCall {
    SubstituteCall(Peer primary) {
      super(primary, null);
    }

    @Override
    protected Message createRequest() {
      return new OriginMessage.ReadRequest(
          callId, List.of(key), floor, ReadPriority.BACKGROUND, REPLICA_WAIT_MILLIS, false);
    }

    @Override
    protected void onReply(Message message) {
      long nowNanos = clock.readNanos();
      // If the primary is no faster, the replicas thereby stop counting as slow.
      router.getReplicaHedgeDelay().recordLatency(nowNanos - sentAtNanos, nowNanos);
      super.onReply(message);
    }

    @Override
    protected void onError(RequestError error) {
      pendingCalls.remove(this);
      router.reportPrimaryError(error);
      continueAfter(error);
    }

    @Override
    protected boolean onSlow() {
      trySendNextCall();
      return true;
    }
  }
}
