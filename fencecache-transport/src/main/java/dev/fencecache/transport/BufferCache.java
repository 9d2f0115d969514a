package dev.fencecache.transport;

import dev.fencecache.core.data.Limits;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.util.ReferenceCountUtil;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The buffers that an event loop reuses for all its connections. A lightly loaded loop wakes with
 * cold CPU caches, so each layer of code that it skips, here Netty's allocator, is a measurable
 * gain (journal/wake-up-cost.md). Confined to the event loop.
 */
final class BufferCache {
  static final int READ_BUFFER_BYTES = 256 * 1024;

  private static final int INITIAL_SEND_BYTES = 2048;
  private static final int MAX_CACHED_SEND_BYTES = 2 * 1024 * 1024;

  // Netty does not pool a buffer that fits the largest value.
  private static final int LARGE_BUFFER_BYTES = Limits.MAX_VALUE_BYTES + 64 * 1024;
  private static final int MAX_LARGE_BUFFER_COUNT = 4;

  private final ArrayDeque<ByteBuf> sendBuffers = new ArrayDeque<>();

  // The cache holds one reference to each, so a count of 1 means that the buffer is free.
  private final List<ByteBuf> largeBuffers = new ArrayList<>();

  private @Nullable ByteBuf readBuffer;
  private @Nullable ByteBuf recordBuffer;
  private int cachedSendBytes;

  ByteBuf takeSendBuffer() {
    ByteBuf buffer = sendBuffers.pollFirst();
    if (buffer == null) {
      return ByteBufAllocator.DEFAULT.ioBuffer(INITIAL_SEND_BYTES);
    }
    cachedSendBytes -= buffer.capacity();
    return buffer;
  }

  /** Takes ownership of {@code buffer}, to which the caller may keep no reference. */
  void recycleSendBuffer(ByteBuf buffer) {
    int capacity = buffer.capacity();
    if (cachedSendBytes + capacity > MAX_CACHED_SEND_BYTES || capacity == LARGE_BUFFER_BYTES) {
      buffer.release();
    } else {
      cachedSendBytes += capacity;
      sendBuffers.addFirst(buffer.clear());
    }
  }

  /** Returns an empty buffer of at least {@code capacity} bytes, which the caller releases. */
  ByteBuf allocateBuffer(int capacity) {
    if (capacity > LARGE_BUFFER_BYTES / 2 && capacity <= LARGE_BUFFER_BYTES) {
      for (ByteBuf buffer : largeBuffers) {
        if (buffer.refCnt() == 1) {
          return buffer.clear().retain();
        }
      }
      if (largeBuffers.size() < MAX_LARGE_BUFFER_COUNT) {
        ByteBuf buffer =
            ByteBufAllocator.DEFAULT.directBuffer(LARGE_BUFFER_BYTES, LARGE_BUFFER_BYTES);
        largeBuffers.add(buffer);
        return buffer.retain();
      }
    }
    return ByteBufAllocator.DEFAULT.directBuffer(capacity);
  }

  /** Lends the loop's one read buffer, emptied, until the end of the current socket event. */
  ByteBuf borrowReadBuffer() {
    if (readBuffer == null) {
      readBuffer = allocateBuffer(READ_BUFFER_BYTES);
    }
    return readBuffer.clear();
  }

  /** Lends the loop's one buffer for TLS records and wake-ups, emptied, until the next call. */
  ByteBuf borrowRecordBuffer() {
    if (recordBuffer == null) {
      recordBuffer = allocateBuffer(READ_BUFFER_BYTES);
    }
    return recordBuffer.clear();
  }

  void releaseBuffers() {
    while (!sendBuffers.isEmpty()) {
      takeSendBuffer().release();
    }
    largeBuffers.forEach(ByteBuf::release);
    largeBuffers.clear();
    ReferenceCountUtil.release(readBuffer);
    readBuffer = null;
    ReferenceCountUtil.release(recordBuffer);
    recordBuffer = null;
  }
}
