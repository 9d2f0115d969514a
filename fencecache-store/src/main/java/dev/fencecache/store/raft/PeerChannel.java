package dev.fencecache.store.raft;

import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.link.PeerLink;
import dev.fencecache.core.message.ControlMessage.Failure;
import dev.fencecache.core.message.Message;
import dev.fencecache.core.runtime.Connection;
import dev.fencecache.core.runtime.ConnectionHandler;
import dev.fencecache.core.runtime.NodeContext;
import dev.fencecache.store.raft.RaftMessage.Heartbeat;
import dev.fencecache.store.raft.RaftMessage.Procedure;
import dev.fencecache.store.raft.RaftMessage.Reply;
import dev.fencecache.store.raft.RaftMessage.Request;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries blocking calls to another group member over the cluster transport, and detects that
 * member's failure. Confined to the event loop, except where stated.
 *
 * <p>Silence is counted in heartbeats and not in time, so a pause of this process does not make the
 * peer look failed.
 */
final class PeerChannel {
  static final int HEARTBEATS_PER_FAILURE_TIMEOUT = 8;

  private static final Logger LOG = LoggerFactory.getLogger(PeerChannel.class);
  private static final int HEARTBEATS_PER_RECONNECT = 8 * HEARTBEATS_PER_FAILURE_TIMEOUT;

  private static final Duration RECONNECT_DELAY = Duration.ofMillis(20);

  private record PendingCall(CompletableFuture<byte[]> result, long deadlineNanos) {}

  private final NodeContext context;
  private final long processId;
  private final String peerId;
  private final Runnable disconnectListener;
  private final Map<Long, PendingCall> pendingCalls = new ConcurrentHashMap<>();
  private final AtomicLong lastCallId = new AtomicLong();
  private volatile PeerLink link;
  private long silentHeartbeatCount;
  private volatile boolean reachable;
  private @Nullable String lastRejectedId;
  private volatile long spareDiskBytes = RaftMessage.UNKNOWN_SPARE_BYTES;
  private final AtomicLong unansweredHeartbeatCount = new AtomicLong();

  // The last process that has answered a heartbeat at the peer's published address.
  private volatile OptionalLong peerProcessId = OptionalLong.empty();

  PeerChannel(NodeContext context, long processId, Member peer, Runnable disconnectListener) {
    this.context = context;
    this.processId = processId;
    this.peerId = peer.id();
    this.disconnectListener = disconnectListener;
    this.link = new PeerLink(context, peer, new LinkHandler());
  }

  /**
   * Returns whether the peer has left this channel's heartbeats unanswered for several failure
   * timeouts. Its own connection to this member does not count. Thread-safe.
   */
  boolean isDisconnected() {
    return unansweredHeartbeatCount.get() > HEARTBEATS_PER_RECONNECT;
  }

  /** Thread-safe. */
  String getPeerId() {
    return peerId;
  }

  /** Thread-safe. */
  Member getMember() {
    return link.getMember();
  }

  /** Thread-safe. */
  String getHost() {
    return link.getMember().host();
  }

  /** Returns whether the peer is connected and has sent something recently. Thread-safe. */
  boolean isReachable() {
    return reachable;
  }

  /**
   * Returns whether {@code senderProcessId} is the process at the peer's published address. A
   * replaced machine or a copy of the cluster has the same node id and credential.
   */
  boolean isPublishedProcess(long senderProcessId) {
    return peerProcessId.equals(OptionalLong.of(senderProcessId));
  }

  /** Ends the reconnection backoff, because the peer may have restarted. */
  void shortenBackoff() {
    link.shortenBackoff(RECONNECT_DELAY.toNanos());
  }

  /** Calls the peer without blocking. Thread-safe. */
  CompletableFuture<byte[]> startCall(Procedure procedure, byte[] payload, Duration timeout) {
    return sendRequest(procedure, payload, List.of(), timeout);
  }

  /** Like {@link #startCall}, for an append. Thread-safe. */
  CompletableFuture<byte[]> startAppend(AppendEntriesRequestProto request, Duration timeout) {
    return sendRequest(
        Procedure.APPEND_ENTRIES,
        request.toBuilder().clearEntries().build().toByteArray(),
        request.getEntriesList().stream().map(LogEntryProto::toByteArray).toList(),
        timeout);
  }

  private CompletableFuture<byte[]> sendRequest(
      Procedure procedure, byte[] payload, List<byte[]> entries, Duration timeout) {
    long callId = lastCallId.incrementAndGet();
    var result = new CompletableFuture<byte[]>();
    pendingCalls.put(
        callId, new PendingCall(result, context.getClock().readNanos() + timeout.toNanos()));
    if (reachable) {
      context.execute(() -> link.send(new Request(callId, procedure, payload, entries, processId)));
    } else {
      result.completeExceptionally(createUnreachableException());
    }
    return result.whenComplete((reply, error) -> pendingCalls.remove(callId));
  }

  /** Calls the peer and waits for the result. Must not be called on the event loop. */
  byte[] callProcedure(Procedure procedure, byte[] payload, Duration timeout) throws IOException {
    return waitForReply(startCall(procedure, payload, timeout));
  }

  /** Waits for a result of {@link #startCall}. Must not be called on the event loop. */
  byte[] waitForReply(CompletableFuture<byte[]> result) throws IOException {
    try {
      return result.get();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("a call to " + peerId + " was interrupted");
    } catch (ExecutionException e) {
      throw new IOException("a call to " + peerId + " failed: " + e.getCause(), e);
    }
  }

  /** Returns the status of the peer as of some time after this call began. Blocks. */
  MemberStatus fetchStatus(Duration timeout) throws IOException {
    return MemberStatus.decode(callProcedure(Procedure.GET_STATUS, new byte[0], timeout));
  }

  /** Reconnects if the address of {@code peer} has changed. */
  void updateAddress(Member peer) {
    if (!peer.equals(link.getMember())) {
      close();
      peerProcessId = OptionalLong.empty();
      link = new PeerLink(context, peer, new LinkHandler());
    }
  }

  /** Records that a message from the peer has arrived, on any connection. */
  void recordActivity() {
    silentHeartbeatCount = 0;
    reachable = link.isOpen();
  }

  /** Returns the spare disk space that the peer last reported. */
  long getSpareDiskBytes() {
    return spareDiskBytes;
  }

  void setSpareDiskBytes(long byteCount) {
    spareDiskBytes = byteCount;
  }

  void sendHeartbeat(long ownSpareDiskBytes) {
    failExpiredCalls();
    unansweredHeartbeatCount.incrementAndGet();
    if (link.isWritable()) {
      link.send(new Heartbeat(processId, ownSpareDiskBytes));
    }
    if (++silentHeartbeatCount > HEARTBEATS_PER_FAILURE_TIMEOUT) {
      markUnreachable();
    }
    if (silentHeartbeatCount % HEARTBEATS_PER_RECONNECT == 0 && link.isOpen()) {
      link.reconnect();
    }
  }

  void close() {
    link.close();
    markUnreachable();
  }

  /** The start-up checks would count a member that answers at both peers' addresses twice. */
  private void rejectConnection(String answeringId) {
    if (!answeringId.equals(lastRejectedId)) {
      lastRejectedId = answeringId;
      LOG.warn("node_id={} answers at the address of {}", answeringId, link.getMember());
    }
    link.reconnect();
  }

  private void failExpiredCalls() {
    long nowNanos = context.getClock().readNanos();
    for (PendingCall call : pendingCalls.values()) {
      if (nowNanos - call.deadlineNanos >= 0) {
        call.result.completeExceptionally(new TimeoutException());
      }
    }
  }

  private void markUnreachable() {
    reachable = false;
    pendingCalls
        .values()
        .forEach(call -> call.result.completeExceptionally(createUnreachableException()));
  }

  private IOException createUnreachableException() {
    return new IOException(peerId + " is unreachable");
  }

  private final class LinkHandler implements ConnectionHandler {
    @Override
    public void onOpen(Connection connection) {
      if (!connection.getPeerId().equals(peerId)) {
        rejectConnection(connection.getPeerId());
        return;
      }
      connection.send(new Heartbeat(processId));
      recordActivity();
    }

    @Override
    public void onMessage(Connection connection, Message message) {
      recordActivity();
      unansweredHeartbeatCount.set(0);
      PendingCall call = pendingCalls.get(message.callId());
      if (message instanceof Heartbeat heartbeat) {
        peerProcessId = OptionalLong.of(heartbeat.processId());
      } else if (call != null && message instanceof Reply reply) {
        call.result.complete(reply.payload());
      } else if (call != null && message instanceof Failure failure) {
        call.result.completeExceptionally(new IOException(failure.error().detail()));
      }
    }

    @Override
    public void onClose(Connection connection) {
      markUnreachable();
      disconnectListener.run();
    }
  }
}
