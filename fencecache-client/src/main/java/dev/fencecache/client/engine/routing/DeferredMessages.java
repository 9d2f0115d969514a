package dev.fencecache.client.engine.routing;

import dev.fencecache.client.engine.loop.DeadlineQueue;
import dev.fencecache.core.link.PeerLink;
import dev.fencecache.core.message.Message;
import java.util.ArrayDeque;

/**
 * One-way messages that wait for the next urgent message to their node. Waking a node costs far
 * more than handling a message, so they share that wake-up. Confined to the event loop.
 */
final class DeferredMessages extends DeadlineQueue.Entry {
  private static final int MAX_MESSAGE_COUNT = 64;

  private final DeadlineQueue deadlines;
  private final PeerLink link;
  private final ArrayDeque<Message> messages = new ArrayDeque<>();
  private long dueAtNanos;

  DeferredMessages(DeadlineQueue deadlines, PeerLink link) {

    this.deadlines = deadlines;
    this.link = link;
  }

  void addMessage(Message message, long maxDelayNanos) {
    long messageDueAtNanos = deadlines.clock.readNanos() + maxDelayNanos;
    messages.add(message);
    if (messages.size() >= MAX_MESSAGE_COUNT) {
      sendMessages();
    } else if (messages.size() == 1 || messageDueAtNanos - dueAtNanos < 0) {
      dueAtNanos = messageDueAtNanos;
      deadlines.schedule(this, dueAtNanos);
    }
  }

  void sendMessages() {
    deadlines.cancel(this);
    while (!messages.isEmpty()) {
      link.send(messages.remove());
    }
  }

  @Override
  protected void onDeadline() {
    sendMessages();
  }
}
