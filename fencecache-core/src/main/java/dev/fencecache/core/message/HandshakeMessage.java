package dev.fencecache.core.message;

import java.util.UUID;

/**
 * Messages that set up a connection, and that no state machine sees. A {@link Hello} and its reply
 * are the first in each direction.
 */
public sealed interface HandshakeMessage extends Message {
  int PROTOCOL_VERSION = 3;

  /** Introduces the connecting side. {@code credential} is empty for an anonymous peer. */
  record Hello(int protocolVersion, String senderId, String credential)
      implements HandshakeMessage {
    @Override
    public String toString() {
      return "Hello[senderId=" + senderId + "]";
    }
  }

  /** Accepts a {@link Hello}. */
  record HelloReply(String senderId) implements HandshakeMessage {}

  /**
   * The accepting side's proposal to continue the connection in a shared memory file. The other
   * side may ignore it.
   */
  record SharedMemoryOffer(UUID fileId) implements HandshakeMessage {}

  /** Tells the receiver to check the shared memory, which carries all the sender's later frames. */
  record Wakeup() implements HandshakeMessage {}
}
