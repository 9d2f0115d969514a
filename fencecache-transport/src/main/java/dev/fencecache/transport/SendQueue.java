package dev.fencecache.transport;

import dev.fencecache.core.codec.MessageCodec;
import dev.fencecache.core.codec.ReadCodec;
import dev.fencecache.core.data.Limits;
import dev.fencecache.core.message.BorrowedHit;
import dev.fencecache.core.message.Message;
import dev.fencecache.core.runtime.InjectedFaults;
import dev.fencecache.core.runtime.NodeContext;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Frames that have not reached the channel yet: those of this event loop iteration, and those held
 * back by the connection attempt, full shared memory or an injected fault. Confined to the event
 * loop.
 */
final class SendQueue {

  private static final int MAX_CHUNK_BYTES = 224 * 1024;

  /** From this length, a system call of its own costs a value less than a copy. */
  private static final int MIN_UNCOPIED_VALUE_BYTES = 64 * 1024;

  /** Bytes to write. A {@code slice} of a large value ends the turn of its connection. */
  private record Chunk(ByteBuf frames, boolean slice, boolean delayed, long dueNanos) {}

  private final NodeContext context;
  private final MessageCodec codec;
  private final BufferCache buffers;
  private final SlicePolicy slicePolicy;
  private final ArrayDeque<Chunk> sealedChunks = new ArrayDeque<>(2);
  private @Nullable ByteBuf openChunk;

  private long byteCount;
  private long totalByteCount;
  private @Nullable DirectSocket socket;
  private @Nullable ByteStream stream;

  SendQueue(NodeContext context, MessageCodec codec, BufferCache buffers, SlicePolicy slicePolicy) {
    this.context = context;
    this.codec = codec;
    this.buffers = buffers;
    this.slicePolicy = slicePolicy;
  }

  long getByteCount() {
    return byteCount;
  }

  /** Returns the length of all frames ever added. */
  long getTotalByteCount() {
    return totalByteCount;
  }

  /**
   * Sets the path of later writes.
   *
   * @param fallbackSocket the socket whose channel queues what {@code newStream} does not take, or
   *     null if that must wait here
   */
  void setStream(ByteStream newStream, @Nullable DirectSocket fallbackSocket) {
    stream = newStream;
    socket = fallbackSocket;
  }

  /** Appends a frame: a 4-byte length, then the message. Appends nothing if encoding fails. */
  void addMessage(Message message) {
    ByteBuf chunk = ensureOpenChunk();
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

  /** Appends the frame of {@code hit}. A large value goes straight to the socket if it can. */
  void addHit(BorrowedHit hit) {
    ByteBuffer storage = hit.storage();
    int valueBytes = hit.valueBytes();
    int length = ReadCodec.HIT_HEADER_BYTES + valueBytes;
    ByteBuf chunk = ensureOpenChunk();
    ReadCodec.writeHitHeader(chunk.writeInt(length), hit);
    if (storage != null && valueBytes >= MIN_UNCOPIED_VALUE_BYTES) {
      totalByteCount += Integer.BYTES + length;
      byteCount += Integer.BYTES + ReadCodec.HIT_HEADER_BYTES;
      addLargeValue(chunk, storage.slice(hit.valueOffset(), valueBytes));
      return;
    }
    if (storage != null) {
      int index = chunk.ensureWritable(valueBytes).writerIndex();
      ByteBuffer target = chunk.internalNioBuffer(index, valueBytes);
      target.put(target.position(), storage, hit.valueOffset(), valueBytes);
      chunk.writerIndex(index + valueBytes);
    }
    completeFrame(chunk, Integer.BYTES + length);
    slicePolicy.recordSmallHit();
  }

  /** The common case of {@link #flushTo}. Returns whether the queue is empty now. */
  boolean tryWriteDirectly() {
    ByteBuf chunk = openChunk;
    ByteStream target = findUnobstructedStream();
    if (chunk != null && target != null) {
      boolean complete = target.writeBytes(chunk);
      byteCount = chunk.readableBytes();
      if (complete) {
        openChunk = null;
        buffers.recycleSendBuffer(chunk);
      }
    }
    return byteCount == 0;
  }

  /**
   * Writes and flushes the frames that are due. Returns the time until the next one is due, or 0 if
   * none remains or the stream is full.
   */
  long flushTo(Channel channel) {
    sealChunk();
    long waitNanos = 0;
    while (waitNanos == 0 && !sealedChunks.isEmpty()) {
      Chunk chunk = sealedChunks.element();
      waitNanos =
          chunk.delayed() ? Math.max(0, chunk.dueNanos() - context.getClock().readNanos()) : 0;
      if (waitNanos == 0) {
        if (!writeFirstChunk(channel)) {
          return 0;
        }
        waitNanos = chunk.slice() && !sealedChunks.isEmpty() ? 1 : 0;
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

  private ByteBuf ensureOpenChunk() {
    if (openChunk == null) {
      openChunk = buffers.takeSendBuffer();
    }
    return openChunk;
  }

  private void completeFrame(ByteBuf chunk, int frameBytes) {
    byteCount += frameBytes;
    totalByteCount += frameBytes;
    if (chunk.writerIndex() >= MAX_CHUNK_BYTES) {
      sealChunk();
    }
  }

  private void addLargeValue(ByteBuf chunk, ByteBuffer value) {
    ByteStream target = findUnobstructedStream();
    boolean sliced = slicePolicy.shouldSlice(value.remaining(), context.getClock().readNanos());
    if (target != null && !sliced) {
      boolean complete = target.writeBytes(chunk, value);
      byteCount = chunk.readableBytes();
      if (byteCount == 0) {
        openChunk = null;
        buffers.recycleSendBuffer(chunk);
      }
      if (complete) {
        return;
      }
    }
    sealChunk();
    byteCount += value.remaining();
    ByteBuf copy = buffers.allocateBuffer(value.remaining()).writeBytes(value);
    int sliceBytes = sliced ? SlicePolicy.SLICE_BYTES : copy.readableBytes();
    while (copy.isReadable()) {
      addChunk(copy.readRetainedSlice(Math.min(sliceBytes, copy.readableBytes())), true);
    }
    copy.release();
  }

  /** Returns the stream, unless earlier chunks or an injected fault hold the open chunk back. */
  private @Nullable ByteStream findUnobstructedStream() {
    InjectedFaults faults = context.getFaults();
    return sealedChunks.isEmpty()
            && faults.sendDelayMillis() == 0
            && faults.blockedPeerIds().isEmpty()
        ? stream
        : null;
  }

  /** Returns false if part of the chunk must stay in the queue. */
  @SuppressWarnings("FutureReturnValueIgnored") // The void promise reports to the pipeline.
  private boolean writeFirstChunk(Channel channel) {
    ByteBuf frames = sealedChunks.element().frames();
    byteCount -= frames.readableBytes();
    if (stream != null) {
      if (stream.writeBytes(frames)) {
        if (sealedChunks.remove().slice()) {
          frames.release();
        } else {
          buffers.recycleSendBuffer(frames);
        }
        return true;
      }
      if (socket == null) {
        byteCount += frames.readableBytes();
        return false;
      }
      socket.recordChannelWrite();
    }
    channel.writeAndFlush(sealedChunks.remove().frames(), channel.voidPromise());
    return true;
  }

  private void sealChunk() {
    if (openChunk != null) {
      addChunk(openChunk, false);
      openChunk = null;
    }
  }

  private void addChunk(ByteBuf frames, boolean slice) {
    long delayNanos = TimeUnit.MILLISECONDS.toNanos(context.getFaults().sendDelayMillis());
    boolean delayed = delayNanos > 0;
    sealedChunks.add(
        new Chunk(
            frames, slice, delayed, delayed ? context.getClock().readNanos() + delayNanos : 0));
  }
}
