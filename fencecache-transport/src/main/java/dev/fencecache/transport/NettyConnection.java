package dev.fencecache.transport;

import dev.fencecache.core.codec.MalformedMessageException;
import dev.fencecache.core.data.ErrorCode;
import dev.fencecache.core.data.RequestError;
import dev.fencecache.core.message.BorrowedHit;
import dev.fencecache.core.message.ControlMessage;
import dev.fencecache.core.message.HandshakeMessage;
import dev.fencecache.core.message.Message;
import dev.fencecache.core.runtime.Connection;
import dev.fencecache.core.runtime.ConnectionHandler;
import dev.fencecache.core.runtime.NodeContext;
import dev.fencecache.core.runtime.Permission;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.epoll.AbstractEpollStreamChannel;
import io.netty.handler.ssl.ReferenceCountedOpenSslEngine;
import io.netty.handler.ssl.SslHandler;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/**
 * One socket connection. It opens when its {@link Handshake} completes, and can close at any time.
 *
 * <p>The accepting side stops reading requests while it cannot write replies. The connecting side
 * always reads, so the two cannot deadlock. Confined to the event loop.
 */
@SuppressWarnings(
    "FutureReturnValueIgnored") // Nothing depends on the outcome of closing a channel.
final class NettyConnection implements Connection {
  private static final WriteBufferWaterMark WATERMARK =
      new WriteBufferWaterMark(256 * 1024, 1024 * 1024);

  /**
   * Like hits, replies of this size are written before other connections are served, while they are
   * still in the CPU's cache, so that all connections reuse one buffer.
   */
  private static final int EARLY_WRITE_BYTES = 8192;

  /** After this many bytes of replies, the event loop's other connections get a turn. */
  private static final int MAX_TURN_REPLY_BYTES = 256 * 1024;

  private final NodeContext context;
  private final ConnectionSet connections;
  private final ConnectionHandler handler;
  private final boolean accepted;

  private final boolean plaintext;
  private final ChannelEvents channelEvents;
  private final SendQueue sendQueue;
  private final ConnectionInput input;
  private final Handshake handshake;
  private @Nullable Channel channel;
  private @Nullable DirectSocket socket;
  private @Nullable SharedMemoryUpgrade upgrade;

  private boolean closed;
  private volatile String peerId;
  private long measuredBytes;
  private long turnStartByteCount;
  private boolean turnHasHit;
  private boolean flushRequested;
  private boolean delayedFlushScheduled;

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
    this.connections = connections;
    this.handler = handler;
    this.accepted = accepted;
    this.peerId = peerId;
    channelEvents = new ChannelEvents(this, connections, accepted);
    plaintext = settings.tls() == null;

    sendQueue =
        new SendQueue(
            context, settings.codec(), connections.getBuffers(), connections.getSlicePolicy());
    input = new ConnectionInput(this, connections);
    handshake = new Handshake(context, settings, this, connections);
    if (!accepted) {
      sendQueue.addMessage(handshake.createHello());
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
    turnHasHit = true;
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
    input.setMaxTurnBytes(byteCount);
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
    closed = true;
    handshake.cancelTimeout();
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
    input.discardBytes();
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
    return handshake.hasPermission(permission);
  }

  boolean isClosed() {
    return closed;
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
    if (upgrade != null) {
      upgrade.startWritingIfDue();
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
    measuredBytes = sendQueue.getByteCount() + input.getCapacity();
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

  boolean isStalled() {
    return isClosed() || (accepted && backpressured);
  }

  ConnectionInput getInput() {
    return input;
  }

  SendQueue getSendQueue() {
    return sendQueue;
  }

  void setAutoRead(boolean autoRead) {
    if (channel != null && !isClosed()) {
      channel.config().setAutoRead(autoRead);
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
      input.resumeDispatch();
      if (handshake.isComplete() && isWritable()) {
        handler.onWritable(this);
      }
    } catch (RuntimeException | Error e) {
      channelEvents.handleFailure(e);
    }
  }

  void startTurn() {
    turnStartByteCount = sendQueue.getTotalByteCount();
    turnHasHit = false;
  }

  void handleMessage(Message message) {
    if (!handshake.isComplete()) {
      handshake.handleMessage(message);
    } else if (message instanceof HandshakeMessage.Wakeup) {
      if (upgrade == null || !upgrade.tryStartReading()) {
        throw new MalformedMessageException("a wake-up requires shared memory");
      }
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

  void endTurn() {
    if (accepted && !isClosed() && (turnHasHit || sendQueue.getByteCount() >= EARLY_WRITE_BYTES)) {
      writeDueFrames();
    }
    if (!isClosed()) {
      connections.enforceBufferLimit(this);
    }
  }

  void markOpen(String announcedPeerId, int maxFrameBytes) {
    peerId = announcedPeerId;
    input.admitPeer(maxFrameBytes, hasPermission(Permission.READ) ? handler : null);
    if (channel instanceof AbstractEpollStreamChannel epollChannel) {
      bypassPipeline(epollChannel);
    }
    handler.onOpen(this);
  }

  private void bypassPipeline(AbstractEpollStreamChannel epollChannel) {
    // The handshake loads the channel's own paths. If a failing peer caused that later, the new
    // classes would deoptimize the buffer allocator at the worst time.
    writeDueFrames();
    var directSocket = new DirectSocket(epollChannel);
    SslHandler tlsHandler = epollChannel.pipeline().get(SslHandler.class);
    ByteStream stream = directSocket;
    if (plaintext) {
      if (SharedMemoryUpgrade.isPossible(epollChannel)) {
        upgrade = new SharedMemoryUpgrade(context, this, directSocket, connections);
      }
    } else if (tlsHandler != null
        && tlsHandler.engine() instanceof ReferenceCountedOpenSslEngine engine) {
      stream = new DirectTlsSocket(directSocket, engine, connections.getBuffers());
    } else {
      return;
    }
    socket = directSocket;
    sendQueue.setStream(stream, directSocket);
    input.setSocket(stream);
    connections.getEventLoop().setDirectReader(epollChannel, input::handleReadEvent);
  }

  void refuse(RequestError error) {
    if (accepted) {
      send(new ControlMessage.Failure(0, error));
    }
    abort(error.code().name().toLowerCase(Locale.ROOT), error.detail());
  }
}
