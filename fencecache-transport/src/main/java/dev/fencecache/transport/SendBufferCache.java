package dev.fencecache.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.ArrayDeque;

/**
 * The send buffers that an event loop reuses for all its connections. A lightly loaded loop wakes
 * with cold CPU caches, so each layer of code that it skips, here Netty's allocator, is a
 * measurable gain (journal/wake-up-cost.md). Confined to the event loop.
 */
final class SendBufferCache {
  private static final int INITIAL_BUFFER_BYTES = 2048;
  private static final int MAX_CACHED_BYTES = 512 * 1024;
  private final ArrayDeque<ByteBuf> buffers = new ArrayDeque<>();
  private int cachedBytes;

  ByteBuf takeBuffer() {
    ByteBuf buffer = buffers.pollFirst();
    if (buffer == null) {
      return ByteBufAllocator.DEFAULT.ioBuffer(INITIAL_BUFFER_BYTES);
    }
    cachedBytes -= buffer.capacity();
    return buffer;
  }

  /** Takes ownership of {@code buffer}, to which no other reference may exist. */
  void recycleBuffer(ByteBuf buffer) {
    int capacity = buffer.capacity();
    if (cachedBytes + capacity > MAX_CACHED_BYTES) {
      buffer.release();
    } else {
      cachedBytes += capacity;
      buffers.addFirst(buffer.clear());
    }
  }

  void releaseBuffers() {
    while (!buffers.isEmpty()) {
      takeBuffer().release();
    }
  }
}
