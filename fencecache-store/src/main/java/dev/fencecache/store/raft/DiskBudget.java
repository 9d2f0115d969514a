package dev.fencecache.store.raft;

import dev.fencecache.store.group.GroupMember;
import java.io.IOException;
import java.time.Duration;
import java.util.function.LongSupplier;

/** Tracks how much a member may log while its next snapshot still fits on its disk. Thread-safe. */
final class DiskBudget {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  /** Covers barriers, deletes, and the commits that are admitted on an outdated measurement. */
  private static final long HEADROOM_BYTES = 16 * 1024 * 1024;

  /** Sets the minimum of the reserve for deletes, which each start would otherwise halve. */
  private static final int DATA_BYTES_PER_DELETE_RESERVE_BYTE = 32;

  private final LongSupplier freeBytesSupplier;
  private final long logReserveBytes;
  private volatile long dataBytes;
  private volatile boolean caughtUp;
  private volatile boolean snapshotBlocked;
  private volatile long spareBytes = RaftMessage.UNKNOWN_SPARE_BYTES;

  // The running compaction will free at least this much, because its snapshot replaces older files.
  private long reclaimableBytes;
  private boolean snapshotHasFitted;
  private long deleteReserveBytes;

  /** Creates a budget that calls {@code freeBytesSupplier}, which can block, off the event loop. */
  DiskBudget(LongSupplier freeBytesSupplier, long logReserveBytes) {
    this.freeBytesSupplier = freeBytesSupplier;
    this.logReserveBytes = logReserveBytes;
  }

  /** Returns the space for values. It is 0 if only deletes fit, and negative if no commit does. */
  long getSpareBytes() {
    return spareBytes;
  }

  /** Returns whether a snapshot has failed for lack of space, and would still fail. */
  boolean isSnapshotBlocked() {
    return snapshotBlocked;
  }

  /** Returns the approximate size of the next snapshot, or 0 until an entry has been applied. */
  long getDataBytes() {
    return dataBytes;
  }

  /**
   * Returns whether a snapshot of {@code snapshotBytes} does not fit now, but would fit if the
   * member's files of {@code ownBytes} were replaced with another such snapshot.
   *
   * @param receivedBytes the part of {@code ownBytes} that a running transfer frees by itself
   */
  boolean isRefillRequired(long snapshotBytes, long ownBytes, long receivedBytes) {
    long freeBytes = freeBytesSupplier.getAsLong();
    long requiredBytes = Math.max(HEADROOM_BYTES, computeRequiredBytes(0, snapshotBytes));
    return freeBytes + receivedBytes < requiredBytes
        && freeBytes + ownBytes - computeFileBytes(snapshotBytes) >= requiredBytes + HEADROOM_BYTES;
  }

  /** Sets the approximate size of the next snapshot. */
  void setDataBytes(long byteCount) {
    dataBytes = byteCount;
  }

  /** Records that {@link #setDataBytes} has received the size of all data, and not of a part. */
  void markCaughtUp() {
    caughtUp = true;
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
    long requiredBytes = computeRequiredBytes(writtenBytes, snapshotBytes);
    snapshotBlocked = freeBytes < requiredBytes;
    if (snapshotBlocked) {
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

  synchronized void updateSpareBytes() {
    long freeBytes = freeBytesSupplier.getAsLong();
    long usableBytes = freeBytes - HEADROOM_BYTES;
    boolean isSizeComplete = caughtUp;
    if (freeBytes >= computeRequiredBytes(reclaimableBytes, dataBytes)) {
      snapshotHasFitted |= isSizeComplete;
      snapshotBlocked = false;
    }
    if (usableBytes < 0) {
      spareBytes = usableBytes;
    } else if (isSizeComplete && !snapshotHasFitted) {
      // The member has started without room for a snapshot, so a refusal would preserve none.
      deleteReserveBytes =
          Math.max(
              deleteReserveBytes,
              Math.max(usableBytes / 2, dataBytes / DATA_BYTES_PER_DELETE_RESERVE_BYTE));
      spareBytes =
          Math.clamp(usableBytes - deleteReserveBytes, 0, GroupMember.OVERWRITE_RESERVE_BYTES);
    } else {
      long fileBytes = computeFileBytes(dataBytes);
      spareBytes =
          Math.clamp(usableBytes + reclaimableBytes - fileBytes - logReserveBytes, 0, usableBytes);
    }
  }

  /** The file adds a header to each record. */
  private static long computeFileBytes(long snapshotBytes) {
    return snapshotBytes * 33 / 32;
  }

  private long computeRequiredBytes(long writtenBytes, long snapshotBytes) {
    // Only a snapshot frees the space of deleted rows, so a small one may use part of the reserve.
    return Math.max(0, snapshotBytes - writtenBytes) + Math.min(logReserveBytes, snapshotBytes);
  }
}
