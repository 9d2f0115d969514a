package dev.fencecache.workload.database;

import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.data.ErrorCode;
import dev.fencecache.core.data.RequestError;
import dev.fencecache.core.link.CallTable;
import dev.fencecache.core.link.PeerLink;
import dev.fencecache.core.message.ControlMessage;
import dev.fencecache.core.message.Message;
import dev.fencecache.core.runtime.Connection;
import dev.fencecache.core.runtime.ConnectionHandler;
import dev.fencecache.core.runtime.NodeContext;
import dev.fencecache.core.runtime.Timer;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;

/** Requests to origins and their replies. Confined to the event loop. */
final class OriginCalls {
  private record Call(Member origin, CompletableFuture<Message> reply) {}

  private final NodeContext context;
  private final Map<Member, PeerLink> links = new HashMap<>();
  private final CallTable<Call> calls = new CallTable<>();

  OriginCalls(NodeContext context) {
    this.context = context;
  }

  /** Sends the message that {@code request} builds for a call id, and yields its reply. */
  CompletableFuture<Message> sendRequest(
      Member origin, Duration timeout, LongFunction<Message> request) {
    var reply = new CompletableFuture<Message>();
    long callId = calls.addCall(new Call(origin, reply));
    Timer timer =
        context.schedule(
            timeout.toNanos(),
            () -> failCall(callId, origin.id() + " did not answer within " + timeout));

    links
        .computeIfAbsent(origin, member -> new PeerLink(context, member, new ReplyHandler(member)))
        .send(request.apply(callId));
    var _ = reply.whenComplete((_, _) -> timer.cancel());
    return reply;
  }

  private void failCall(long callId, String detail) {
    completeCall(
        new ControlMessage.Failure(callId, RequestError.of(ErrorCode.UNAVAILABLE, detail)));
  }

  private void completeCall(Message reply) {
    Call call = calls.removeCall(reply.callId());
    if (call == null) {
      return;
    }

    if (reply instanceof ControlMessage.Failure failure) {
      call.reply().completeExceptionally(new RequestFailedException(failure.error()));
    } else {
      call.reply().complete(reply);
    }
  }

  private final class ReplyHandler implements ConnectionHandler {
    private final Member origin;

    ReplyHandler(Member origin) {
      this.origin = origin;
    }

    @Override
    public void onMessage(Connection connection, Message message) {
      completeCall(message);
    }

    @Override
    public void onClose(Connection connection) {
      var error =
          RequestError.of(ErrorCode.UNAVAILABLE, "the connection to " + origin.id() + " closed");
      calls.removeCalls(
          call -> call.origin().equals(origin),
          call -> call.reply().completeExceptionally(new RequestFailedException(error)));
    }
  }
}
