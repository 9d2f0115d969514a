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
import dev.fencecache.core.runtime.Permission;
import dev.fencecache.core.runtime.Timer;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Opens a connection, and holds what was agreed: the peer's permissions and the message types that
 * it knows. Confined to the event loop.
 */
final class Handshake {
  /** The frame limit for an unauthenticated peer. Text protocols such as HTTP exceed it at once. */
  private static final int MAX_HANDSHAKE_FRAME_BYTES = 2048;

  /** Fits a fill of the largest value or a read of the most keys. */
  private static final int MAX_READER_FRAME_BYTES = 2 * Limits.MAX_VALUE_BYTES;

  // Peer ids appear in logs.
  private static final Pattern PEER_ID = Pattern.compile("\\p{Graph}{1,128}");

  private final NettyRuntime runtime;
  private final NettyConnection connection;
  private final boolean accepted;
  private final Timer timeout;
  private final List<Message> earlyRequests = new ArrayList<>();
  private @Nullable String peerId;
  private Set<Permission> permissions = Set.of();
  private Set<Class<?>> unsupportedClasses = Set.of();
  private int maxFrameBytes = MAX_HANDSHAKE_FRAME_BYTES;
  private boolean complete;

  Handshake(NettyRuntime runtime, NettyConnection connection, boolean accepted) {
    this.runtime = runtime;
    this.connection = connection;
    this.accepted = accepted;
    timeout = runtime.schedule(Connection.HANDSHAKE_TIMEOUT.toNanos(), connection::close);
  }

  static String checkPeerId(String id) {
    if (!PEER_ID.matcher(id).matches()) {
      throw new IllegalArgumentException(
          "a node or client id must be 1 to 128 visible ASCII characters");
    }
    return id;
  }

  void sendHello() {
    sendIntroduction(
        new HandshakeMessage.Hello(
            PROTOCOL_VERSION, runtime.getNodeId(), runtime.settings.credential()));
  }

  boolean isComplete() {
    return complete;
  }

  boolean hasPermission(Permission permission) {
    return complete && permissions.contains(permission);
  }

  boolean isSupported(Class<?> messageClass) {
    return !unsupportedClasses.contains(messageClass);
  }

  int getMaxFrameBytes() {
    return maxFrameBytes;
  }

  void cancelTimeout() {
    timeout.cancel();
    earlyRequests.clear();
  }

  /**
   * Returns whether to send {@code message}. If the peer does not know its type, its call fails at
   * the caller. A request that precedes the peer's capabilities is sent, and checked when they
   * arrive.
   */
  boolean checkSupport(Message message) {
    if (!complete && message.callId() != 0) {
      earlyRequests.add(message);
    }
    if (isSupported(message.getClass())) {
      return true;
    }
    if (message.callId() != 0) {
      String detail =
          "the release of peer=" + peerId + " lacks message=" + message.getClass().getSimpleName();
      var failure =
          new ControlMessage.Failure(
              message.callId(), RequestError.of(ErrorCode.UNSUPPORTED, detail));
      if (accepted) {
        connection.send(failure);
      } else {
        runtime.execute(() -> connection.handleMessage(failure));
      }
    }
    return false;
  }

  /** Handles one of the peer's first two messages. */
  void handleMessage(Message message) {
    if (peerId != null && message instanceof HandshakeMessage.Capabilities capabilities) {
      complete = true;
      unsupportedClasses = runtime.settings.codec().findMissingClasses(capabilities);
      boolean readOnly = permissions.equals(Set.of(Permission.READ));
      maxFrameBytes = readOnly ? MAX_READER_FRAME_BYTES : MessageCodec.MAX_MESSAGE_BYTES;
      earlyRequests.forEach(this::checkSupport);
      cancelTimeout();
      connection.markOpen(peerId);
    } else if (accepted && peerId == null && message instanceof HandshakeMessage.Hello hello) {
      handleHello(hello);
    } else if (!accepted && message instanceof HandshakeMessage.HelloReply reply) {
      peerId = reply.senderId();
    } else if (!accepted && message instanceof ControlMessage.Failure failure) {
      runtime.setLastHandshakeError(failure.error());
      connection.abort("refused_by_peer", failure.error().detail());
    } else {
      throw new MalformedMessageException("the first message must be a handshake");
    }
  }

  private void handleHello(HandshakeMessage.Hello hello) {
    permissions = runtime.settings.accessPolicy().findPermissions(hello.credential());
    RequestError refusal = admitPeer(hello);
    if (refusal == null) {
      peerId = hello.senderId();
      sendIntroduction(new HandshakeMessage.HelloReply(runtime.getNodeId()));
    } else if (refusal.code() == ErrorCode.OVERLOADED) {
      connection.refuse("connection_limit", refusal);
    } else {
      connection.refuse(refusal.code().name().toLowerCase(Locale.ROOT), refusal);
    }
  }

  private void sendIntroduction(HandshakeMessage first) {
    connection.send(first);
    connection.send(runtime.settings.codec().getCapabilities());
  }

  /** Admits the sender of {@code hello} and returns null, or returns why it is refused. */
  private @Nullable RequestError admitPeer(HandshakeMessage.Hello hello) {
    if (hello.protocolVersion() != PROTOCOL_VERSION) {
      return RequestError.of(
          ErrorCode.UNSUPPORTED,
          "protocol_version=%d must be %d; the releases are incompatible, see the changelog's upgrade steps"
              .formatted(hello.protocolVersion(), PROTOCOL_VERSION));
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
    if (permissions.contains(Permission.NODE) || permissions.contains(Permission.ADMIN)) {
      runtime.quota.admitNode(connection.getChannel());
      return null;
    }
    int maxConnectionCount = runtime.settings.maxConnectionCount();
    String limit =
        permissions.contains(Permission.COMMIT)
            ? runtime.quota.admitWriter(
                connection.getChannel(), hello.senderId(), maxConnectionCount)
            : runtime.quota.admitReader(
                connection.getChannel(), hello.senderId(), maxConnectionCount);
    return limit == null ? null : RequestError.of(ErrorCode.OVERLOADED, limit);
  }
}
