package dev.fencecache.transport;

import static dev.fencecache.core.message.HandshakeMessage.PROTOCOL_VERSION;

import dev.fencecache.core.data.ErrorCode;
import dev.fencecache.core.data.RequestError;
import dev.fencecache.core.message.HandshakeMessage;
import dev.fencecache.core.runtime.Connection;
import dev.fencecache.core.runtime.Permission;
import java.time.Duration;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The rules for opening a connection. */
final class Handshake {

  /** The frame limit for an unauthenticated peer. Text protocols such as HTTP exceed it at once. */
  static final int MAX_FRAME_BYTES = 2048;

  static final Duration TIMEOUT = Connection.HANDSHAKE_TIMEOUT;
  // Peer ids appear in logs.
  private static final Pattern PEER_ID = Pattern.compile("\\p{Graph}{1,128}");

  private Handshake() {}

  static void checkPeerId(String id) {
    if (!PEER_ID.matcher(id).matches()) {
      throw new IllegalArgumentException(
          "a node or client id must be 1 to 128 visible ASCII characters");
    }
  }

  /**
   * Returns why {@code hello}, whose credential has {@code permissions}, is refused, or null if it
   * is accepted.
   */
  static @Nullable RequestError findRefusal(
      HandshakeMessage.Hello hello, Set<Permission> permissions) {
    if (hello.protocolVersion() != PROTOCOL_VERSION) {
      return RequestError.of(
          ErrorCode.UNSUPPORTED,
          "protocol_version=" + hello.protocolVersion() + " must be " + PROTOCOL_VERSION);
    }
    if (!PEER_ID.matcher(hello.senderId()).matches()) {
      return RequestError.of(ErrorCode.INVALID_REQUEST, "sender_id must match " + PEER_ID);
    }
    if (permissions.isEmpty()) {
      return RequestError.of(
          ErrorCode.PERMISSION_DENIED,
          hello.credential().isEmpty()
              ? "the node requires a credential"
              : "the node does not accept the credential");
    }
    return null;
  }
}
