package dev.fencecache.store.raft;

import java.io.IOException;
import java.time.Duration;
import java.util.function.LongSupplier;

/** Tracks how much a member may log while its next snapshot still fits on its disk. Thread-safe. */
final class DiskBudget {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  /** Covers barriers, deletes, and the commits that are admitted on an outdated measurement. */
  private static final long HEADROOM_BYTES = 16 * 1024 * 1024;

  private final LongSupplier freeBytesSupplier;
  private final long logReserveBytes;
  private volatile long dataBytes;
  private volatile long spareBytes = RaftMessage.UNKNOWN_SPARE_BYTES;

  // The running compaction will free at least this much, because its snapshot replaces older files.
  private long reclaimableBytes;

  /** Creates a budget that calls {@code freeBytesSupplier}, which can block, off the event loop. */
  DiskBudget(LongSupplier freeBytesSupplier, long logReserveBytes) {
    this.freeBytesSupplier = freeBytesSupplier;
    this.logReserveBytes = logReserveBytes;
  }

  /** Returns the space for values. It is 0 if only deletes fit, and negative if no commit does. */
  long getSpareBytes() {
    return spareBytes;
  }

  /** Sets the approximate size of the next snapshot. */
  void setDataBytes(long byteCount) {
    dataBytes = byteCount;
  }

  /** Measures the free space until the current thread is interrupted. */
  void pollFreeSpace() throws InterruptedException {
    while (true) {
      updateSpareBytes();
      Thread.sleep(POLL_INTERVAL);
    }
  }

  /** Records a snapshot's progress, and throws if its remainder would take the log's reserve. */
  synchronized void recordSnapshotProgress(long writtenBytes, long snapshotBytes)
      throws IOException {
    reclaimableBytes = writtenBytes;
    long freeBytes = freeBytesSupplier.getAsLong();
    // Only a snapshot frees the space of deleted rows, so a small one may use part of the reserve.
    long requiredBytes =
        Math.max(0, snapshotBytes - writtenBytes) + Math.min(logReserveBytes, snapshotBytes);
    if (freeBytes < requiredBytes) {
      throw new IOException(
          "free_bytes=" + freeBytes + " is below required_bytes=" + requiredBytes);
    }
  }

  /** Records that the running compaction deletes {@code byteCount}. */
  synchronized void recordDeletion(long byteCount) {
    reclaimableBytes = Math.max(0, reclaimableBytes - byteCount);
  }

  synchronized void recordCompactionEnd() {
    reclaimableBytes = 0;
  }

  private synchronized void updateSpareBytes() {
    long usableBytes = freeBytesSupplier.getAsLong() - HEADROOM_BYTES;
    // The file adds a header to each record.
    long fileBytes = dataBytes * 33 / 32;
    spareBytes =
        usableBytes < 0
            ? usableBytes
            : Math.clamp(
                usableBytes + reclaimableBytes - fileBytes - logReserveBytes, 0, usableBytes);
  }
}
