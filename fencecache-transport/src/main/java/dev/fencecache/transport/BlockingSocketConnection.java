package dev.fencecache.transport;

import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.codec.MalformedMessageException;
import dev.fencecache.core.message.HandshakeMessage;
import dev.fencecache.core.message.Message;
import dev.fencecache.core.runtime.BlockingConnection;
import dev.fencecache.core.runtime.Connection;
import dev.fencecache.core.runtime.InjectedFaults;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * A {@link BlockingConnection} on the JDK's socket and TLS, because a thread of the application
 * must not use Netty's native libraries ({@link NettyDefaults#callOnNewThread}).
 */
final class BlockingSocketConnection implements BlockingConnection {
  private static final int INITIAL_INPUT_BYTES = 4096;
  private static final int MAX_FRAME_BYTES = 64 * 1024;

  /** So few requests fit the socket's buffer, so a write never blocks. */
  private static final int MAX_UNANSWERED_COUNT = 4;

  private final NettyRuntime runtime;
  private final Member member;
  private final Socket socket = new Socket();
  private final ByteBuf output = Unpooled.buffer();
  private final ByteBuf input = Unpooled.buffer(INITIAL_INPUT_BYTES);
  // The socket, or its TLS layer.
  private Socket stream = socket;
  private int unansweredCount;
  private volatile boolean opened;

  BlockingSocketConnection(NettyRuntime runtime, Member member) {
    this.runtime = runtime;
    this.member = member;
  }

  /** Connects and authenticates, or closes the connection. Blocks. */
  void open() {
    long deadlineNanos = System.nanoTime() + Connection.HANDSHAKE_TIMEOUT.toNanos();
    int timeoutMillis = (int) Connection.HANDSHAKE_TIMEOUT.toMillis();
    TransportSettings settings = runtime.settings;
    try {
      socket.setTcpNoDelay(true);
      socket.setSoTimeout(timeoutMillis);
      socket.connect(new InetSocketAddress(member.host(), member.port()), timeoutMillis);
      if (settings.tls() != null) {
        stream = settings.tls().connectSocket(socket, member.host(), member.port());
      }
      writeMessage(
          new HandshakeMessage.Hello(
              HandshakeMessage.PROTOCOL_VERSION, runtime.getNodeId(), settings.credential()));
      writeMessage(settings.codec().getCapabilities());
      opened =
          readMessage(deadlineNanos) instanceof HandshakeMessage.HelloReply
              && readMessage(deadlineNanos) instanceof HandshakeMessage.Capabilities;
    } catch (IOException | RuntimeException e) {
      // The event loop's connection to the same node reports a lasting cause.
      logFailure(e);
    } finally {
      if (!opened) {
        close();
      }
    }
  }

  @Override
  public boolean isOpen() {
    return opened && !socket.isClosed();
  }

  @Override
  public boolean isClosed() {
    return socket.isClosed();
  }

  @Override
  public @Nullable Message call(Message request, long timeoutNanos) {
    InjectedFaults faults = runtime.getFaults();
    if (!isOpen()
        || faults.sendDelayMillis() > 0
        || faults.blockedPeerIds().contains(member.id())) {
      return null;
    }
    long deadlineNanos = System.nanoTime() + timeoutNanos;
    try {
      writeMessage(request);
      Message message;
      do {
        message = readMessage(deadlineNanos);
      } while (message.callId() != request.callId());
      unansweredCount = 0;
      return message;
    } catch (SocketTimeoutException e) {
      if (++unansweredCount == MAX_UNANSWERED_COUNT) {
        close();
      }
    } catch (IOException | MalformedMessageException e) {
      logFailure(e);
      close();
    }
    return null;
  }

  /** Skips the TLS shutdown, which could block. */
  @Override
  public void close() {
    try {
      socket.close();
    } catch (IOException e) {
      logFailure(e);
    }
  }

  private void writeMessage(Message message) throws IOException {
    runtime.settings.codec().encodeMessage(message, output.clear().writeInt(0));
    output.setInt(0, output.writerIndex() - Integer.BYTES);
    output.readBytes(stream.getOutputStream(), output.readableBytes());
  }

  /** A timeout leaves an incomplete frame in the buffer, for the next call to complete. */
  private Message readMessage(long deadlineNanos) throws IOException {
    receiveBytes(Integer.BYTES, deadlineNanos);
    int length = input.getInt(input.readerIndex());
    if (length < 1 || length > MAX_FRAME_BYTES) {
      throw new MalformedMessageException(
          "frame_bytes=" + length + " must be between 1 and " + MAX_FRAME_BYTES);
    }
    receiveBytes(Integer.BYTES + length, deadlineNanos);
    return runtime.settings.codec().decodeMessage(input.skipBytes(Integer.BYTES).readSlice(length));
  }

  private void receiveBytes(int byteCount, long deadlineNanos) throws IOException {
    while (input.readableBytes() < byteCount) {
      long remainingNanos = deadlineNanos - System.nanoTime();
      if (remainingNanos <= 0) {
        throw new SocketTimeoutException();
      }
      stream.setSoTimeout((int) TimeUnit.NANOSECONDS.toMillis(remainingNanos - 1) + 1);
      input.discardReadBytes().ensureWritable(byteCount - input.readableBytes());
      if (input.writeBytes(stream.getInputStream(), input.writableBytes()) < 0) {
        throw new EOFException();
      }
    }
  }

  private void logFailure(Exception error) {
    LoggerFactory.getLogger(BlockingSocketConnection.class)
        .debug("The blocking connection to node={} failed", member.id(), error);
  }
}
