package dev.fencecache.core.runtime;

import dev.fencecache.core.message.Message;
import java.util.Queue;

/** Receives connection events on the event loop, never from within a call to the connection. */
public interface ConnectionHandler {
  /** Called once the peer is authenticated, before any message. */
  default void onOpen(Connection connection) {}

  /**
   * Offers a batch of a reader's messages ahead of {@link #onMessage}. The handler may remove and
   * answer any number from the head, exactly as {@link #onMessage} would have.
   *
   * <p>A node with several event loops runs these calls in parallel with each other, but with no
   * other event. They may therefore change only state that belongs to {@code loopIndex}, may use
   * only the thread-safe methods of {@link NodeContext}, and must not retain {@code connection}.
   */
  default void serveReads(int loopIndex, Connection connection, Queue<Message> messages) {}

  void onMessage(Connection connection, Message message);

  /** Called when {@link Connection#isWritable} becomes true again. */
  default void onWritable(Connection connection) {}

  /** Called once, last; also when an outbound connection fails to open. */
  default void onClose(Connection connection) {}
}
