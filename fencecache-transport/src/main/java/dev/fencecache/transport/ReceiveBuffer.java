package dev.fencecache.transport;

import dev.fencecache.core.codec.MalformedMessageException;
import dev.fencecache.core.codec.MessageCodec;
import dev.fencecache.core.data.Limits;
import dev.fencecache.core.message.Message;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Reassembles frames from received bytes. The caller pulls messages, so it can stop between two
 * frames for backpressure. Confined to the event loop.
 */
final class ReceiveBuffer {
  enum ReadResult {
    /** The stream had no more bytes. */
    DRAINED,
    /** The buffer had no more room. */
    FILLED,
    FAILED
  }

  private static final int MAX_LOOKAHEAD_COUNT = 32;

  /** Keeps the decoded messages, which no buffer limit counts, to a few KiB. */
  private static final int MAX_LOOKAHEAD_FRAME_BYTES = 192;

  /** Once this much of a frame has arrived, it is completed in a buffer of its own. */
  private static final int MIN_DEDICATED_BYTES = 16 * 1024;

  /** The most that is allocated for a frame before half of it has arrived. */
  private static final int MAX_PREALLOCATED_BYTES = 2 * Limits.MAX_VALUE_BYTES;

  private final MessageCodec codec;
  private final BufferCache buffers;
  private final ArrayDeque<Message> decodedMessages = new ArrayDeque<>(1);
  private ByteBuf bytes = Unpooled.EMPTY_BUFFER;
  private boolean borrowed;
  private int maxReadBytes = BufferCache.READ_BUFFER_BYTES;

  ReceiveBuffer(MessageCodec codec, BufferCache buffers) {
    this.codec = codec;
    this.buffers = buffers;
  }

  void setMaxReadBytes(int byteCount) {
    maxReadBytes = Math.min(byteCount, BufferCache.READ_BUFFER_BYTES);
  }

  /** Returns the memory held, which can exceed the unread bytes. */
  int getCapacity() {
    return borrowed ? 0 : bytes.capacity();
  }

  /** Takes ownership of {@code received}. */
  void addBytes(ByteBuf received) {
    if (!bytes.isReadable()) {
      discardBytes();
      bytes = received;
      return;
    }
    try {
      reserveBytes(received.readableBytes());
      bytes.writeBytes(received);
    } finally {
      received.release();
    }
  }

  /**
   * Reads from {@code stream} once. The caller must call {@link #returnBorrowedBuffer} before any
   * other connection reads.
   */
  ReadResult readFrom(ByteStream stream) {
    int excessBytes = stream.getMaxExcessBytes();
    int maxBytes = maxReadBytes;
    if (bytes.readableBytes() < MIN_DEDICATED_BYTES) {
      moveBytesTo(buffers.borrowReadBuffer());
      borrowed = true;
    } else {
      reserveBytes(1 + excessBytes);
      long missingBytes = getFrameBytes() - bytes.readableBytes();
      if (missingBytes > 0) {
        maxBytes = (int) Math.min(maxBytes, missingBytes);
      }
    }
    maxBytes = Math.min(maxBytes, bytes.writableBytes() - excessBytes);
    int byteCount = stream.readBytes(bytes, maxBytes);
    if (byteCount < 0) {
      return ReadResult.FAILED;
    }
    return byteCount < maxBytes ? ReadResult.DRAINED : ReadResult.FILLED;
  }

  void returnBorrowedBuffer() {
    if (!bytes.isReadable()) {
      discardBytes();
    } else if (borrowed) {
      reserveBytes(0);
    }
  }

  /** Returns the next messages, after decoding a run of small frames if there were none. */
  Queue<Message> decodeAhead(int maxFrameBytes) {
    if (decodedMessages.isEmpty()) {
      for (Message message;
          decodedMessages.size() < MAX_LOOKAHEAD_COUNT
              && bytes.readableBytes() >= Integer.BYTES
              && getFrameBytes() <= MAX_LOOKAHEAD_FRAME_BYTES
              && (message = decodeFrame(maxFrameBytes)) != null; ) {
        decodedMessages.add(message);
      }
    }
    return decodedMessages;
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
    if (!borrowed) {
      bytes.release();
    }
    borrowed = false;
    bytes = Unpooled.EMPTY_BUFFER;
  }

  /** Returns the unvalidated length of the next frame, with its length field. */
  private long getFrameBytes() {
    return Integer.BYTES + bytes.getUnsignedInt(bytes.readerIndex());
  }

  /** Makes the buffer this connection's own, with room for {@code byteCount} more bytes. */
  private void reserveBytes(int byteCount) {
    if (!borrowed && bytes.writableBytes() >= byteCount) {
      return;
    }
    int unreadBytes = bytes.readableBytes();
    long capacity = (long) unreadBytes + byteCount;
    if (unreadBytes >= MIN_DEDICATED_BYTES) {
      long expectedBytes =
          Math.min(getFrameBytes(), Math.max(MAX_PREALLOCATED_BYTES, 2L * unreadBytes));
      // The last TLS record of a frame can extend beyond it.
      capacity = Math.max(capacity, expectedBytes) + MIN_DEDICATED_BYTES;
    }
    moveBytesTo(buffers.allocateBuffer((int) capacity));
  }

  private void moveBytesTo(ByteBuf target) {
    if (bytes.isReadable()) {
      target.writeBytes(bytes);
    }
    discardBytes();
    bytes = target;
  }
}
