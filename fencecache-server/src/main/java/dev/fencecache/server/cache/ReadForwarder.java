package dev.fencecache.server.cache;

import dev.fencecache.core.cluster.Membership;
import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.data.ErrorCode;
import dev.fencecache.core.data.RequestError;
import dev.fencecache.core.link.CallTable;
import dev.fencecache.core.message.CacheMessage;
import dev.fencecache.core.message.ControlMessage;
import dev.fencecache.core.message.Message;
import dev.fencecache.core.metrics.Counter;
import dev.fencecache.core.runtime.Connection;
import dev.fencecache.core.runtime.ConnectionHandler;
import dev.fencecache.core.runtime.NodeContext;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Passes many clients' reads to other cache nodes in shared packets, and their hits back unchanged.
 * It stores no answer and takes no lease.
 *
 * <p>Invariant: no two forwarded reads have the same call id, so a hit reaches only the request for
 * its key.
 */
final class ReadForwarder implements ConnectionHandler {
  private static final int MAX_PENDING_COUNT = 4096;
  private static final int MAX_VALUE_BYTES = 32 * 1024;
  private static final long TIMEOUT_NANOS = Duration.ofMillis(250).toNanos();
  private static final RequestError NO_HIT_ERROR =
      RequestError.of(ErrorCode.BEHIND, "the forwarded read got no hit");

  private record PendingRead(Connection client, long callId, long arrivedAtNanos) {}

  private record Envelope(Connection connection, Message message) {}

  private final NodeContext context;
  private final Supplier<Membership> membershipSource;
  private final Counter hitCounter;
  private final Counter failureCounter;
  private final Map<String, Connection> targets = new HashMap<>();
  private final CallTable<PendingRead> pendingReads = new CallTable<>();
  private final ArrayDeque<Envelope> unsentMessages = new ArrayDeque<>();

  private long delayNanos;

  ReadForwarder(NodeContext context, Supplier<Membership> membershipSource) {
    this.context = context;
    this.membershipSource = membershipSource;
    hitCounter = context.getMetrics().getCounter("forwarded_reads_total", "result", "hit");
    failureCounter = context.getMetrics().getCounter("forwarded_reads_total", "result", "failed");
  }

  void forwardRead(Connection client, CacheMessage.ForwardedGet request) {
    long nowNanos = context.getClock().readNanos();
    delayNanos = request.delayNanos();
    Predicate<PendingRead> isExpired =
        pending -> nowNanos - pending.arrivedAtNanos() > TIMEOUT_NANOS;
    for (PendingRead expired; (expired = pendingReads.removeOldestCall(isExpired)) != null; ) {
      failRead(expired);
    }
    var read = new PendingRead(client, request.callId(), nowNanos);
    Connection target = targets.computeIfAbsent(request.targetId(), this::connectTarget);
    if (target == null || pendingReads.getCallCount() >= MAX_PENDING_COUNT) {
      failRead(read);
      return;
    }
    CacheMessage.Get get = request.get();
    long callId = pendingReads.addCall(read);
    queueMessage(
        target,
        new CacheMessage.Get(
            callId,
            get.key(),
            get.historyId(),
            get.floor(),
            Math.min(MAX_VALUE_BYTES, get.maxValueBytes()),
            /* hitOnly= */ true));
  }

  @Override
  public void onMessage(Connection target, Message reply) {
    PendingRead read = pendingReads.removeCall(reply.callId());
    if (read != null && reply instanceof CacheMessage.Hit hit) {
      hitCounter.increment();
      queueMessage(read.client(), new CacheMessage.Hit(read.callId(), hit.answer()));
    } else if (read != null) {
      failRead(read);
    }
  }

  @Override
  public void onClose(Connection target) {
    targets.values().remove(target);
  }

  private @Nullable Connection connectTarget(String nodeId) {
    return membershipSource
        .get()
        .findMember(nodeId)
        .filter(member -> member.role() == Role.CACHE)
        .map(member -> context.connect(member, this))
        .orElse(null);
  }

  private void failRead(PendingRead read) {
    failureCounter.increment();
    queueMessage(read.client(), new ControlMessage.Failure(read.callId(), NO_HIT_ERROR));
  }

  private void queueMessage(Connection connection, Message message) {
    unsentMessages.add(new Envelope(connection, message));
    if (unsentMessages.size() == 1) {
      context.schedule(delayNanos, this::sendMessages);
    }
  }

  private void sendMessages() {
    for (Envelope envelope; (envelope = unsentMessages.poll()) != null; ) {
      envelope.connection().send(envelope.message());
    }
  }
}
