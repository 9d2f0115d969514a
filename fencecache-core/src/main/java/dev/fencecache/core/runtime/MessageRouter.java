package dev.fencecache.core.runtime;

import dev.fencecache.core.message.Message;

/**
 * Passes messages of {@code messageType} to {@code handler}, and all other events to {@code next}.
 */
public record MessageRouter(
    Class<? extends Message> messageType, ConnectionHandler handler, ConnectionHandler next)
    implements ConnectionHandler {
  @Override
  public void onOpen(Connection connection) {
    next.onOpen(connection);
  }

  @Override
  public void onMessage(Connection connection, Message message) {
    (messageType.isInstance(message) ? handler : next).onMessage(connection, message);
  }

  @Override
  public void onWritable(Connection connection) {
    next.onWritable(connection);
  }

  @Override
  public void onClose(Connection connection) {
    next.onClose(connection);
  }
}
