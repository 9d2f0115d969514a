package dev.fencecache.transport;

import dev.fencecache.core.codec.MalformedMessageException;
import dev.fencecache.core.codec.MessageCodec;
import dev.fencecache.core.message.CacheMessage;
import dev.fencecache.core.message.Message;
import dev.fencecache.core.runtime.Permission;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * The last handler of a {@link NettyConnection}'s pipeline. It decodes frames and dispatches their
 * messages until the connection stalls, and passes on the channel's other events.
 */
final class FrameDecoder extends ChannelInboundHandlerAdapter {
  private static final int MAX_BATCH_SIZE = 32;

  /** Keeps a batch of decoded messages, which no buffer limit counts, to a few KiB. */
  private static final int MAX_BATCHED_FRAME_BYTES = 192;

  private final NettyConnection connection;
  private final Handshake handshake;
  private final MessageCodec codec;
  private final ArrayDeque<Message> batch = new ArrayDeque<>(1);
  private ByteBuf bytes = Unpooled.EMPTY_BUFFER;

  FrameDecoder(NettyConnection connection, Handshake handshake, MessageCodec codec) {
    this.connection = connection;
    this.handshake = handshake;
    this.codec = codec;
  }

  /** Returns the memory held, which can exceed the unread bytes. */
  int getCapacity() {
    return bytes.capacity();
  }

  int getUndecodedBytes() {
    return bytes.readableBytes();
  }

  boolean hasInput() {
    return !batch.isEmpty() || bytes.isReadable();
  }

  /** Dispatches the messages that have arrived. */
  void runTurn() {
    connection.startTurn();
    dispatchMessages();
    if (!bytes.isReadable()) {
      releaseBytes();
    }
    connection.endTurn();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object received) {
    bytes =
        ByteToMessageDecoder.MERGE_CUMULATOR.cumulate(
            context.alloc(), bytes.discardSomeReadBytes(), (ByteBuf) received);
    runTurn();
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    releaseBytes();
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    connection.requestFlush();
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof ChannelInputShutdownEvent) {
      connection.close();
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    connection.close();
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
    connection.handleFailure(error);
  }

  private void releaseBytes() {
    bytes.release();
    bytes = Unpooled.EMPTY_BUFFER;
  }

  private void dispatchMessages() {
    while (!connection.isStalled()) {
      Message message;
      if (handshake.hasPermission(Permission.READ)) {
        if (batch.isEmpty()) {
          while (batch.size() < MAX_BATCH_SIZE
              && (message = decodeFrame(MAX_BATCHED_FRAME_BYTES)) != null) {
            batch.add(message);
          }
        }
        if (!batch.isEmpty()) {
          connection.serveReads(batch);
          if (batch.isEmpty() || connection.isStalled()) {
            continue;
          }
        }
      }
      message = batch.isEmpty() ? decodeFrame(Integer.MAX_VALUE) : batch.remove();
      if (message == null) {
        return;
      }
      connection.handleMessage(message);
    }
  }

  /**
   * Returns the next message, or null if its frame is incomplete or longer than {@code maxBytes}.
   */
  private @Nullable Message decodeFrame(int maxBytes) {
    if (bytes.readableBytes() < Integer.BYTES) {
      return null;
    }
    int length = bytes.getInt(bytes.readerIndex());
    if (length < 1 || length > handshake.getMaxFrameBytes()) {
      throw new MalformedMessageException(
          "frame_bytes=" + length + " must be between 1 and " + handshake.getMaxFrameBytes());
    }
    if (length > Math.min(maxBytes, bytes.readableBytes() - Integer.BYTES)) {
      return null;
    }
    int frameEndIndex = bytes.skipBytes(Integer.BYTES).readerIndex() + length;
    int endIndex = bytes.writerIndex();
    Message message = codec.decodeMessage(bytes.writerIndex(frameEndIndex));
    bytes.setIndex(frameEndIndex, endIndex);
    if (message instanceof CacheMessage.Get get && get.acceptsBacklog()) {
      connection.enableBacklogReports();
    }
    return message;
  }
}
