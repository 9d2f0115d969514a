package dev.fencecache.client;

import dev.fencecache.core.message.CacheMessage;
import dev.fencecache.core.message.Message;
import dev.fencecache.core.runtime.Connection;
import java.time.Duration;

/** Makes a {@link FakeNode} answer in order at a fixed rate, and report its backlog. */
final class FakeNodeQueue {
  /** The delay of each message after it has left the queue. */
  Duration pathDelay = Duration.ZERO;

  Duration serviceTime;

  private final FakeNode node;
  private long idleAtNanos;
  private long queuedSinceNanos;
  private long reportedAtNanos;

  private FakeNodeQueue(FakeNode node, Duration serviceTime) {
    this.node = node;
    this.serviceTime = serviceTime;
    idleAtNanos = node.process.getClock().readNanos();
    queuedSinceNanos = idleAtNanos;
    reportedAtNanos = idleAtNanos;
  }

  /** Makes {@code node} answer one message per {@code serviceTime}. */
  static FakeNodeQueue limitRate(FakeNode node, Duration serviceTime) {
    var queue = new FakeNodeQueue(node, serviceTime);
    node.replyFilter = queue::delayReply;
    return queue;
  }

  private Message delayReply(Message reply) {
    long nowNanos = node.process.getClock().readNanos();
    long waitNanos = Math.max(0, idleAtNanos - nowNanos);
    idleAtNanos = nowNanos + waitNanos + serviceTime.toNanos();
    node.replyDelay = pathDelay.plusNanos(idleAtNanos - nowNanos);
    if (waitNanos < CacheMessage.Backlog.MIN_DELAY_NANOS) {
      queuedSinceNanos = idleAtNanos;
    } else if (idleAtNanos - reportedAtNanos >= CacheMessage.Backlog.MIN_DELAY_NANOS) {
      reportedAtNanos = idleAtNanos;
      var backlog = new CacheMessage.Backlog(waitNanos, idleAtNanos - queuedSinceNanos);
      Connection connection =
          node.connectionsByMessage.get(
              node.receivedMessages.get(node.receivedMessages.size() - 1));
      node.process.schedule(node.replyDelay.toNanos(), () -> connection.send(backlog));
    }
    return reply;
  }
}
