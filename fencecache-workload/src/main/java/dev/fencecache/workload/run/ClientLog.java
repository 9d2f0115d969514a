package dev.fencecache.workload.run;

import dev.fencecache.launcher.process.Polling;
import dev.fencecache.workload.log.SharedRing;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** The runner's end of one client's log: a {@link SharedRing} that it drains into a file. */
final class ClientLog implements AutoCloseable {
  // A store to a mapping of a disk file can block while the file system commits its journal.
  private static final Path SHARED_MEMORY_DIRECTORY = Path.of("/dev/shm");
  private static final long MIN_SHARED_MEMORY_BYTES = 1L << 30;
  private static final long SYNC_INTERVAL_BYTES = 1 << 19;
  private static final Duration DRAIN_INTERVAL = Duration.ofMillis(200);

  private final Path ringFile;
  private final SharedRing ring;
  private final CompletableFuture<?> draining;
  private volatile boolean closed;

  ClientLog(Path logFile) throws IOException {
    ringFile =
        SHARED_MEMORY_DIRECTORY.toFile().getUsableSpace() >= MIN_SHARED_MEMORY_BYTES
                && Files.isWritable(SHARED_MEMORY_DIRECTORY)
            ? Files.createTempFile(SHARED_MEMORY_DIRECTORY, "fencecache-", ".ring")
            : Files.createTempFile("fencecache-", ".ring");
    ringFile.toFile().deleteOnExit();
    ring = new SharedRing(ringFile);
    draining =
        CompletableFuture.runAsync(
            () -> drainUntilClosed(logFile), Thread.ofPlatform().daemon()::start);
  }

  Path getRingFile() {
    return ringFile;
  }

  SharedRing getRing() {
    return ring;
  }

  /** Writes the remaining records. Call it after the client process has exited. */
  @Override
  public void close() {
    closed = true;
    draining.join();
  }

  private void drainUntilClosed(Path logFile) {
    try (var file =
        FileChannel.open(
            logFile,
            StandardOpenOption.CREATE,
            StandardOpenOption.TRUNCATE_EXISTING,
            StandardOpenOption.WRITE)) {
      long syncedBytes = 0;
      while (!closed) {
        ring.drainTo(file);
        // A delayed write-back of hundreds of megabytes would stall the store's syncs.
        if (file.position() - syncedBytes >= SYNC_INTERVAL_BYTES) {
          file.force(false);
          syncedBytes = file.position();
        }
        Polling.sleep(DRAIN_INTERVAL);
      }
      ring.drainTo(file);
      Files.deleteIfExists(ringFile);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
