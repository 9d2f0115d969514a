package dev.fencecache.server.cache;

import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.data.ErrorCode;
import dev.fencecache.core.data.RequestError;
import dev.fencecache.core.database.Callback;
import dev.fencecache.core.link.CallTable;
import dev.fencecache.core.message.ControlMessage;
import dev.fencecache.core.message.Message;
import dev.fencecache.core.runtime.Connection;
import dev.fencecache.core.runtime.ConnectionHandler;
import dev.fencecache.core.runtime.NodeContext;
import dev.fencecache.core.runtime.Timer;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.LongFunction;

/**
 * Makes calls to other nodes on connections opened on demand. A timeout closes the connection, and
 * the calls on a closed connection fail with {@link #NO_REPLY_ERROR}.
 */
final class PeerCaller {
  static final RequestError NO_REPLY_ERROR =
      RequestError.of(ErrorCode.UNAVAILABLE, "the peer did not reply");

  private static final long TIMEOUT_NANOS = Duration.ofSeconds(2).toNanos();

  private final NodeContext context;
  private final Map<Member, Peer> peers = new LinkedHashMap<>();

  private record Call(Callback<Message> callback, Timer timeout) {}

  PeerCaller(NodeContext context) {
    this.context = context;
  }

  /** Sends the request that {@code requestFactory} creates from a call id. */
  void callPeer(Member member, LongFunction<Message> requestFactory, Callback<Message> callback) {
    Peer peer = peers.computeIfAbsent(member, Peer::new);
    long callId =
        peer.calls.addCall(
            new Call(callback, context.schedule(TIMEOUT_NANOS, peer.connection::close)));
    peer.connection.send(requestFactory.apply(callId));
  }

  /** Closes every connection. The calls in progress get no callback. */
  void cancelCalls() {
    for (Peer peer : peers.values()) {
      peer.calls.removeCalls(_ -> true, call -> call.timeout().cancel());
      peer.connection.close();
    }
    peers.clear();
  }

  private final class Peer implements ConnectionHandler {
    private final Member member;
    private final Connection connection;
    private final CallTable<Call> calls = new CallTable<>();

    Peer(Member member) {
      this.member = member;
      this.connection = context.connect(member, this);
    }

    @Override
    public void onMessage(Connection source, Message reply) {
      Call call = calls.removeCall(reply.callId());
      if (call == null) {
        return;
      }
      call.timeout().cancel();
      if (reply instanceof ControlMessage.Failure failure) {
        call.callback().onFailure(failure.error());
      } else {
        call.callback().onSuccess(reply);
      }
    }

    @Override
    public void onClose(Connection source) {
      peers.remove(member, this);
      calls.removeCalls(
          _ -> true,
          call -> {
            call.timeout().cancel();
            call.callback().onFailure(NO_REPLY_ERROR);
          });
    }
  }
}
