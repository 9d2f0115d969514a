package dev.fencecache.core.runtime;

import dev.fencecache.core.message.Message;
import org.jspecify.annotations.Nullable;

/**
 * A connection whose socket the calling thread uses itself. It opens in the background. Calls must
 * not overlap, and the other methods are thread-safe and do not block.
 */
public interface BlockingConnection {
  boolean isOpen();

  /** Returns whether the connection has failed or was closed. It never opens again. */
  boolean isClosed();

  /**
   * Returns the reply with the call id of {@code request}, which must be new on this connection.
   * Returns null if the connection is not open, or no reply arrives within {@code timeoutNanos}.
   */
  @Nullable Message call(Message request, long timeoutNanos);

  void close();
}
