package dev.fencecache.core.message;

/** The first message in each direction of a connection. Only the transport sees these. */
public sealed interface HandshakeMessage extends Message {
  int PROTOCOL_VERSION = 2;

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
}
