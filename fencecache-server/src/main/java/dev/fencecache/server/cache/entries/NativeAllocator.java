package dev.fencecache.server.cache.entries;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;

/**
 * Allocates with {@code malloc}. {@link Arena#allocate} would zero the memory, which commits it in
 * small pages before huge pages can be requested. Requires a 64-bit platform.
 */
@SuppressWarnings("restricted") // The launcher passes --enable-native-access.
final class NativeAllocator implements MemoryAllocator {
  private static final long HUGE_PAGE_BYTES = 2L << 20;
  private static final int MADV_HUGEPAGE = 14;

  @Override
  public MemorySegment allocateMemory(long byteCount) {
    var mallocType = FunctionDescriptor.of(JAVA_LONG, JAVA_LONG);
    long address = (long) callFunction("malloc", mallocType, byteCount + HUGE_PAGE_BYTES);
    if (address == 0) {
      throw new IllegalStateException("the operating system refused memory_bytes=" + byteCount);
    }
    long alignedAddress = (address + HUGE_PAGE_BYTES - 1) & -HUGE_PAGE_BYTES;
    if ("Linux".equals(System.getProperty("os.name"))) {
      // A failure leaves ordinary pages, which are only slower.
      var madviseType = FunctionDescriptor.of(JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT);
      callFunction("madvise", madviseType, alignedAddress, byteCount, MADV_HUGEPAGE);
    }
    return MemorySegment.ofAddress(alignedAddress)
        .reinterpret(
            byteCount,
            Arena.ofAuto(),
            _ -> callFunction("free", FunctionDescriptor.ofVoid(JAVA_LONG), address));
  }

  private static Object callFunction(String name, FunctionDescriptor type, Object... arguments) {
    Linker linker = Linker.nativeLinker();
    try {
      return linker
          .downcallHandle(linker.defaultLookup().findOrThrow(name), type)
          .invokeWithArguments(arguments);
    } catch (Throwable e) {
      throw new IllegalStateException("the call to C function=" + name + " failed", e);
    }
  }
}
