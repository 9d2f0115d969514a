package dev.fencecache.core.runtime;

import dev.fencecache.core.message.Message;

/** Receives connection events on the event loop, never from within a call to the connection. */
public interface ConnectionHandler {
  /** Called once the peer is authenticated, before any message. */
  default void onOpen(Connection connection) {}

  /**
   * An optional hint that {@link #onMessage} is about to receive {@code messages}, for prefetching
   * memory. Their permissions are unchecked, so it must have no other effect.
   */
  default void onMessagesPending(Iterable<Message> messages) {}

  void onMessage(Connection connection, Message message);

  /** Called when {@link Connection#isWritable} becomes true again. */
  default void onWritable(Connection connection) {}

  /** Called once, last; also when an outbound connection fails to open. */
  default void onClose(Connection connection) {}
}
