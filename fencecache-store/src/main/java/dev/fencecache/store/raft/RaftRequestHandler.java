package dev.fencecache.store.raft;

import dev.fencecache.core.data.ErrorCode;
import dev.fencecache.core.data.RequestError;
import dev.fencecache.core.message.ControlMessage.Failure;
import dev.fencecache.core.message.Message;
import dev.fencecache.core.runtime.Connection;
import dev.fencecache.core.runtime.ConnectionHandler;
import dev.fencecache.core.runtime.NodeContext;
import dev.fencecache.store.raft.CallQueue.Batch;
import dev.fencecache.store.raft.CallQueue.Call;
import dev.fencecache.store.raft.RaftMessage.Procedure;
import dev.fencecache.store.raft.RaftMessage.Reply;
import dev.fencecache.store.raft.RaftMessage.Request;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedInputStream;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import org.jspecify.annotations.Nullable;

/** Takes the calls of other members from the event loop to the one thread that serves them. */
final class RaftRequestHandler implements ConnectionHandler {

  private final NodeContext context;
  private final GroupPeers peers;
  private final StallLog stallLog;
  private final CallQueue calls = new CallQueue();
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
    } else if (message instanceof Request request) {
      try {
        var call = new Call(connection, request, parseAppend(request));
        if (!serving || !calls.offerCall(call)) {
          connection.send(
              createRefusal(request, "the member is starting or its call queue is full"));
        }
      } catch (IOException e) {
        connection.send(createRefusal(request, e.toString()));
      }
    }
  }

  /**
   * Serves calls on the current thread until it is interrupted. An I/O error ends it, because Ratis
   * would carry on with a term or vote that it failed to save.
   */
  void serveCalls(GuardedProtocol protocol) throws IOException, InterruptedException {
    serving = true;
    while (true) {
      Batch batch = calls.takeBatch();
      serveBatch(protocol, batch);
    }
  }

  private void serveBatch(GuardedProtocol protocol, Batch batch)
      throws IOException, InterruptedException {
    long startedAtNanos = context.getClock().readNanos();
    try {
      byte[] payload = protocol.handleRequest(batch.calls().getFirst().request(), batch.append());
      sendReplies(batch.calls(), request -> new Reply(request.callId(), payload));
    } catch (CallRefusedException e) {
      sendReplies(batch.calls(), request -> createRefusal(request, e.toString()));
    }
    stallLog.checkDuration("follower_call", startedAtNanos);
  }

  private void sendReplies(List<Call> servedCalls, Function<Request, Message> replyFactory) {
    context.execute(
        () ->
            servedCalls.forEach(
                call -> call.connection().send(replyFactory.apply(call.request()))));
  }

  /** Parses without copying the entries, which then share the array of the payload. */
  private static @Nullable AppendEntriesRequestProto parseAppend(Request request)
      throws IOException {
    if (request.procedure() != Procedure.APPEND_ENTRIES) {
      return null;
    }
    CodedInputStream input = UnsafeByteOperations.unsafeWrap(request.payload()).newCodedInput();
    input.enableAliasing(true);
    return AppendEntriesRequestProto.parseFrom(input);
  }

  private Failure createRefusal(Request request, String detail) {
    context.getMetrics().getCounter("raft_refused_calls_total").increment();
    return new Failure(request.callId(), RequestError.of(ErrorCode.UNAVAILABLE, detail));
  }
}
