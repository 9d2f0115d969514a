package dev.fencecache.server.cache.entries;

import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * Accesses a segment of any size through overlapping {@link ByteBuffer} windows. A segment's own
 * accessors are many times slower until the optimizing compiler has inlined them, which on a
 * crowded host is never (journal/wake-up-cost.md). One access spans at most one stride.
 */
final class StoreMemory {
  private static final int DEFAULT_STRIDE_BITS = 29;

  private final MemorySegment segment;
  private final ByteBuffer[] windows;
  private final int strideBits;
  private final int offsetMask;

  StoreMemory(MemorySegment segment) {
    this(segment, DEFAULT_STRIDE_BITS);
  }

  StoreMemory(MemorySegment segment, int strideBits) {
    this.segment = segment;
    this.strideBits = strideBits;
    long strideBytes = 1L << strideBits;
    offsetMask = (int) strideBytes - 1;
    windows = new ByteBuffer[(int) (segment.byteSize() >>> strideBits) + 1];
    Arrays.setAll(
        windows,
        index -> {
          MemorySegment rest = segment.asSlice(index * strideBytes);
          return rest.asSlice(0, Math.min(2 * strideBytes, rest.byteSize()))
              .asByteBuffer()
              .order(ByteOrder.nativeOrder());
        });
  }

  byte getByte(long address) {
    return getWindow(address).get(getOffset(address));
  }

  void setByte(long address, byte value) {
    getWindow(address).put(getOffset(address), value);
  }

  short getShort(long address) {
    return getWindow(address).getShort(getOffset(address));
  }

  void setShort(long address, short value) {
    getWindow(address).putShort(getOffset(address), value);
  }

  int getInt(long address) {
    return getWindow(address).getInt(getOffset(address));
  }

  void setInt(long address, int value) {
    getWindow(address).putInt(getOffset(address), value);
  }

  long getLong(long address) {
    return getWindow(address).getLong(getOffset(address));
  }

  void setLong(long address, long value) {
    getWindow(address).putLong(getOffset(address), value);
  }

  byte[] getBytes(long address, int length) {
    var bytes = new byte[length];
    getWindow(address).get(getOffset(address), bytes);
    return bytes;
  }

  void setBytes(long address, byte[] bytes) {
    getWindow(address).put(getOffset(address), bytes);
  }

  boolean matchesBytes(long address, byte[] expected) {
    ByteBuffer window = getWindow(address);
    int offset = getOffset(address);
    int difference = 0;
    for (int index = 0; index < expected.length; index++) {
      difference |= window.get(offset + index) ^ expected[index];
    }
    return difference == 0;
  }

  /** Copies {@code length} bytes. The source and the target can overlap. */
  void copyBytes(long sourceAddress, long targetAddress, int length) {
    MemorySegment.copy(segment, sourceAddress, segment, targetAddress, length);
  }

  void clearBytes(long address, long length) {
    segment.asSlice(address, length).fill((byte) 0);
  }

  boolean isInSameWindow(long address, long otherAddress) {
    return address >>> strideBits == otherAddress >>> strideBits;
  }

  ByteBuffer getWindow(long address) {
    return windows[(int) (address >>> strideBits)];
  }

  /** Returns the index of {@code address} in its window. */
  int getOffset(long address) {
    return (int) address & offsetMask;
  }
}
