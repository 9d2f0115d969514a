package dev.fencecache.store.raft;

import dev.fencecache.core.data.ErrorCode;
import dev.fencecache.core.data.RequestError;
import dev.fencecache.core.message.ControlMessage.Failure;
import dev.fencecache.core.message.Message;
import dev.fencecache.core.runtime.Connection;
import dev.fencecache.core.runtime.ConnectionHandler;
import dev.fencecache.core.runtime.NodeContext;
import dev.fencecache.store.raft.RaftMessage.Reply;
import dev.fencecache.store.raft.RaftMessage.Request;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;

/** Takes the calls of other members from the event loop to the one thread that serves them. */
final class RaftRequestHandler implements ConnectionHandler {
  private static final int MAX_QUEUED_CALL_COUNT = 32;

  private record Call(Connection connection, Request request) {}

  private final NodeContext context;
  private final GroupPeers peers;
  private final StallLog stallLog;
  private final BlockingQueue<Call> calls = new ArrayBlockingQueue<>(MAX_QUEUED_CALL_COUNT);
  private volatile boolean serving;

  RaftRequestHandler(NodeContext context, GroupPeers peers, StallLog stallLog) {
    this.context = context;
    this.peers = peers;
    this.stallLog = stallLog;
  }

  @Override
  public void onMessage(Connection connection, Message message) {
    Optional<PeerChannel> channel = peers.findChannel(connection.getPeerId());
    if (channel.isEmpty()) {
      connection.close();
      return;
    }
    channel.get().recordActivity();
    if (message instanceof RaftMessage.Heartbeat) {
      // On a saturated link, the leader's own heartbeats queue behind entries. The echo does not.
      connection.send(message);
    } else if (message instanceof Request request
        && !(serving && calls.offer(new Call(connection, request)))) {
      connection.send(createRefusal(request, "the member is starting or its call queue is full"));
    }
  }

  /**
   * Serves calls on the current thread until it is interrupted. An I/O error ends it, because Ratis
   * would carry on with a term or vote that it failed to save.
   */
  void serveCalls(GuardedProtocol protocol) throws IOException, InterruptedException {
    serving = true;
    while (true) {
      Call call = calls.take();
      Message reply = handleRequest(protocol, call.request);
      context.execute(() -> call.connection.send(reply));
    }
  }

  private Message handleRequest(GuardedProtocol protocol, Request request)
      throws IOException, InterruptedException {
    long startedAtNanos = context.getClock().readNanos();
    try {
      return new Reply(request.callId(), protocol.handleRequest(request));
    } catch (CallRefusedException e) {
      return createRefusal(request, e.toString());
    } finally {
      stallLog.checkDuration("follower_call", startedAtNanos);
    }
  }

  private Failure createRefusal(Request request, String detail) {
    context.getMetrics().getCounter("raft_refused_calls_total").increment();
    return new Failure(request.callId(), RequestError.of(ErrorCode.UNAVAILABLE, detail));
  }
}
