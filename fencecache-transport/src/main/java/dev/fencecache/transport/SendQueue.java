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

  private record Chunk(ByteBuf frames, boolean sliced, long dueNanos) {}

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
    completeFrame(chunk, chunk.writerIndex() - startIndex, false);
  }

  void addHit(BorrowedHit hit) {
    int length = ReadCodec.HIT_HEADER_BYTES + hit.valueBytes();
    ByteBuf chunk = reserveBytes(Integer.BYTES + length);
    ReadCodec.writeHitHeader(chunk.writeInt(length), hit);
    if (hit.storage() != null) {
      chunk.writeBytes(hit.storage().slice(hit.valueOffset(), hit.valueBytes()));
    }
    completeFrame(chunk, Integer.BYTES + length, length > MAX_CHUNK_BYTES);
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
      boolean partial = chunk.sliced() && chunk.frames().readableBytes() > MAX_CHUNK_BYTES;
      ByteBuf frames =
          partial
              ? chunk.frames().readRetainedSlice(MAX_CHUNK_BYTES)
              : sealedChunks.remove().frames();
      byteCount -= frames.readableBytes();
      channel.writeAndFlush(frames, channel.voidPromise());
      if (partial) {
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

  private void completeFrame(ByteBuf chunk, int frameBytes, boolean sliced) {
    byteCount += frameBytes;
    if (chunk.writerIndex() >= MAX_CHUNK_BYTES) {
      sealChunk(sliced);
    }
  }

  private void sealChunk(boolean sliced) {
    if (openChunk != null) {
      long delayNanos = TimeUnit.MILLISECONDS.toNanos(context.getFaults().sendDelayMillis());
      sealedChunks.add(new Chunk(openChunk, sliced, context.getClock().readNanos() + delayNanos));
      openChunk = null;
    }
  }
}
