package dev.fencecache.store.replication;

import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.cluster.Membership;
import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.link.PeerLink;
import dev.fencecache.core.message.ControlMessage.Failure;
import dev.fencecache.core.message.Message;
import dev.fencecache.core.runtime.Connection;
import dev.fencecache.core.runtime.ConnectionHandler;
import dev.fencecache.core.runtime.NodeContext;
import dev.fencecache.core.runtime.Timer;
import java.time.Duration;
import java.util.List;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Sends a replica's requests, one at a time, to its parent in the {@link ReplicaTree} or else to a
 * primary group member. It moves to the next member after a refusal, a timeout or a disconnect.
 * Confined to the event loop.
 */
final class SourceSelector implements ConnectionHandler {
  private static final long BACKOFF_NANOS = Duration.ofMillis(20).toNanos();
  private static final long PRIMARY_FALLBACK_NANOS = Duration.ofSeconds(2).toNanos();
  private static final long PARENT_RETRY_NANOS = Duration.ofSeconds(3).toNanos();
  private static final long MIN_TIMEOUT_NANOS = Duration.ofMillis(400).toNanos();
  private static final long MIN_PARENT_TIMEOUT_NANOS = Duration.ofMillis(1200).toNanos();
  private static final long MAX_TIMEOUT_NANOS = Duration.ofSeconds(4).toNanos();

  /** The replica's side of the exchange. */
  interface Listener {
    /** Called with the reply or {@link Failure} of the outstanding request. */
    void onReply(Message reply);

    /** Called when the outstanding request has failed, and the next goes to another member. */
    void onSourceChange();

    /** Called when the next request can be sent. */
    void onIdle();
  }

  private final NodeContext context;
  private final Listener listener;
  private final TransferTimeout transferTimeout = new TransferTimeout();
  private List<PeerLink> links = List.of();
  private @Nullable PeerLink parentLink;
  private boolean callingParent;
  private long parentRetryAtNanos;
  private int memberStep;
  private int sourceIndex;
  private int failureCount;
  private long callId;
  private long sentAtNanos;
  private long announcedBytes;
  private long timeoutNanos = MIN_TIMEOUT_NANOS;
  private long primaryAllowedUntilNanos;
  private @Nullable Timer callTimeout;
  private boolean backingOff;

  SourceSelector(NodeContext context, Listener listener) {
    this.context = context;
    this.listener = listener;
    this.parentRetryAtNanos = context.getClock().readNanos();
    this.primaryAllowedUntilNanos = context.getClock().readNanos();
  }

  void updateMembership(Membership membership, ReplicaTree tree) {
    setParent(tree.parent());
    memberStep = tree.memberStep();
    List<Member> members = membership.getMembers(Role.PRIMARY_GROUP);
    if (members.isEmpty() || members.equals(links.stream().map(PeerLink::getMember).toList())) {
      return;
    }
    links.forEach(PeerLink::close);
    links = members.stream().map(member -> new PeerLink(context, member, this)).toList();
    sourceIndex = Math.floorMod(tree.firstMemberIndex(), links.size());
    failCall();
  }

  void close() {
    endCall();
    links.forEach(PeerLink::close);
    links = List.of();
    setParent(null);
  }

  boolean isIdle() {
    return callTimeout == null && !backingOff && !links.isEmpty();
  }

  /** Returns whether every member has failed recently, so that the leader has to serve. */
  boolean isPrimaryAllowed() {
    return context.getClock().readNanos() - primaryAllowedUntilNanos < 0;
  }

  /**
   * Sends the request that {@code requestFactory} creates from a call id. Requires {@link #isIdle}.
   *
   * @param copying whether a snapshot copy is in progress, which only the current member can serve
   */
  void sendRequest(LongFunction<Message> requestFactory, boolean copying) {
    Message request = requestFactory.apply(++callId);
    sentAtNanos = context.getClock().readNanos();
    announcedBytes = 0;
    callingParent =
        parentLink != null
            && parentLink.isOpen()
            && !copying
            && request instanceof ReplicationMessage.FetchRequest
            && sentAtNanos - parentRetryAtNanos >= 0;
    PeerLink link = getCalledLink();
    long callTimeoutNanos =
        callingParent ? Math.max(MIN_PARENT_TIMEOUT_NANOS, timeoutNanos) : timeoutNanos;
    callTimeout =
        context.schedule(copying ? MAX_TIMEOUT_NANOS : callTimeoutNanos, this::handleTimeout);
    if (link.isOpen()) {
      link.send(request);
    } else {
      failCall();
    }
  }

  @Override
  public void onMessage(Connection connection, Message message) {
    if (callTimeout == null || message.callId() != callId) {
      return;
    }
    if (message instanceof ReplicationMessage.ReplySize size) {
      announcedBytes = size.byteCount();
      callTimeout.cancel();
      callTimeout =
          context.schedule(
              timeoutNanos + transferTimeout.computeNanos(announcedBytes), this::handleTimeout);
      return;
    }
    listener.onReply(message);
    if (message instanceof Failure) {
      failCall();
      return;
    }
    endCall();
    failureCount = 0;
    transferTimeout.recordSuccess(announcedBytes);
    long elapsedNanos = context.getClock().readNanos() - sentAtNanos;
    // The timeout falls slowly, because a needless one discards a reply and makes the next larger.
    timeoutNanos =
        Math.clamp(
            Math.max(4 * elapsedNanos, timeoutNanos * 63 / 64),
            MIN_TIMEOUT_NANOS,
            MAX_TIMEOUT_NANOS);
    listener.onIdle();
  }

  @Override
  public void onClose(Connection connection) {
    if (!getCalledLink().isOpen()) {
      failCall();
    }
  }

  private PeerLink getCalledLink() {
    return callingParent && parentLink != null ? parentLink : links.get(sourceIndex);
  }

  /** A request to the previous parent ends by its timeout. */
  private void setParent(@Nullable Member parent) {
    if (parentLink != null && !parentLink.getMember().equals(parent)) {
      parentLink.close();
      parentLink = null;
    }
    if (parentLink == null && parent != null) {
      parentLink = new PeerLink(context, parent, this);
    }
  }

  private void handleTimeout() {
    context.getMetrics().getCounter("replica_source_timeouts_total").increment();
    timeoutNanos = Math.min(MAX_TIMEOUT_NANOS, 2 * timeoutNanos);
    transferTimeout.recordTimeout(announcedBytes);
    // After a partition, a new connection recovers sooner than TCP's retransmission backoff.
    getCalledLink().reconnect();
    failCall();
  }

  private void failCall() {
    if (callTimeout == null) {
      return;
    }
    endCall();
    boolean allFailed = false;
    if (callingParent) {
      context.getMetrics().getCounter("replica_parent_failures_total").increment();
      parentRetryAtNanos = context.getClock().readNanos() + PARENT_RETRY_NANOS;
    } else {
      sourceIndex = Math.floorMod(sourceIndex + memberStep, links.size());
      allFailed = ++failureCount % links.size() == 0;
    }
    if (allFailed) {
      primaryAllowedUntilNanos = context.getClock().readNanos() + PRIMARY_FALLBACK_NANOS;
    }
    backingOff = true;
    listener.onSourceChange();
    context.schedule(
        allFailed ? BACKOFF_NANOS : 0,
        () -> {
          backingOff = false;
          listener.onIdle();
        });
  }

  private void endCall() {
    if (callTimeout != null) {
      callTimeout.cancel();
      callTimeout = null;
    }
  }
}
