package dev.fencecache.transport;

import dev.fencecache.core.codec.MessageCodec;
import dev.fencecache.core.data.Limits;
import dev.fencecache.core.message.Message;
import dev.fencecache.core.runtime.NodeContext;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Frames that have not reached the channel yet: those of this event loop iteration, and those held
 * back by the connection attempt or an injected fault. Confined to the event loop.
 */
final class SendQueue {

  private static final int MAX_CHUNK_BYTES = 64 * 1024;

  private record Chunk(ByteBuf frames, boolean delayed, long dueNanos) {}

  private final NodeContext context;
  private final MessageCodec codec;
  private final SendBufferCache buffers;
  private final boolean plaintext;
  private final ArrayDeque<Chunk> sealedChunks = new ArrayDeque<>(2);
  private @Nullable ByteBuf openChunk;

  private long byteCount;
  private boolean hasWritten;

  SendQueue(NodeContext context, TransportSettings settings, SendBufferCache buffers) {
    this.context = context;
    this.codec = settings.codec();
    this.buffers = buffers;
    this.plaintext = settings.tls() == null;
  }

  long getByteCount() {
    return byteCount;
  }

  /** Appends a frame: a 4-byte length, then the message. Appends nothing if encoding fails. */
  void addMessage(Message message) {
    ByteBuf chunk = openChunk != null ? openChunk : buffers.takeBuffer();
    openChunk = chunk;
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
    byteCount += chunk.writerIndex() - startIndex;
    if (chunk.writerIndex() >= MAX_CHUNK_BYTES) {
      sealChunk();
    }
  }

  /**
   * Writes and flushes the frames that are due. Returns the time until the next one is due, or 0 if
   * none remains.
   */
  long flushTo(Channel channel) {
    sealChunk();
    long waitNanos = 0;
    while (waitNanos == 0 && !sealedChunks.isEmpty()) {
      Chunk chunk = sealedChunks.element();
      waitNanos =
          chunk.delayed() ? Math.max(0, chunk.dueNanos() - context.getClock().readNanos()) : 0;
      if (waitNanos == 0) {
        byteCount -= sealedChunks.remove().frames().readableBytes();
        writeFrames(channel, chunk.frames());
      }
    }

    return waitNanos;
  }

  void discardFrames() {
    sealChunk();
    while (!sealedChunks.isEmpty()) {
      sealedChunks.remove().frames().release();
    }
    byteCount = 0;
  }

  @SuppressWarnings("FutureReturnValueIgnored") // The void promise reports to the pipeline.
  private void writeFrames(Channel channel, ByteBuf frames) {
    // The first write loads the channel's write path. If a failing peer caused that later, the new
    // classes would deoptimize the buffer allocator at the worst time.
    if (plaintext && hasWritten && Sockets.tryWriteDirectly(channel, frames)) {
      buffers.recycleBuffer(frames);
    } else {
      hasWritten = true;
      channel.writeAndFlush(frames, channel.voidPromise());
    }
  }

  private void sealChunk() {
    if (openChunk != null) {
      long delayNanos = TimeUnit.MILLISECONDS.toNanos(context.getFaults().sendDelayMillis());
      boolean delayed = delayNanos > 0;
      sealedChunks.add(
          new Chunk(openChunk, delayed, delayed ? context.getClock().readNanos() + delayNanos : 0));

      openChunk = null;
    }
  }
}
