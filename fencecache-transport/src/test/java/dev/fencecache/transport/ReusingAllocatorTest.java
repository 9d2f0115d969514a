package dev.fencecache.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class ReusingAllocatorTest {
  private final ReusingAllocator allocator = new ReusingAllocator();

  @AfterEach
  void releaseBuffers() {
    allocator.releaseBuffers();
  }

  @Test
  void reusesABufferThatAChunkOfFramesHasGrown() {
    ByteBuf first = allocator.directBuffer(128).writeZero(113 * 1024);
    first.release();

    ByteBuf second = allocator.directBuffer(64 * 1024);

    assertThat(second).isSameAs(first);
    assertThat(second.writableBytes()).isEqualTo(128 * 1024);
    second.release();
  }

  @Test
  void dropsABufferThatALargeValueHasGrown() {
    allocator.directBuffer(128).writeZero(1 << 20).release();

    ByteBuf buffer = allocator.directBuffer(128);

    assertThat(buffer.capacity()).isEqualTo(32 * 1024);
    buffer.release();
  }
}
