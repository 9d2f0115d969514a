package dev.fencecache.transport;

import dev.fencecache.core.codec.MalformedMessageException;
import dev.fencecache.core.codec.ReadCodec;
import dev.fencecache.core.data.ErrorCode;
import dev.fencecache.core.data.RequestError;
import dev.fencecache.core.message.BorrowedHit;
import dev.fencecache.core.message.CacheMessage;
import dev.fencecache.core.message.ControlMessage;
import dev.fencecache.core.message.Message;
import dev.fencecache.core.message.OriginMessage;
import dev.fencecache.core.message.UnknownMessage;
import dev.fencecache.core.runtime.Connection;
import dev.fencecache.core.runtime.ConnectionHandler;
import dev.fencecache.core.runtime.Permission;
import io.netty.channel.Channel;
import io.netty.channel.WriteBufferWaterMark;
import java.io.IOException;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One socket connection. It opens when its {@link Handshake} completes, and can close at any time.
 *
 * <p>The accepting side stops reading requests while it cannot write replies. The connecting side
 * always reads, so the two cannot deadlock. Confined to the event loop.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Nothing depends on the outcome of a close.
final class NettyConnection implements Connection {
  private static final WriteBufferWaterMark WATERMARK =
      new WriteBufferWaterMark(256 * 1024, 1024 * 1024);

  /** After this many bytes of hits, the event loop's other connections get a turn. */
  private static final int MAX_TURN_HIT_BYTES = 256 * 1024;

  private final NettyRuntime runtime;
  private final ConnectionHandler handler;
  private final boolean accepted;
  private final SendQueue sendQueue;
  private final Handshake handshake;
  private final FrameDecoder decoder;
  private final Runnable flushTask = this::completeIteration;
  private @Nullable CompletableFuture<Channel> attempt;
  private @Nullable Channel channel;
  private BacklogMonitor.@Nullable Source backlogSource;
  private volatile String peerId;
  private @Nullable String closeReason;
  private boolean closed;
  private boolean carriesCommits;
  private long measuredBytes;
  private long turnHitBytes;
  private long flushedAtNanos;
  private boolean flushRequested;
  private boolean delayedFlushScheduled;

  // Another event loop of the node can call isWritable.
  private volatile boolean backpressured;

  NettyConnection(
      NettyRuntime runtime, boolean accepted, String peerId, ConnectionHandler handler) {
    this.runtime = runtime;
    this.handler = handler;
    this.accepted = accepted;
    this.peerId = peerId;
    sendQueue = new SendQueue(runtime, runtime.settings.codec(), runtime.allocator);
    handshake = new Handshake(runtime, this, accepted);
    decoder = new FrameDecoder(this, handshake, runtime.settings.codec());
    runtime.connections.addConnection(this);
  }

  @Override
  public void send(Message message) {
    if (!closed && handshake.checkSupport(message)) {
      try {
        if (!carriesCommits && message instanceof OriginMessage.CommitRequest) {
          carriesCommits = true;
          configureClose();
        }
        sendQueue.addMessage(message);
        completeSend();
      } catch (OutOfMemoryError e) {
        handleFailure(e);
      }
    }
  }

  @Override
  public void sendHit(BorrowedHit hit) {
    if (!closed) {
      try {
        sendQueue.addHit(hit);
        turnHitBytes += ReadCodec.HIT_HEADER_BYTES + hit.valueBytes();
        completeSend();
      } catch (OutOfMemoryError e) {
        handleFailure(e);
      }
    }
  }

  @Override
  public void flush() {
    if (channel == null || runtime.getFaults().blockedPeerIds().contains(peerId)) {
      return;
    }
    long waitNanos = sendQueue.writeDueFrames(channel);
    if (!channel.isWritable()) {
      backpressured = true;
    }
    if (waitNanos > 0 && !delayedFlushScheduled && !closed) {
      delayedFlushScheduled = true;
      runtime.schedule(
          waitNanos,
          () -> {
            delayedFlushScheduled = false;
            requestFlush();
          });
    }
  }

  @Override
  public void setMaxTurnBytes(int byteCount) {
    if (channel != null) {
      getReadSizer().setMaxTurnBytes(byteCount);
    }
  }

  @Override
  public boolean isWritable() {
    return !closed && !backpressured;
  }

  @Override
  public boolean isSupported(Class<? extends Message> messageClass) {
    return handshake.isSupported(messageClass);
  }

  @Override
  public void close() {
    if (closed) {
      return;
    }
    closed = true;
    runtime.execute(() -> handler.onClose(this));
    runtime.connections.removeConnection(this);
    handshake.cancelTimeout();
    flush();
    sendQueue.discardFrames();
    if (channel != null && channel.isOpen()) {
      // Closing from the head of the pipeline skips the TLS shutdown, which would keep the buffers
      // of a stalled peer for seconds.
      channel.pipeline().firstContext().close();
    } else if (attempt != null) {
      attempt.cancel(false);
    }
  }

  @Override
  public @Nullable String getCloseReason() {
    return closeReason;
  }

  @Override
  public String getPeerId() {
    return peerId;
  }

  @Override
  public boolean hasPermission(Permission permission) {
    return handshake.hasPermission(permission);
  }

  /** Starts the handshake of an outbound connection, whose channel {@code newAttempt} supplies. */
  void awaitChannel(CompletableFuture<Channel> newAttempt) {
    attempt = newAttempt;
    attempt
        .thenAccept(this::attachChannel)
        .exceptionally(
            error -> {
              runtime.execute(() -> handleFailure(Objects.requireNonNull(error.getCause())));
              return null;
            });
    handshake.sendHello();
  }

  void attachChannel(Channel newChannel) {
    channel = newChannel;
    TlsRecordCodec.replaceSslHandler(channel.pipeline().addLast(decoder));
    channel.config().setWriteBufferWaterMark(WATERMARK).setAllocator(runtime.allocator);
    setMaxTurnBytes(Integer.MAX_VALUE);
    Sockets.enableDeadPeerDetection(channel);
    configureClose();
    requestFlush();
  }

  Channel getChannel() {
    return Objects.requireNonNull(channel);
  }

  void markOpen(String announcedPeerId) {
    peerId = announcedPeerId;
    handler.onOpen(this);
  }

  /** Flushes at the end of this event loop iteration. */
  void requestFlush() {
    if (!flushRequested && !closed) {
      flushRequested = true;
      runtime.executeAfterIteration(flushTask);
    }
  }

  /** Measures the buffers and returns their growth since the previous measurement. */
  long measureBufferGrowth() {
    long previousBytes = measuredBytes;
    measuredBytes = closed ? 0 : sendQueue.getByteCount() + decoder.getCapacity();
    if (!closed && channel != null && channel.isActive()) {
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

  boolean isFromClient() {
    return accepted && !hasPermission(Permission.NODE);
  }

  boolean isStalled() {
    return closed || (accepted && backpressured);
  }

  void enableBacklogReports() {
    if (backlogSource == null && accepted) {
      backlogSource = runtime.backlogMonitor.new Source(runtime.readNanos());
    }
  }

  void startTurn() {
    turnHitBytes = 0;
    CacheMessage.Backlog backlog =
        backlogSource == null ? null : backlogSource.startTurn(runtime.readNanos());
    if (backlog != null) {
      send(backlog);
    }
  }

  void serveReads(Queue<Message> messages) {
    handler.serveReads(runtime.loopIndex, this, messages);
  }

  void handleMessage(Message message) {
    if (closed || message instanceof UnknownMessage) {
      return;
    }
    if (!handshake.isComplete()) {
      handshake.handleMessage(message);
    } else if (accepted && !hasPermission(message.getRequiredPermission())) {
      String detail = "the credential lacks permission=" + message.getRequiredPermission();
      send(
          new ControlMessage.Failure(
              message.callId(), RequestError.of(ErrorCode.PERMISSION_DENIED, detail)));
    } else {
      handler.onMessage(this, message);
    }
  }

  void endTurn() {
    if (turnHitBytes > 0) {
      // The values are still in the CPU's cache.
      flush();
    }
    if (!closed) {
      if (backlogSource != null) {
        backlogSource.endTurn(runtime.readNanos(), isAwaitingTurn());
      }
      // A stalled connection holds complete frames, and is not read anyway.
      runtime.connections.recordUndecodedBytes(
          this, isFromClient() && !isStalled() ? decoder.getUndecodedBytes() : 0);
      updateReading();
      runtime.connections.enforceBufferLimit(this);
    }
  }

  void updateReading() {
    getChannel().config().setAutoRead(!isStalled() && !runtime.connections.isPaused(this));
  }

  void handleFailure(Throwable error) {
    if (!(error instanceof MalformedMessageException)) {
      // After a failed write, the peer would take later frames for the rest of the incomplete one.
      sendQueue.discardFrames();
    }
    if (closed) {
      return;
    }
    String tlsFailure = ErrorReporter.describeTlsFailure(error);
    if (error instanceof MalformedMessageException) {
      refuse(
          "invalid_request",
          RequestError.of(ErrorCode.INVALID_REQUEST, String.valueOf(error.getMessage())));
    } else if (tlsFailure != null) {
      if (!accepted) {
        runtime.setLastHandshakeError(RequestError.of(ErrorCode.UNAVAILABLE, tlsFailure));
      }
      abort("tls", tlsFailure);
    } else {
      closeReason = error.toString();
      close();
      if (!(error instanceof IOException)) {
        runtime.errors.reportInternalError(error);
      }
    }
  }

  /** Like {@link #abort}, but the accepting side also tells its peer. */
  void refuse(String reason, RequestError error) {
    if (accepted) {
      send(new ControlMessage.Failure(0, error));
    }
    abort(reason, error.detail());
  }

  /** Closes the connection, counts {@code reason} and logs {@code detail}. */
  void abort(String reason, String detail) {
    closeReason = detail;
    runtime.errors.reportDroppedConnection(reason, peerId, detail);
    close();
  }

  /** A peer that does not read its replies delays only its own requests. */
  private boolean isAwaitingTurn() {
    return getChannel().isWritable()
        && ((backpressured && decoder.hasInput()) || getReadSizer().isLastReadFull());
  }

  private ReadSizer getReadSizer() {
    return getChannel().config().getRecvByteBufAllocator();
  }

  /** A commit that the kernel retransmits after a close could overwrite a later commit. */
  private void configureClose() {
    if (carriesCommits && channel != null) {
      Sockets.enableResetOnClose(channel);
    }
  }

  private void completeSend() {
    requestFlush();
    if (sendQueue.getByteCount() > WATERMARK.high() || turnHitBytes > MAX_TURN_HIT_BYTES) {
      backpressured = true;
      runtime.connections.enforceBufferLimit(this);
    }
  }

  private void completeIteration() {
    flushRequested = false;
    flush();
    if (!accepted && channel != null) {
      long nowNanos = runtime.getClock().readNanos();
      if (nowNanos - flushedAtNanos >= Sockets.MIN_ACK_TIMEOUT_NANOS) {
        Sockets.enableDelayedAcks(channel);
      }
      flushedAtNanos = nowNanos;
    }
    if (backpressured) {
      runtime.execute(this::endBackpressureIfDrained);
    }
    runtime.connections.enforceBufferLimit(this);
  }

  private void endBackpressureIfDrained() {
    if (!backpressured
        || closed
        || channel == null
        || !channel.isWritable()
        || sendQueue.getByteCount() > WATERMARK.low()) {
      return;
    }
    backpressured = false;
    try {
      decoder.runTurn();
      if (handshake.isComplete() && isWritable()) {
        handler.onWritable(this);
      }
    } catch (RuntimeException | Error e) {
      handleFailure(e);
    }
  }
}
