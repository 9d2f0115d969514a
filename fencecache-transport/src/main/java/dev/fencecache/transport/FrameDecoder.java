package dev.fencecache.transport;

import dev.fencecache.core.codec.MalformedMessageException;
import dev.fencecache.core.codec.MessageCodec;
import dev.fencecache.core.message.Message;
import dev.fencecache.core.runtime.Permission;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.DecoderException;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The last handler of a {@link NettyConnection}'s pipeline. It decodes frames and dispatches their
 * messages until the connection stalls, and passes on the channel's other events.
 */
final class FrameDecoder extends ByteToMessageDecoder {
  private static final int MAX_BATCH_SIZE = 32;

  /** Keeps a batch of decoded messages, which no buffer limit counts, to a few KiB. */
  private static final int MAX_BATCHED_FRAME_BYTES = 192;

  private final NettyConnection connection;
  private final Handshake handshake;
  private final MessageCodec codec;
  private final ArrayDeque<Message> batch = new ArrayDeque<>(1);
  private boolean receivedBytes;

  FrameDecoder(NettyConnection connection, Handshake handshake, MessageCodec codec) {
    this.connection = connection;
    this.handshake = handshake;
    this.codec = codec;
  }

  /** Returns the memory held, which can exceed the unread bytes. */
  int getCapacity() {
    return internalBuffer().capacity();
  }

  /** Dispatches the messages that arrived while the connection was stalled. */
  void resumeDispatch(Channel channel) {
    channelRead(channel.pipeline().context(this), Unpooled.EMPTY_BUFFER);
    receivedBytes = false;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object bytes) {
    try {
      receivedBytes = true;
      connection.startTurn();
      super.channelRead(context, bytes);
      if (!batch.isEmpty()) {
        dispatchMessages(Unpooled.EMPTY_BUFFER);
      }
      connection.endTurn();
    } catch (Exception | Error e) {
      exceptionCaught(context, e);
    }
  }

  /** Unlike the superclass, requests no further read while reading is paused. */
  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    discardSomeReadBytes();
    if (!receivedBytes) {
      // The native TLS engine reports an invalid record only at the next write.
      context.flush();
    }
    receivedBytes = false;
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
    connection.handleFailure(
        error instanceof DecoderException && error.getCause() != null ? error.getCause() : error);
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf bytes, List<Object> output) {
    dispatchMessages(bytes);
  }

  private void dispatchMessages(ByteBuf bytes) {
    while (!connection.isStalled()) {
      Message message;
      if (handshake.hasPermission(Permission.READ)) {
        if (batch.isEmpty()) {
          while (batch.size() < MAX_BATCH_SIZE
              && (message = decodeFrame(bytes, MAX_BATCHED_FRAME_BYTES)) != null) {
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
      message = batch.isEmpty() ? decodeFrame(bytes, Integer.MAX_VALUE) : batch.remove();
      if (message == null) {
        return;
      }
      connection.handleMessage(message);
    }
  }

  /**
   * Returns the next message, or null if its frame is incomplete or longer than {@code maxBytes}.
   */
  private @Nullable Message decodeFrame(ByteBuf bytes, int maxBytes) {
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
    return codec.decodeMessage(bytes.skipBytes(Integer.BYTES).readSlice(length));
  }
}
