package dev.fencecache.transport;

import dev.fencecache.core.codec.MalformedMessageException;
import dev.fencecache.core.codec.MessageCodec;
import dev.fencecache.core.message.Message;
import dev.fencecache.core.runtime.ConnectionHandler;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Reassembles frames from received bytes. The caller pulls messages, so it can stop between two
 * frames for backpressure. Confined to the event loop.
 */
final class ReceiveBuffer {
  private static final int MAX_LOOKAHEAD_COUNT = 16;
  private static final int MIN_ANNOUNCED_COUNT = 3;

  /** Keeps the decoded messages, which no buffer limit counts, to a few KiB. */
  private static final int MAX_LOOKAHEAD_FRAME_BYTES = 192;

  private final MessageCodec codec;
  private final ArrayDeque<Message> decodedMessages = new ArrayDeque<>(0);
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

  /**
   * Decodes a run of small frames ahead of {@link #pollMessage}, and announces it to {@code
   * handler}.
   */
  void decodeAhead(int maxFrameBytes, ConnectionHandler handler) {
    if (!decodedMessages.isEmpty()) {
      return;
    }
    for (Message message;
        decodedMessages.size() < MAX_LOOKAHEAD_COUNT
            && bytes.readableBytes() >= Integer.BYTES
            && bytes.getUnsignedInt(bytes.readerIndex()) <= MAX_LOOKAHEAD_FRAME_BYTES
            && (message = decodeFrame(maxFrameBytes)) != null; ) {
      decodedMessages.add(message);
    }
    if (decodedMessages.size() >= MIN_ANNOUNCED_COUNT) {
      handler.onMessagesPending(decodedMessages);
    }
  }

  /** Returns the next message, or null if its frame is incomplete. */
  @Nullable Message pollMessage(int maxFrameBytes) {
    Message decoded = decodedMessages.poll();
    return decoded != null ? decoded : decodeFrame(maxFrameBytes);
  }

  private @Nullable Message decodeFrame(int maxFrameBytes) {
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
