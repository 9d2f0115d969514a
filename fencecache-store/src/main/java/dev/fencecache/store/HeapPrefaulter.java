package dev.fencecache.store;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.io.File;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.channels.FileChannel;
import java.nio.channels.FileChannel.MapMode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes heap memory resident before the collector hands it out. On a virtual machine, the first
 * touch can cost several milliseconds per MB, which would otherwise delay commits.
 *
 * <p>On Linux, ZGC backs its heap with one in-memory file and uses the lowest free offsets first.
 * Reading that file through a second mapping allocates the missing pages and changes no data.
 * Confined to the event loop.
 */
final class HeapPrefaulter {
  private static final Logger LOG = LoggerFactory.getLogger(HeapPrefaulter.class);
  private static final Path HEAP_FILE_NAME = Path.of("/memfd:java_heap (deleted)");
  private static final int CHUNK_BYTES = 16 * 1024 * 1024;
  private static final int MAX_THREAD_COUNT = 3;

  private final Path heapFile;
  private final Executor executor =
      Executors.newFixedThreadPool(
          Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, MAX_THREAD_COUNT),
          Thread.ofPlatform().daemon().name("heap-prefault-", 1).factory());
  private long requestedBytes;

  HeapPrefaulter(Path heapFile) {
    this.heapFile = heapFile;
  }

  /** Returns empty with another collector or system, or if NUMA nodes partition the file. */
  static Optional<Path> findHeapFile(HotSpotDiagnosticMXBean virtualMachine) {
    File[] descriptors = new File("/proc/self/fd").listFiles();
    if (descriptors == null
        || Boolean.parseBoolean(virtualMachine.getVMOption("UseNUMA").getValue())) {
      return Optional.empty();
    }
    return Arrays.stream(descriptors)
        .map(File::toPath)
        .filter(HeapPrefaulter::isHeapFile)
        .findFirst();
  }

  /** Starts to make the first {@code byteCount} bytes resident, rounded down to whole chunks. */
  void prefaultBytes(long byteCount) {
    for (; requestedBytes + CHUNK_BYTES <= byteCount; requestedBytes += CHUNK_BYTES) {
      long offset = requestedBytes;
      executor.execute(() -> loadChunk(offset));
    }
  }

  private void loadChunk(long offset) {
    try (FileChannel channel = FileChannel.open(heapFile);
        Arena arena = Arena.ofConfined()) {
      channel.map(MapMode.READ_ONLY, offset, CHUNK_BYTES, arena).load();
    } catch (IOException e) {
      LOG.warn("Cannot prefault the heap at offset={}: {}", offset, e.toString());
    }
  }

  private static boolean isHeapFile(Path descriptor) {
    try {
      return Files.readSymbolicLink(descriptor).equals(HEAP_FILE_NAME);
    } catch (IOException e) {
      // The descriptor was closed after it was listed.
      return false;
    }
  }
}
