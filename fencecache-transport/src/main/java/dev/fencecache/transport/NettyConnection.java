package dev.fencecache.transport;

import dev.fencecache.core.codec.MalformedMessageException;
import dev.fencecache.core.codec.MessageCodec;
import dev.fencecache.core.data.ErrorCode;
import dev.fencecache.core.data.Limits;
import dev.fencecache.core.data.RequestError;
import dev.fencecache.core.message.BorrowedHit;
import dev.fencecache.core.message.ControlMessage;
import dev.fencecache.core.message.HandshakeMessage;
import dev.fencecache.core.message.Message;
import dev.fencecache.core.runtime.Connection;
import dev.fencecache.core.runtime.ConnectionHandler;
import dev.fencecache.core.runtime.NodeContext;
import dev.fencecache.core.runtime.Permission;
import dev.fencecache.core.runtime.Timer;
import io.netty.buffer.ByteBuf;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.AbstractEpollStreamChannel;
import io.netty.handler.ssl.ReferenceCountedOpenSslEngine;
import io.netty.handler.ssl.SslHandler;
import java.util.Locale;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One socket connection. Its state moves from HANDSHAKE to OPEN, and from either to CLOSED.
 *
 * <p>The accepting side stops reading requests while it cannot write replies. The connecting side
 * always reads, so the two cannot deadlock. Confined to the event loop.
 */
@SuppressWarnings(
    "FutureReturnValueIgnored") // Nothing depends on the outcome of closing a channel.
final class NettyConnection implements Connection {
  private static final WriteBufferWaterMark WATERMARK =
      new WriteBufferWaterMark(256 * 1024, 1024 * 1024);

  /** Fits a fill of the largest value or a read of the most keys. */
  private static final int MAX_READER_FRAME_BYTES = 2 * Limits.MAX_VALUE_BYTES;

  /**
   * Replies of this size are written before other connections are served, while they are still in
   * the CPU's cache, so that all connections reuse one buffer.
   */
  private static final int EARLY_WRITE_BYTES = 8192;

  /** After this many bytes of replies, the event loop's other connections get a turn. */
  private static final int MAX_TURN_REPLY_BYTES = 256 * 1024;

  private static final int MAX_TURN_READ_COUNT = 2;

  private enum State {
    HANDSHAKE,
    OPEN,
    CLOSED
  }

  private final NodeContext context;
  private final AccessPolicy accessPolicy;
  private final ConnectionSet connections;
  private final ConnectionHandler handler;
  private final boolean accepted;

  private final boolean plaintext;
  private final ChannelEvents channelEvents;
  private final SendQueue sendQueue;
  private final ReceiveBuffer receiveBuffer;
  private final Timer handshakeTimer;
  private @Nullable Channel channel;
  private @Nullable DirectSocket socket;
  private @Nullable ByteStream input;
  private @Nullable SharedMemoryUpgrade upgrade;
  private @Nullable SharedMemoryLink link;

  private State state = State.HANDSHAKE;
  private volatile String peerId;
  private Set<Permission> permissions = Set.of();
  private int maxFrameBytes = Handshake.MAX_FRAME_BYTES;
  private long measuredBytes;
  private long turnStartByteCount;
  private boolean flushRequested;
  private boolean delayedFlushScheduled;
  private boolean reader;
  private boolean readingPaused;

  // Another event loop of the node can call isWritable.
  private volatile boolean backpressured;

  NettyConnection(
      NodeContext context,
      TransportSettings settings,
      ConnectionSet connections,
      boolean accepted,
      String peerId,
      ConnectionHandler handler) {
    this.context = context;
    this.accessPolicy = settings.accessPolicy();
    this.connections = connections;
    this.handler = handler;
    this.accepted = accepted;
    this.peerId = peerId;
    channelEvents = new ChannelEvents(this, connections, accepted);
    plaintext = settings.tls() == null;

    sendQueue =
        new SendQueue(
            context, settings.codec(), connections.getBuffers(), connections.getSlicePolicy());
    receiveBuffer = new ReceiveBuffer(settings.codec(), connections.getBuffers());
    handshakeTimer = context.schedule(Handshake.TIMEOUT.toNanos(), this::close);
    if (!accepted) {
      sendQueue.addMessage(
          new HandshakeMessage.Hello(
              HandshakeMessage.PROTOCOL_VERSION, context.getNodeId(), settings.credential()));
    }
    connections.addConnection(this);
  }

  @Override
  public void send(Message message) {
    if (isClosed()) {
      return;
    }
    sendQueue.addMessage(message);
    completeSend();
  }

  @Override
  public void sendHit(BorrowedHit hit) {
    if (isClosed()) {
      return;
    }
    sendQueue.addHit(hit);
    if (upgrade != null) {
      upgrade.recordHit(hit.valueBytes());
    }
    completeSend();
    if (sendQueue.getTotalByteCount() - turnStartByteCount > MAX_TURN_REPLY_BYTES) {
      backpressured = true;
    }
  }

  @Override
  public void flush() {
    if (!isClosed()) {
      writeDueFrames();
    }
  }

  @Override
  public void setMaxTurnBytes(int byteCount) {
    receiveBuffer.setMaxReadBytes(byteCount / MAX_TURN_READ_COUNT);
  }

  private void completeSend() {
    requestFlush();
    if (sendQueue.getByteCount() > WATERMARK.high()) {
      backpressured = true;
      connections.enforceBufferLimit(this);
    }
  }

  @Override
  public boolean isWritable() {
    return !isClosed() && !backpressured;
  }

  @Override
  public void close() {
    if (isClosed()) {
      return;
    }
    state = State.CLOSED;
    handshakeTimer.cancel();
    if (channel != null) {
      writeDueFrames();
      // Closing from the head of the pipeline skips the TLS shutdown, which would keep the buffers
      // of a stalled peer for seconds.
      ChannelHandlerContext head = channel.pipeline().firstContext();
      if (head != null) {
        head.close();
      }
    }
    sendQueue.discardFrames();
    receiveBuffer.discardBytes();
    if (upgrade != null) {
      upgrade.releaseFile();
    }
    connections.removeConnection(this);
    context.execute(() -> handler.onClose(this));
  }

  @Override
  public String getPeerId() {
    return peerId;
  }

  @Override
  public boolean hasPermission(Permission permission) {
    return permissions.contains(permission);
  }

  boolean isClosed() {
    return state == State.CLOSED;
  }

  boolean isAccepted() {
    return accepted;
  }

  void abort(String reason, String detail) {
    connections.reportDroppedConnection(reason, peerId, detail);
    close();
  }

  void requestFlush() {
    if (!flushRequested) {
      flushRequested = true;
      connections.enqueueFlush(this);
    }
  }

  void completeIteration() {
    flushRequested = false;
    if (isClosed()) {
      return;
    }
    long waitNanos = writeDueFrames();
    if (link != null) {
      link.startWritingIfDue();
    }
    if (waitNanos > 0 && !delayedFlushScheduled) {
      delayedFlushScheduled = true;
      context.schedule(
          waitNanos,
          () -> {
            delayedFlushScheduled = false;
            requestFlush();
          });
    }
    if (backpressured) {
      context.execute(this::endBackpressureIfDrained);
    }
    connections.enforceBufferLimit(this);
  }

  /** Measures the buffers and returns their growth since the previous measurement. */
  long measureBufferGrowth() {
    long previousBytes = measuredBytes;
    measuredBytes = sendQueue.getByteCount() + receiveBuffer.getCapacity();
    if (!isClosed()
        && (socket == null || socket.mayHaveChannelOutput())
        && channel != null
        && channel.isActive()) {
      measuredBytes +=
          channel.isWritable()
              ? Math.max(0, WATERMARK.high() - channel.bytesBeforeUnwritable())
              : WATERMARK.low() + channel.bytesBeforeWritable();
    }
    return measuredBytes - previousBytes;
  }

  long getMeasuredBytes() {
    return measuredBytes;
  }

  ChannelEvents getChannelHandler() {
    return channelEvents;
  }

  void attachChannel(Channel newChannel) {
    channel = newChannel;
    channel
        .config()
        .setWriteBufferWaterMark(WATERMARK)
        .setRecvByteBufAllocator(new AdaptiveRecvByteBufAllocator(8192, 8192, 256 * 1024));
    Sockets.configureChannel(channel);
  }

  void handleWritability(boolean writable) {
    if (writable) {
      context.execute(this::endBackpressureIfDrained);
    } else {
      backpressured = true;
    }
  }

  /** Takes ownership of {@code received}. */
  void receiveBytes(ByteBuf received) {
    if (link != null && link.isReading()) {
      received.release();
      link.handleWakeup();
      return;
    }
    receiveBuffer.addBytes(received);
    if (isClosed()) {
      receiveBuffer.discardBytes();
    } else {
      dispatchMessages();
      setReadingPaused(isStalled());
    }
  }

  /** Handles the frames that the peer left in shared memory, and closes the connection. */
  void handleEndOfInput() {
    if (link != null && link.isReading()) {
      readInput();
    }
    close();
  }

  void attachSharedMemory(SharedMemoryFile file) {
    link = new SharedMemoryLink(this, Objects.requireNonNull(socket), sendQueue, connections, file);
  }

  void detachSharedMemory() {
    SharedMemoryLink detached = link;
    link = null;
    if (detached != null) {
      if (detached.isReading()) {
        close();
      }
      detached.getStream().detachMemory();
    }
  }

  /** Serves a read event past the pipeline. Returns false if the channel must handle it. */
  private boolean handleReadEvent() {
    if (link != null && link.isReading()) {
      return link.receiveWakeups();
    }
    if (isStalled()) {
      setReadingPaused(true);
    }
    return readInput();
  }

  /** Reads and dispatches one turn's messages. Returns false if the socket failed. */
  boolean readInput() {
    var result = ReceiveBuffer.ReadResult.FILLED;
    for (int readCount = 0;
        result == ReceiveBuffer.ReadResult.FILLED
            && readCount < MAX_TURN_READ_COUNT
            && input != null
            && !isStalled();
        readCount++) {
      try {
        result = receiveBuffer.readFrom(input);
        dispatchMessages();
      } catch (RuntimeException | Error e) {
        channelEvents.handleFailure(e);
      }
    }
    return result != ReceiveBuffer.ReadResult.FAILED;
  }

  boolean isStalled() {
    return isClosed() || (accepted && backpressured);
  }

  private void setReadingPaused(boolean paused) {
    if (link != null && link.isReading()) {
      // The socket stays readable, for the wake-up that reports space for replies.
      link.resumePolling();
    } else if (paused != readingPaused && channel != null && !isClosed()) {
      readingPaused = paused;
      channel.config().setAutoRead(!paused);
    }
  }

  private long writeDueFrames() {
    if (sendQueue.tryWriteDirectly()
        || channel == null
        || !channel.isActive()
        || context.getFaults().blockedPeerIds().contains(peerId)) {
      return 0;
    }
    return sendQueue.flushTo(channel);
  }

  private void endBackpressureIfDrained() {
    if (!backpressured
        || isClosed()
        || channel == null
        || !channel.isWritable()
        || sendQueue.getByteCount() > WATERMARK.low()) {
      return;
    }
    backpressured = false;
    try {
      dispatchMessages();
      if (!isStalled()) {
        setReadingPaused(false);
      }
      if (state == State.OPEN && !backpressured) {
        handler.onWritable(this);
      }
    } catch (RuntimeException | Error e) {
      channelEvents.handleFailure(e);
    }
  }

  private void dispatchMessages() {
    turnStartByteCount = sendQueue.getTotalByteCount();
    while (!isStalled()) {
      if (reader) {
        Queue<Message> batch = receiveBuffer.decodeAhead(maxFrameBytes);
        if (!batch.isEmpty()) {
          handler.serveReads(connections.getLoopIndex(), this, batch);
          if (batch.isEmpty() || isStalled()) {
            continue;
          }
        }
      }
      Message message = receiveBuffer.pollMessage(maxFrameBytes);
      if (message == null) {
        break;
      }
      if (state == State.HANDSHAKE) {
        completeHandshake(message);
      } else if (message instanceof HandshakeMessage.Wakeup) {
        startReadingSharedMemory();
      } else if (!accepted && message instanceof HandshakeMessage.SharedMemoryOffer offer) {
        if (upgrade != null) {
          upgrade.openFile(offer.fileId());
        }
      } else if (accepted && !hasPermission(message.getRequiredPermission())) {
        send(
            new ControlMessage.Failure(
                message.callId(),
                RequestError.of(
                    ErrorCode.PERMISSION_DENIED,
                    "the credential lacks permission=" + message.getRequiredPermission())));
      } else {
        handler.onMessage(this, message);
      }
    }
    receiveBuffer.returnBorrowedBuffer();
    if (accepted && !isClosed() && sendQueue.getByteCount() >= EARLY_WRITE_BYTES) {
      writeDueFrames();
    }
    if (!isClosed()) {
      connections.enforceBufferLimit(this);
    }
  }

  private void startReadingSharedMemory() {
    if (link == null) {
      throw new MalformedMessageException("a wake-up requires shared memory");
    }
    if (!link.isReading()) {
      setReadingPaused(false);
      receiveBuffer.discardBytes();
      input = link.getStream();
      link.startReading();
      context.getMetrics().getCounter("shared_memory_connections_total").increment();
    }
  }

  private void completeHandshake(Message message) {
    if (accepted && message instanceof HandshakeMessage.Hello hello) {
      permissions = accessPolicy.findPermissions(hello.credential());
      RequestError refusal = Handshake.findRefusal(hello, permissions);
      if (refusal != null) {
        refuse(refusal);
        return;
      }
      send(new HandshakeMessage.HelloReply(context.getNodeId()));
      markOpen(hello.senderId());
    } else if (!accepted && message instanceof HandshakeMessage.HelloReply reply) {
      markOpen(reply.senderId());
    } else if (!accepted && message instanceof ControlMessage.Failure failure) {
      connections.setLastHandshakeError(failure.error());
      abort("refused_by_peer", failure.error().detail());
    } else {
      throw new MalformedMessageException("the first message must be a handshake");
    }
  }

  private void markOpen(String announcedPeerId) {
    peerId = announcedPeerId;
    state = State.OPEN;
    maxFrameBytes =
        permissions.equals(Set.of(Permission.READ))
            ? MAX_READER_FRAME_BYTES
            : MessageCodec.MAX_MESSAGE_BYTES;
    reader = hasPermission(Permission.READ);
    if (channel instanceof AbstractEpollStreamChannel epollChannel) {
      bypassPipeline(epollChannel);
    }
    handshakeTimer.cancel();
    handler.onOpen(this);
  }

  private void bypassPipeline(AbstractEpollStreamChannel epollChannel) {
    // The handshake loads the channel's own paths. If a failing peer caused that later, the new
    // classes would deoptimize the buffer allocator at the worst time.
    writeDueFrames();
    var directSocket = new DirectSocket(epollChannel);
    SslHandler tlsHandler = epollChannel.pipeline().get(SslHandler.class);
    if (plaintext) {
      input = directSocket;
      if (SharedMemoryUpgrade.isPossible(epollChannel)) {
        upgrade = new SharedMemoryUpgrade(context, this, connections);
      }
    } else if (tlsHandler != null
        && tlsHandler.engine() instanceof ReferenceCountedOpenSslEngine engine) {
      input = new DirectTlsSocket(directSocket, engine, connections.getBuffers());
    } else {
      return;
    }
    socket = directSocket;
    sendQueue.setStream(input, directSocket);
    connections.getEventLoop().setDirectReader(epollChannel, this::handleReadEvent);
  }

  void refuse(RequestError error) {
    if (accepted) {
      send(new ControlMessage.Failure(0, error));
    }
    abort(error.code().name().toLowerCase(Locale.ROOT), error.detail());
  }
}
