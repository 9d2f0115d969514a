package dev.fencecache.transport;

import static dev.fencecache.core.message.HandshakeMessage.PROTOCOL_VERSION;

import dev.fencecache.core.codec.MalformedMessageException;
import dev.fencecache.core.codec.MessageCodec;
import dev.fencecache.core.data.ErrorCode;
import dev.fencecache.core.data.Limits;
import dev.fencecache.core.data.RequestError;
import dev.fencecache.core.message.ControlMessage;
import dev.fencecache.core.message.HandshakeMessage;
import dev.fencecache.core.message.Message;
import dev.fencecache.core.runtime.Connection;
import dev.fencecache.core.runtime.NodeContext;
import dev.fencecache.core.runtime.Permission;
import dev.fencecache.core.runtime.Timer;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Opens a connection, and holds the permissions of its peer. Confined to the event loop. */
final class Handshake {

  /** The frame limit for an unauthenticated peer. Text protocols such as HTTP exceed it at once. */
  static final int MAX_FRAME_BYTES = 2048;

  /** Fits a fill of the largest value or a read of the most keys. */
  private static final int MAX_READER_FRAME_BYTES = 2 * Limits.MAX_VALUE_BYTES;

  // Peer ids appear in logs.
  private static final Pattern PEER_ID = Pattern.compile("\\p{Graph}{1,128}");

  private final NodeContext context;
  private final TransportSettings settings;
  private final NettyConnection connection;
  private final ConnectionSet connections;
  private final Timer timeout;
  private Set<Permission> permissions = Set.of();
  private boolean complete;

  Handshake(
      NodeContext context,
      TransportSettings settings,
      NettyConnection connection,
      ConnectionSet connections) {
    this.context = context;
    this.settings = settings;
    this.connection = connection;
    this.connections = connections;
    timeout = context.schedule(Connection.HANDSHAKE_TIMEOUT.toNanos(), connection::close);
  }

  static void checkPeerId(String id) {
    if (!PEER_ID.matcher(id).matches()) {
      throw new IllegalArgumentException(
          "a node or client id must be 1 to 128 visible ASCII characters");
    }
  }

  HandshakeMessage.Hello createHello() {
    return new HandshakeMessage.Hello(PROTOCOL_VERSION, context.getNodeId(), settings.credential());
  }

  boolean isComplete() {
    return complete;
  }

  boolean hasPermission(Permission permission) {
    return permissions.contains(permission);
  }

  void cancelTimeout() {
    timeout.cancel();
  }

  /** Handles the peer's first message. */
  void handleMessage(Message message) {
    boolean accepted = connection.isAccepted();
    if (accepted && message instanceof HandshakeMessage.Hello hello) {
      permissions = settings.accessPolicy().findPermissions(hello.credential());
      RequestError refusal = findRefusal(hello);
      if (refusal != null) {
        connection.refuse(refusal);
        return;
      }
      connection.send(new HandshakeMessage.HelloReply(context.getNodeId()));
      openConnection(hello.senderId());
    } else if (!accepted && message instanceof HandshakeMessage.HelloReply reply) {
      openConnection(reply.senderId());
    } else if (!accepted && message instanceof ControlMessage.Failure failure) {
      connections.setLastHandshakeError(failure.error());
      connection.abort("refused_by_peer", failure.error().detail());
    } else {
      throw new MalformedMessageException("the first message must be a handshake");
    }
  }

  private void openConnection(String peerId) {
    complete = true;
    timeout.cancel();
    boolean readOnly = permissions.equals(Set.of(Permission.READ));
    connection.markOpen(peerId, readOnly ? MAX_READER_FRAME_BYTES : MessageCodec.MAX_MESSAGE_BYTES);
  }

  /** Returns why {@code hello} is refused, or null if it is accepted. */
  private @Nullable RequestError findRefusal(HandshakeMessage.Hello hello) {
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
