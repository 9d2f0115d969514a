package dev.fencecache.server.memory;

import static dev.fencecache.server.memory.NativeFunctions.callFunction;
import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;

/**
 * Allocates with {@code malloc}. {@link Arena#allocate} would zero the memory, which commits it in
 * small pages before huge pages can be requested. Requires a 64-bit platform.
 */
@SuppressWarnings("restricted") // The launcher passes --enable-native-access.
public final class NativeMemory {
  private static final long HUGE_PAGE_BYTES = 2L << 20;
  private static final int MADV_HUGEPAGE = 14;
  private static final int MADV_POPULATE_WRITE = 23;

  // Below this size, address translation in ordinary pages is cheap enough.
  private static final long MIN_HUGE_ALLOCATION_BYTES = 64L << 20;

  private NativeMemory() {}

  /** Links the C functions, which takes a new JVM about 50 ms. */
  public static void linkFunctions() {
    adviseKernel(allocateMemory(0), MADV_HUGEPAGE);
  }

  /** Returns uninitialized memory that is freed when it becomes unreachable. */
  public static MemorySegment allocateMemory(long byteCount) {
    var mallocType = FunctionDescriptor.of(JAVA_LONG, JAVA_LONG);
    long address = (long) callFunction("malloc", mallocType, byteCount + HUGE_PAGE_BYTES);
    if (address == 0) {
      throw new IllegalStateException("the operating system refused memory_bytes=" + byteCount);
    }
    long alignedAddress = (address + HUGE_PAGE_BYTES - 1) & -HUGE_PAGE_BYTES;
    MemorySegment memory =
        MemorySegment.ofAddress(alignedAddress)
            .reinterpret(
                byteCount,
                Arena.ofAuto(),
                _ -> callFunction("free", FunctionDescriptor.ofVoid(JAVA_LONG), address));
    if (byteCount >= MIN_HUGE_ALLOCATION_BYTES && adviseKernel(memory, MADV_HUGEPAGE)) {
      Thread.ofPlatform().daemon().name("memory-prefault").start(() -> prefaultPages(memory));
    }
    return memory;
  }

  /** Commits the pages ahead of the event loop: in a virtual machine, each can take 10 ms. */
  private static void prefaultPages(MemorySegment memory) {
    for (long offset = 0; offset < memory.byteSize(); offset += HUGE_PAGE_BYTES) {
      long byteCount = Math.min(HUGE_PAGE_BYTES, memory.byteSize() - offset);
      if (!adviseKernel(memory.asSlice(offset, byteCount), MADV_POPULATE_WRITE)) {
        return;
      }
    }
  }

  /** Returns whether the kernel took the advice. Without it the memory is only slower. */
  private static boolean adviseKernel(MemorySegment memory, int advice) {
    var type = FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT);
    return "Linux".equals(System.getProperty("os.name"))
        && (int) callFunction("madvise", type, memory, memory.byteSize(), advice) == 0;
  }
}
