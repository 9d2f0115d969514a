package dev.fencecache.transport;

import io.netty.buffer.AbstractByteBufAllocator;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.ArrayList;
import java.util.List;

/**
 * Serves small allocations from a few buffers that stay in the CPU's cache. A sparse read needs
 * four buffers at each end, and none outlives its event (journal/sparse-reads.md). Confined to the
 * event loop.
 */
final class ReusingAllocator extends AbstractByteBufAllocator {
  private static final int BUFFER_COUNT = 4;
  private static final int INITIAL_BYTES = 32 * 1024;

  /** A busy connection's reads and chunks of frames grow a buffer to this size, once. */
  private static final int MAX_BYTES = 128 * 1024;

  // A buffer is free when this list has its only reference.
  private final List<ByteBuf> buffers = new ArrayList<>();

  ReusingAllocator() {
    super(true);
  }

  void releaseBuffers() {
    buffers.forEach(ByteBuf::release);
    buffers.clear();
  }

  @Override
  public boolean isDirectBufferPooled() {
    return true;
  }

  @Override
  protected ByteBuf newHeapBuffer(int capacity, int maxCapacity) {
    return ByteBufAllocator.DEFAULT.heapBuffer(capacity, maxCapacity);
  }

  @Override
  protected ByteBuf newDirectBuffer(int capacity, int maxCapacity) {
    if (capacity <= MAX_BYTES && maxCapacity == Integer.MAX_VALUE) {
      for (int index = 0; index < BUFFER_COUNT; index++) {
        if (index == buffers.size()) {
          buffers.add(ByteBufAllocator.DEFAULT.directBuffer(INITIAL_BYTES));
        }
        ByteBuf buffer = buffers.get(index);
        if (buffer.capacity() > MAX_BYTES) {
          buffers.remove(index--).release();
        } else if (buffer.refCnt() == 1) {
          return buffer.clear().ensureWritable(capacity).retain();
        }
      }
    }
    return ByteBufAllocator.DEFAULT.directBuffer(capacity, maxCapacity);
  }
}
