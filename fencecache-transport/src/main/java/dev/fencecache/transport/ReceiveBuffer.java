package dev.fencecache.transport;

import dev.fencecache.core.codec.MalformedMessageException;
import dev.fencecache.core.codec.MessageCodec;
import dev.fencecache.core.message.Message;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.ByteToMessageDecoder;
import org.jspecify.annotations.Nullable;

/**
 * Reassembles frames from received bytes. The caller pulls messages, so it can stop between two
 * frames for backpressure. Confined to the event loop.
 */
final class ReceiveBuffer {
  private final MessageCodec codec;
  private ByteBuf bytes = Unpooled.EMPTY_BUFFER;

  ReceiveBuffer(MessageCodec codec) {
    this.codec = codec;
  }

  /** Returns the memory held, which can exceed the unread bytes. */
  int getCapacity() {
    return bytes.capacity();
  }

  /** Takes ownership of {@code received}. */
  void addBytes(ByteBuf received) {
    bytes =
        ByteToMessageDecoder.MERGE_CUMULATOR.cumulate(
            ByteBufAllocator.DEFAULT, bytes.discardSomeReadBytes(), received);
  }

  /** Returns the next message, or null if its frame is incomplete. */
  @Nullable Message pollMessage(int maxFrameBytes) {
    if (bytes.readableBytes() < Integer.BYTES) {
      return null;
    }
    int length = bytes.getInt(bytes.readerIndex());
    if (length < 1 || length > maxFrameBytes) {
      throw new MalformedMessageException(
          "frame_bytes=" + length + " must be between 1 and " + maxFrameBytes);
    }
    if (bytes.readableBytes() - Integer.BYTES < length) {
      return null;
    }
    int endIndex = bytes.writerIndex();
    bytes.skipBytes(Integer.BYTES).writerIndex(bytes.readerIndex() + length);
    Message message = codec.decodeMessage(bytes);
    if (!bytes.writerIndex(endIndex).isReadable()) {
      discardBytes();
    }
    return message;
  }

  void discardBytes() {
    bytes.release();
    bytes = Unpooled.EMPTY_BUFFER;
  }
}
