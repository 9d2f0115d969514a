package dev.fencecache.core.runtime;

import dev.fencecache.core.message.BorrowedHit;
import dev.fencecache.core.message.Message;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * A bidirectional message channel, confined to its event loop. Messages normally arrive once and in
 * order, but a connection can go silent without closing, and safety must not depend on delivery:
 * the simulator loses, delays and duplicates messages.
 */
public interface Connection {
  /** A connection that has not opened within this time is closed. */
  Duration HANDSHAKE_TIMEOUT = Duration.ofSeconds(10);

  /**
   * Queues {@code message}, which must not be modified afterwards. Messages sent in one event loop
   * iteration share a system call. Before the connection opens they are buffered, and after it
   * closes they are discarded. A connection whose send buffer overflows or cannot be allocated is
   * closed. A message of a type that the peer does not know is discarded, and its call fails with
   * {@code UNSUPPORTED}.
   */
  void send(Message message);

  /** Like {@link #send}, but consumes the hit's value before it returns. */
  default void sendHit(BorrowedHit hit) {
    send(hit.toMessage());
  }

  /** A hint to write the queued messages now, instead of at the end of the iteration. */
  default void flush() {}

  /** A hint to read at most {@code byteCount} bytes before other connections get a turn. */
  default void setMaxTurnBytes(int byteCount) {}

  /** Returns false while the send buffer is above its high watermark. */
  boolean isWritable();

  /**
   * Closes the connection. The only further event is {@link ConnectionHandler#onClose}, in a later
   * task.
   */
  void close();

  /**
   * Returns the error that closed the connection, for error messages, or null if there was none.
   */
  default @Nullable String getCloseReason() {
    return null;
  }

  /** Returns false if the connection has opened and its peer does not know {@code messageClass}. */
  default boolean isSupported(Class<? extends Message> messageClass) {
    return true;
  }

  /** Returns the id of the node or client at the other end. */
  String getPeerId();

  /** Returns whether the peer of an accepted connection has {@code permission}. */
  boolean hasPermission(Permission permission);
}
