package dev.fencecache.transport;

import dev.fencecache.core.codec.MessageCodec;
import dev.fencecache.core.codec.ReadCodec;
import dev.fencecache.core.data.Limits;
import dev.fencecache.core.message.BorrowedHit;
import dev.fencecache.core.message.Message;
import dev.fencecache.core.runtime.NodeContext;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Frames that have not reached the channel yet: those of this event loop iteration, and those held
 * back by the connection attempt or an injected fault. Confined to the event loop.
 */
final class SendQueue {
  /** The buffer limit counts bytes and not capacity, so a chunk starts small. */
  private static final int INITIAL_CHUNK_BYTES = 128;

  /**
   * A longer hit is written in slices, between which the loop serves its other connections. It is
   * below a power of two, to which a growing chunk is rounded up.
   */
  private static final int MAX_CHUNK_BYTES = 112 * 1024;

  /** {@code isFrameIncomplete} means that the next chunk continues the last frame. */
  private record Chunk(ByteBuf frames, boolean isFrameIncomplete, long dueNanos) {}

  private final NodeContext context;
  private final MessageCodec codec;
  private final ByteBufAllocator allocator;
  private final ArrayDeque<Chunk> sealedChunks = new ArrayDeque<>(2);
  private @Nullable ByteBuf openChunk;
  private long byteCount;

  SendQueue(NodeContext context, MessageCodec codec, ByteBufAllocator allocator) {
    this.allocator = allocator;
    this.context = context;
    this.codec = codec;
  }

  long getByteCount() {
    return byteCount;
  }

  /** Appends a frame: a 4-byte length, then the message. Appends nothing if it throws. */
  void addMessage(Message message) {
    ByteBuf chunk = reserveBytes(Integer.BYTES);
    int startIndex = chunk.writerIndex();
    try {
      codec.encodeMessage(message, chunk.writeInt(0));
      int length = chunk.writerIndex() - startIndex - Integer.BYTES;
      Limits.checkRange("message_bytes", length, 1, MessageCodec.MAX_MESSAGE_BYTES);
      chunk.setInt(startIndex, length);
    } catch (RuntimeException | OutOfMemoryError e) {
      chunk.writerIndex(startIndex);
      throw e;
    }
    completeFrame(chunk, chunk.writerIndex() - startIndex);
  }

  /** Appends a frame. If it throws, the queue can end within that frame and must be discarded. */
  void addHit(BorrowedHit hit) {
    int length = ReadCodec.HIT_HEADER_BYTES + hit.valueBytes();
    int sliceBytes = Math.min(hit.valueBytes(), MAX_CHUNK_BYTES);
    ByteBuf chunk = reserveBytes(Integer.BYTES + ReadCodec.HIT_HEADER_BYTES + sliceBytes);
    ReadCodec.writeHitHeader(chunk.writeInt(length), hit);
    ByteBuffer storage = hit.storage();
    if (storage != null) {
      chunk.writeBytes(storage.slice(hit.valueOffset(), sliceBytes));
      // Each slice has its own buffer. A shared one would stay allocated until its last slice is
      // sent, while the buffer limit counts only the unsent slices.
      for (int offset = sliceBytes; offset < hit.valueBytes(); offset += sliceBytes) {
        sealChunk(true);
        sliceBytes = Math.min(hit.valueBytes() - offset, MAX_CHUNK_BYTES);
        chunk = reserveBytes(sliceBytes);
        chunk.writeBytes(storage.slice(hit.valueOffset() + offset, sliceBytes));
      }
    }
    completeFrame(chunk, Integer.BYTES + length);
  }

  /**
   * Writes the frames that are due. Returns the time until the next one is, or 0 if none remains.
   */
  @SuppressWarnings("FutureReturnValueIgnored") // The void promise reports to the pipeline.
  long writeDueFrames(Channel channel) {
    sealChunk(false);
    for (Chunk chunk; (chunk = sealedChunks.peek()) != null; ) {
      long waitNanos = chunk.dueNanos() - context.getClock().readNanos();
      if (waitNanos > 0) {
        return waitNanos;
      }
      sealedChunks.remove();
      byteCount -= chunk.frames().readableBytes();
      channel.writeAndFlush(chunk.frames(), channel.voidPromise());
      if (chunk.isFrameIncomplete()) {
        return 1;
      }
    }
    return 0;
  }

  void discardFrames() {
    sealChunk(false);
    sealedChunks.forEach(chunk -> chunk.frames().release());
    sealedChunks.clear();
    byteCount = 0;
  }

  private ByteBuf reserveBytes(int length) {
    if (openChunk == null) {
      openChunk = allocator.directBuffer(Math.max(length, INITIAL_CHUNK_BYTES));
    }
    return openChunk.ensureWritable(length);
  }

  private void completeFrame(ByteBuf chunk, int frameBytes) {
    byteCount += frameBytes;
    if (chunk.writerIndex() >= MAX_CHUNK_BYTES) {
      sealChunk(false);
    }
  }

  private void sealChunk(boolean isFrameIncomplete) {
    if (openChunk != null) {
      long delayNanos = TimeUnit.MILLISECONDS.toNanos(context.getFaults().sendDelayMillis());
      sealedChunks.add(
          new Chunk(openChunk, isFrameIncomplete, context.getClock().readNanos() + delayNanos));
      openChunk = null;
    }
  }
}
