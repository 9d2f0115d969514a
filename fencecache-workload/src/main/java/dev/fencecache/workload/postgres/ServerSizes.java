package dev.fencecache.workload.postgres;

import com.sun.management.OperatingSystemMXBean;
import dev.fencecache.postgres.local.LocalServer;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * The memory and WAL of each PostgreSQL server, as an operator would size them for the table. With
 * less WAL than table, checkpoints follow each other, and nearly every write logs whole pages.
 */
record ServerSizes(long tableBytes, long bufferBytes, long walBytes) {
  private static final long MIN_BUFFER_BYTES = 1L << 30;
  private static final long MIN_WAL_BYTES = 2L << 30;
  private static final Path SHARED_MEMORY_DIRECTORY = Path.of("/dev/shm");

  static ServerSizes selectSizes(long tableBytes, int localServerCount) {
    long maxBufferBytes = getMemoryBytes() / 4 / localServerCount;
    return new ServerSizes(
        tableBytes,
        Math.max(MIN_BUFFER_BYTES, Math.min(tableBytes * 3 / 2, maxBufferBytes)),
        Math.max(MIN_WAL_BYTES, 3 * tableBytes));
  }

  /** Returns lines for {@code postgresql.conf}. */
  List<String> listSettings() {
    return List.of(
        "shared_buffers = " + (bufferBytes >> 20) + "MB",
        "min_wal_size = " + (walBytes >> 20) + "MB",
        "max_wal_size = " + (walBytes >> 20) + "MB",
        "max_slot_wal_keep_size = " + ((4 * walBytes) >> 20) + "MB");
  }

  /**
   * Gives a new primary the WAL segments that one in service has for reuse. Commits wait while a
   * segment is created.
   */
  void prepareWal(LocalServer primary) throws IOException {
    if (isLarge()) {
      primary.preallocateWal(walBytes);
    }
  }

  /**
   * Returns where standbys beside the primary keep their files. Real ones have their own disks. The
   * writes of large ones would saturate the primary's, so they use memory if there is enough.
   */
  Path selectStandbyDirectory(int standbyCount) throws IOException {
    long requiredBytes = standbyCount * (2 * tableBytes + walBytes);
    return isLarge()
            && requiredBytes < getMemoryBytes() / 2
            && Files.isWritable(SHARED_MEMORY_DIRECTORY)
            && requiredBytes < Files.getFileStore(SHARED_MEMORY_DIRECTORY).getUsableSpace()
        ? SHARED_MEMORY_DIRECTORY
        : LocalServer.DEFAULT_PARENT_DIRECTORY;
  }

  private boolean isLarge() {
    return walBytes > MIN_WAL_BYTES;
  }

  private static long getMemoryBytes() {
    return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
  }
}
