package dev.fencecache.gateway.connection;

import dev.fencecache.gateway.command.CommandQueue;
import dev.fencecache.transport.TlsRecordCodec;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.DefaultChannelPromise;
import io.netty.channel.MaxMessagesRecvByteBufAllocator;
import io.netty.channel.WriteBufferWaterMark;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.channel.socket.DuplexChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What RESP and HTTP connections share: the command queue, flow control, buffer accounting and
 * closing. A reply is encoded only while the socket accepts data, so that its last freshness check
 * is recent. Confined to the channel's event loop, which can change while no command is in
 * progress.
 *
 * <p>States: {@code OPEN} parses requests. {@code FINISHING} answers those already parsed. {@code
 * LINGERING} has sent everything and discards input, because closing a socket with unread input
 * would reset it and could destroy the last replies. Each state can become {@code CLOSED}.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write or close ends in channelInactive.
public abstract class GatewayConnection extends ChannelInboundHandlerAdapter
    implements CommandQueue.Output {
  private static final Logger LOGGER = LoggerFactory.getLogger(GatewayConnection.class);
  private static final long LINGER_MILLIS = 1000;

  /** A connection that lasts for only a few requests would not repay its move. */
  private static final int MIN_REPLY_COUNT_TO_MOVE = 8;

  /** Larger replies are encoded only in {@link #serveRequests}, which enforces the buffer limit. */
  private static final int MAX_EAGER_REPLY_BYTES = 64 * 1024;

  private enum State {
    OPEN,
    FINISHING,
    LINGERING,
    CLOSED
  }

  protected final Channel channel;
  protected final CommandQueue queue;
  private ConnectionRegistry registry;
  // While this is set, no request is parsed, so that the queue empties.
  private @Nullable ConnectionRegistry moveTarget;
  private boolean moving;
  private int sampleNumber = -1;
  private State state = State.OPEN;
  private boolean inputEnded;
  private boolean closesAfterBlock;
  private boolean runPending;
  private boolean yielded;
  private boolean serving;
  private boolean awaitingDrain;
  private boolean repliesEnded;
  private long reportedBytes;
  private long reportedQueueBytes;
  private long reportedReplyCount;
  private long stallStartNanos;
  private long replyCountAtStallStart = -1;

  @SuppressWarnings("this-escape") // The queue only stores the reference.
  protected GatewayConnection(ConnectionRegistry registry, Channel channel) {
    this.registry = registry;
    this.channel = channel;
    this.queue = new CommandQueue(registry.getClient(), registry.getReadTotal(), this);
  }

  /** Takes ownership of an inbound message. */
  protected abstract void bufferInput(Object message);

  /** Dispatches some of the buffered requests and returns their count: 0 if none is complete. */
  protected abstract int parseRequests();

  /** Passes any reply bytes that the subclass has accumulated to the channel. */
  protected void writeBufferedOutput() {}

  protected abstract boolean canQueueRequest();

  protected abstract long getInputBytes();

  protected abstract void releaseInput();

  /** Returns whether to read on although complete requests are waiting for the queue. */
  protected abstract boolean shouldReadAhead();

  protected abstract boolean isAuthenticated();

  /** Returns whether later requests can be in one MULTI block with those already parsed. */
  protected boolean hasOpenBlock() {
    return false;
  }

  /** Called when the input has ended and has no further complete request. */
  protected void handleInputEnd() {}

  @Override
  public final void handlerAdded(ChannelHandlerContext context) {
    HalfClosure.configureChannel(channel);
    // One read per turn, so that flow control applies before a decoder expands much input.
    channel
        .config()
        .<MaxMessagesRecvByteBufAllocator>getRecvByteBufAllocator()
        .maxMessagesPerRead(1);
    registry.addNewConnection(this);
  }

  @Override
  public final void channelRead(ChannelHandlerContext context, Object message) {
    if (state == State.OPEN) {
      bufferInput(message);
    } else {
      ReferenceCountUtil.release(message);
    }
  }

  @Override
  public final void channelReadComplete(ChannelHandlerContext context) {
    if (!channel.isWritable()) {
      yieldEventLoop();
    }
    serveRequests();
  }

  @Override
  public final void channelWritabilityChanged(ChannelHandlerContext context) {
    if (channel.isWritable()) {
      channel.eventLoop().execute(this::serveRequests);
    }
  }

  @Override
  public final void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof ChannelInputShutdownEvent) {
      inputEnded = true;
      serveRequests();
    }
  }

  @Override
  public final void channelInactive(ChannelHandlerContext context) {
    releaseResources();
  }

  @Override
  public final void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    handleException(cause);
  }

  @Override
  public final boolean isWritable() {
    return channel.isWritable() && (serving || queue.getByteCount() <= MAX_EAGER_REPLY_BYTES);
  }

  /** Defers the flush, so that the replies of one event loop iteration share a system call. */
  @Override
  public final void onProgress() {
    if (!runPending) {
      runPending = true;
      channel.eventLoop().execute(this::serveRequests);
    }
  }

  @Override
  public final boolean hasSpareMemory() {
    return registry.getTotals().hasSpareMemory(queue.getHeapBytes() - reportedQueueBytes);
  }

  @Override
  public final long readNanos() {
    return channel.eventLoop().ticker().nanoTime();
  }

  /** Parses no further request, and closes the connection after the replies to earlier ones. */
  public final void closeAfterReplies() {
    if (state == State.OPEN) {
      state = State.FINISHING;
      onProgress();
    }
  }

  protected final void closeAfterProtocolError() {
    registry.getTotals().countDisconnect("protocol_error");
    closeAfterReplies();
  }

  /** Returns whether the connection still accepts requests. */
  protected final boolean isOpen() {
    return state == State.OPEN;
  }

  protected final void writeMessage(Object message) {
    channel.write(message, channel.voidPromise());
  }

  /** Closes the connection at once, and counts {@code reason}. */
  final void abort(String reason) {
    if (state != State.CLOSED) {
      registry.getTotals().countDisconnect(reason);
      releaseResources();
      // Closing from the first handler skips the TLS shutdown, which would wait for the peer.
      channel.pipeline().firstContext().close();
    }
  }

  /** Like {@link #closeAfterReplies}, but first parses the remainder of an open block. */
  final void closeAfterBlock() {
    closesAfterBlock = true;
    closeIfBlockEnded();
  }

  final void resumeRequests() {
    yielded = false;
    serveRequests();
  }

  final long getReportedBytes() {
    return reportedBytes;
  }

  final long measureStallNanos(long nowNanos) {
    boolean idle = state == State.OPEN && reportedBytes == 0;
    boolean progressed = idle || queue.getReplyCount() != replyCountAtStallStart;
    if (replyCountAtStallStart < 0 || (progressed && isAuthenticated())) {
      replyCountAtStallStart = queue.getReplyCount();
      stallStartNanos = nowNanos;
    }
    return nowNanos - stallStartNanos;
  }

  private void serveRequests() {
    // A task can remain on the loop that the connection has left.
    if (!channel.eventLoop().inEventLoop()
        || moving
        || state == State.LINGERING
        || state == State.CLOSED) {
      return;
    }
    runPending = true;
    serving = true;
    try {
      queue.advance();
      if (moveTarget != null && queue.isEmpty() && tryStartMove(moveTarget)) {
        return;
      }
      boolean needsInput = consumeInput();
      if (needsInput && inputEnded) {
        handleInputEnd();
      }
      writeBufferedOutput();
      channel.flush();
      if (state == State.OPEN && needsInput && inputEnded) {
        state = State.FINISHING;
      }
      if (!inputEnded) {
        // Afterwards Netty has read all input, and its epoll channel would throw.
        channel
            .config()
            .setAutoRead(state != State.OPEN || needsInput || (!yielded && shouldReadAhead()));
      }
      // A channel whose output has ended reports Long.MAX_VALUE pending bytes, so this comes first.
      reportActivity();
      if (state == State.FINISHING && queue.isEmpty()) {
        endOutput();
      } else {
        requestMoveIfNeeded();
      }
    } catch (RuntimeException e) {
      handleException(e);
    } finally {
      runPending = false;
      serving = false;
    }
  }

  /** Returns whether parsing stopped for lack of input. */
  private boolean consumeInput() {
    closeIfBlockEnded();
    int totalCount = 0;
    while (state == State.OPEN
        && !yielded
        && moveTarget == null
        && canQueueRequest()
        && isWritable()) {
      if (totalCount >= registry.getYieldQueue().getRunLimit()) {
        yieldEventLoop();
        return false;
      }
      int requestCount = parseRequests();
      if (requestCount == 0) {
        return true;
      }
      totalCount += requestCount;
      registry.getYieldQueue().recordRequests(this, requestCount);
      closeIfBlockEnded();
    }
    return false;
  }

  private void requestMoveIfNeeded() {
    if (state == State.OPEN
        && moveTarget == null
        && queue.getReplyCount() >= MIN_REPLY_COUNT_TO_MOVE
        && isAuthenticated()) {
      sampleNumber = registry.markConnectionActive(sampleNumber);
      moveTarget = registry.takeMoveTarget();
      if (moveTarget != null) {
        channel.eventLoop().execute(this::serveRequests);
      }
    }
  }

  /** Starts to leave the event loop, or gives up the move if something else holds it there. */
  private boolean tryStartMove(ConnectionRegistry target) {
    moveTarget = null;
    writeBufferedOutput();
    channel.flush();
    if (state != State.OPEN
        || inputEnded
        || awaitingDrain
        || !channel.isActive()
        || countUnsentBytes() > 0) {
      return false;
    }
    moving = true;
    channel.config().setAutoRead(false);
    channel.deregister().addListener(_ -> leaveEventLoop(target));
    return true;
  }

  private void leaveEventLoop(ConnectionRegistry target) {
    if (state == State.CLOSED || !channel.isOpen()) {
      releaseResources();
      return;
    }
    registry.getYieldQueue().removeConnection(this);
    yielded = false;
    registry.removeConnection(this);
    registry = target;
    queue.switchEventLoop(target.getClient(), target.getReadTotal());
    // A listener that is added before the registration runs ahead of the channel's next event.
    target
        .getEventLoop()
        .register(
            new DefaultChannelPromise(channel, target.getEventLoop())
                .addListener(_ -> enterEventLoop()));
  }

  private void enterEventLoop() {
    if (!channel.isOpen()) {
      releaseResources();
      return;
    }
    moving = false;
    runPending = false;
    HalfClosure.configureChannel(channel);
    registry.addMovedConnection(this);
    closesAfterBlock |= registry.getTotals().isDraining();
    serveRequests();
  }

  private void closeIfBlockEnded() {
    if (closesAfterBlock && !hasOpenBlock()) {
      closeAfterReplies();
    }
  }

  /** Stops reading and parsing until the {@link YieldQueue} resumes this connection. */
  private void yieldEventLoop() {
    if (!yielded) {
      yielded = true;
      registry.getYieldQueue().addConnection(this);
    }
  }

  private void reportActivity() {
    if (state == State.CLOSED) {
      return;
    }
    long outputBytes = channel.isActive() ? countUnsentBytes() : 0;
    if (outputBytes > 0 && !awaitingDrain) {
      awaitingDrain = true;
      channel
          .writeAndFlush(Unpooled.EMPTY_BUFFER)
          .addListener(written -> handleDrain(written.isSuccess()));
    }
    reportedQueueBytes = queue.getHeapBytes();
    long byteDifference = getInputBytes() + reportedQueueBytes + outputBytes - reportedBytes;
    long requestCount = queue.getReplyCount() - reportedReplyCount;
    reportedBytes += byteDifference;
    reportedReplyCount += requestCount;
    registry.recordActivity(requestCount, byteDifference);
  }

  private long countUnsentBytes() {
    WriteBufferWaterMark waterMark = channel.config().getWriteBufferWaterMark();
    // Netty reports the distance to one byte beyond each watermark.
    if (channel.isWritable()) {
      return waterMark.high() + 1 - channel.bytesBeforeUnwritable();
    }
    long excessBytes = channel.bytesBeforeWritable();
    return excessBytes == 0 ? 0 : waterMark.low() - 1 + excessBytes;
  }

  private void handleDrain(boolean sent) {
    if (sent) {
      awaitingDrain = false;
      channel.eventLoop().execute(this::serveRequests);
    }
  }

  private void endOutput() {
    state = State.LINGERING;
    releaseInput();
    channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(written -> shutDownOutput());
  }

  private void shutDownOutput() {
    TlsRecordCodec.closeOutbound(channel.pipeline());
    endReplies();
    if (!inputEnded && channel instanceof DuplexChannel socket) {
      socket.config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, false);
      socket.shutdownOutput();
      channel.eventLoop().schedule(() -> channel.close(), LINGER_MILLIS, TimeUnit.MILLISECONDS);
    } else {
      channel.close();
    }
  }

  private void handleException(Throwable cause) {
    if (cause instanceof IOException || cause instanceof DecoderException) {
      abort("transport_error");
    } else {
      LOGGER.error("Closing the connection of peer={}", channel.remoteAddress(), cause);
      abort("internal_error");
    }
  }

  private void releaseResources() {
    if (state == State.CLOSED) {
      return;
    }
    state = State.CLOSED;
    queue.clear();
    releaseInput();
    writeBufferedOutput();
    registry.removeConnection(this);
    endReplies();
    registry.getTotals().removeConnection();
  }

  private void endReplies() {
    if (!repliesEnded) {
      repliesEnded = true;
      registry.getTotals().endReplies();
    }
  }
}
