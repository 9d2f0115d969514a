package dev.fencecache.server.cache.entries;

import dev.fencecache.server.memory.NativeMemory;
import java.lang.foreign.MemorySegment;

/** The source of a cache node's memory, which is released when it becomes unreachable. */
@FunctionalInterface
public interface MemoryAllocator {
  /** Memory outside the Java heap, on huge pages where the operating system offers them. */
  MemoryAllocator NATIVE = NativeMemory::allocateMemory;

  /** Memory on the Java heap, for many small nodes in one process. */
  MemoryAllocator HEAP = byteCount -> MemorySegment.ofArray(new byte[Math.toIntExact(byteCount)]);

  /** Returns {@code byteCount} bytes with arbitrary contents and alignment. */
  MemorySegment allocateMemory(long byteCount);
}
