package dev.fencecache.core.message;

import java.util.BitSet;

/**
 * Messages that set up a connection, and that no state machine sees. A {@link Hello} and its reply
 * are the first in each direction, and {@link Capabilities} the second.
 */
public sealed interface HandshakeMessage extends Message {
  /** Changes only when releases cannot run together. Additions leave it as it is. */
  int PROTOCOL_VERSION = 5;

  /**
   * Introduces the connecting side. {@code credential} is empty for an anonymous peer. Its encoding
   * is the same in every protocol version, so that any two can name their mismatch.
   */
  record Hello(int protocolVersion, String senderId, String credential)
      implements HandshakeMessage {
    @Override
    public String toString() {
      return "Hello[senderId=" + senderId + "]";
    }
  }

  /** Accepts a {@link Hello}. */
  record HelloReply(String senderId) implements HandshakeMessage {}

  /** The message types that the sender can decode. */
  record Capabilities(BitSet typeIds) implements HandshakeMessage {}
}
