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
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.function.Function;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedInputStream;
import org.apache.ratis.thirdparty.com.google.protobuf.UnsafeByteOperations;
import org.jspecify.annotations.Nullable;

/** Takes the calls of other members from the event loop to the one thread that serves them. */
final class RaftRequestHandler implements ConnectionHandler {
  private static final int MAX_EXCHANGE_CALL_COUNT = 16;

  private final NodeContext context;
  private final GroupPeers peers;
  private final DirectoryGuard directoryGuard;
  private final StopRecords stopRecords;
  private final StateVerifier verifier;
  private final AppendForwarder forwarder;
  private final StallLog stallLog;
  private final CallQueue calls;
  private final BlockingQueue<Call> exchangeCalls =
      new ArrayBlockingQueue<>(MAX_EXCHANGE_CALL_COUNT);
  private volatile boolean serving;

  RaftRequestHandler(
      NodeContext context,
      GroupPeers peers,
      DirectoryGuard directoryGuard,
      StopRecords stopRecords,
      StateVerifier verifier,
      AppendForwarder forwarder,
      StallLog stallLog) {
    this.context = context;
    this.peers = peers;
    this.directoryGuard = directoryGuard;
    this.stopRecords = stopRecords;
    this.verifier = verifier;
    this.forwarder = forwarder;
    this.stallLog = stallLog;
    this.calls = new CallQueue(context.getClock());
  }

  @Override
  public void onMessage(Connection connection, Message message) {
    Optional<PeerChannel> channel = peers.findChannel(connection.getPeerId());
    if (channel.isEmpty()) {
      connection.close();
      return;
    }
    if (message instanceof RaftMessage.Heartbeat heartbeat) {
      if (admitSender(channel.get(), heartbeat.processId())) {
        channel.get().setSpareDiskBytes(heartbeat.spareDiskBytes());
      }
      // On a saturated link, the leader's own heartbeats queue behind entries. The echo does not.
      connection.send(new RaftMessage.Heartbeat(peers.processId()));
    } else if (message instanceof Request request) {
      try {
        if (!admitSender(channel.get(), request.processId())) {
          throw new CallRefusedException(
              "the caller has not answered at the address that %s has for node_id=%s"
                  .formatted(context.getNodeId(), connection.getPeerId()));
        }
        acceptRequest(connection, request);
      } catch (IOException e) {
        connection.send(createRefusal(request, e.toString()));
      }
    }
  }

  /**
   * Serves calls on the current thread until it is interrupted. An I/O error ends it, because Ratis
   * would carry on with a term or vote that it failed to save.
   */
  void serveCalls(GuardedProtocol protocol, RaftLog log) throws IOException, InterruptedException {
    serving = true;
    while (true) {
      Batch batch = calls.takeBatch(log.getNextIndex());
      serveBatch(protocol, batch);
    }
  }

  /** Serves the calls that precede the start of Ratis, until the current thread is interrupted. */
  void serveExchangeCalls() throws IOException, InterruptedException {
    while (true) {
      Call call = exchangeCalls.take();
      try {
        byte[] payload =
            directoryGuard.handleExchange(call.connection().getPeerId(), call.request().payload());
        sendReplies(List.of(call), request -> new Reply(request.callId(), payload));
      } catch (CallRefusedException e) {
        sendReplies(List.of(call), request -> createRefusal(request, e.toString()));
      }
    }
  }

  private static boolean admitSender(PeerChannel channel, long processId) {
    if (channel.isPublishedProcess(processId)) {
      channel.recordActivity();
      return true;
    }
    channel.shortenBackoff();
    return false;
  }

  private void acceptRequest(Connection connection, Request request) throws IOException {
    AppendEntriesRequestProto append = parseAppend(request);
    var call = new Call(connection, request, append);
    if (request.procedure() == Procedure.EXCHANGE_STARTS) {
      if (!exchangeCalls.offer(call)) {
        throw new CallRefusedException("the exchange queue is full");
      }
    } else if (request.procedure() == Procedure.PING) {
      connection.send(new Reply(request.callId(), new byte[0]));
    } else if (!serving) {
      throw new CallRefusedException("the member is starting");
    } else if (request.procedure() == Procedure.GET_STATE_REPORT) {
      connection.send(new Reply(request.callId(), verifier.getReport().encode()));
    } else if (request.procedure() == Procedure.REPORT_DIVERGENCE) {
      connection.send(
          new Reply(request.callId(), verifier.handleDivergenceReport(request.payload())));
    } else if (request.procedure() == Procedure.RECORD_STOP) {
      connection.send(
          new Reply(
              request.callId(),
              stopRecords.handleRecord(connection.getPeerId(), request.payload())));
    } else if (request.procedure() == Procedure.CLAIM_STOP_RECORD) {
      connection.send(
          new Reply(
              request.callId(),
              stopRecords.handleClaim(connection.getPeerId(), request.payload())));
    } else if (request.procedure() == Procedure.FORWARD_APPEND) {
      var _ =
          forwarder
              .forwardRequest(request.payload())
              .whenComplete(
                  (payload, error) ->
                      sendReplies(
                          List.of(call),
                          _ ->
                              error == null
                                  ? new Reply(request.callId(), payload)
                                  : createRefusal(request, error.toString())));
    } else if (!calls.offerCall(call)) {
      throw new CallRefusedException("the call queue is full");
    } else if (append != null
        && !append
            .getServerRequest()
            .getRequestorId()
            .toStringUtf8()
            .equals(connection.getPeerId())) {
      forwarder.recordForwardedArrival();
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

  /** Parses without copying the entries, which then share the arrays of {@code request}. */
  private static @Nullable AppendEntriesRequestProto parseAppend(Request request)
      throws IOException {
    if (request.procedure() != Procedure.APPEND_ENTRIES) {
      return null;
    }
    var append = AppendEntriesRequestProto.newBuilder().mergeFrom(request.payload());
    for (byte[] entry : request.entries()) {
      CodedInputStream input = UnsafeByteOperations.unsafeWrap(entry).newCodedInput();
      input.enableAliasing(true);
      append.addEntries(LogEntryProto.parseFrom(input));
    }
    return append.build();
  }

  private Failure createRefusal(Request request, String detail) {
    context.getMetrics().getCounter("raft_refused_calls_total").increment();
    return new Failure(request.callId(), RequestError.of(ErrorCode.UNAVAILABLE, detail));
  }
}
