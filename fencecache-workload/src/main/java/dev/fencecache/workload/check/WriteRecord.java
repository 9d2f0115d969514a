package dev.fencecache.workload.check;

import dev.fencecache.workload.log.LogRecord;
import java.util.Comparator;

/** What the checker knows about one write to one row. */
final class WriteRecord {
  static final long NEVER = Long.MAX_VALUE / 2;
  static final long BEFORE_RUN = -NEVER;
  static final int UNORDERED = -1;

  /** The value hash of an outbox record that matches no known write and cannot be a delete. */
  static final long UNKNOWN_VALUE = -3;

  static final Comparator<WriteRecord> COMMIT_ORDER =
      Comparator.<WriteRecord>comparingInt(write -> write.historyIndex)
          .thenComparingLong(write -> write.version);

  final long valueHash;

  /** The write did not commit before this time. */
  final long scheduledMicros;

  /** The earliest time at which the write was acknowledged or observed. */
  volatile long commitMicros = NEVER;

  volatile long version = LogRecord.NO_VERSION;
  volatile int historyIndex;
  boolean acknowledged;
  boolean plainSql;

  // What reads claimed. A fork raises the version of a surviving write that had no position yet.
  volatile long maxObservedVersion;
  volatile int firstObservedHistoryIndex = Integer.MAX_VALUE;
  long firstObservedVersion;

  /** The earliest end of a read that returned this value without a version. */
  volatile long unversionedReadMicros = NEVER;

  /** Whether the audit shows that the write did not commit, although such a read returned it. */
  boolean refuted;

  /** Whether the database may have lost the write when it started its next history. */
  boolean mayBeLost;

  /** The index among the row's commits; the initial state has index 0. */
  int index = UNORDERED;

  /** The index among the row's {@link UnorderedCommits}. */
  int unorderedIndex = UNORDERED;

  /** The latest start of a read whose first missed write was this one. */
  volatile long lastMissMicros = BEFORE_RUN;

  /** The earliest start of a read while this was the row's newest commit. */
  volatile long firstReadMicros = NEVER;

  WriteRecord(long valueHash, long scheduledMicros) {
    this.valueHash = valueHash;
    this.scheduledMicros = scheduledMicros;
  }

  boolean hasVersion() {
    return version != LogRecord.NO_VERSION;
  }

  synchronized void recordAcknowledgement(
      int receiptHistoryIndex, long receiptVersion, long timeMicros) {
    acknowledged = true;
    commitMicros = Math.min(commitMicros, timeMicros);
    if (receiptVersion != LogRecord.NO_VERSION) {
      historyIndex = receiptHistoryIndex;
      version = receiptVersion;
    }
  }

  /** Records a read that returned this value. Its version counts only if there is no receipt. */
  void recordObservation(int claimedHistoryIndex, long claimedVersion, long timeMicros) {
    if (timeMicros >= commitMicros
        && hasVersion()
        && claimedVersion <= maxObservedVersion
        && claimedHistoryIndex >= firstObservedHistoryIndex) {
      return;
    }
    synchronized (this) {
      maxObservedVersion = Math.max(maxObservedVersion, claimedVersion);
      if (claimedHistoryIndex < firstObservedHistoryIndex) {
        firstObservedHistoryIndex = claimedHistoryIndex;
        firstObservedVersion = claimedVersion;
      }
      if (!hasVersion() || (!acknowledged && timeMicros < commitMicros)) {
        historyIndex = claimedHistoryIndex;
        version = claimedVersion;
      }
      commitMicros = Math.min(commitMicros, timeMicros);
    }
  }

  void recordUnversionedRead(long endMicros) {
    if (endMicros < unversionedReadMicros) {
      synchronized (this) {
        unversionedReadMicros = Math.min(unversionedReadMicros, endMicros);
      }
    }
  }

  /** Returns whether only answers without a version have shown this write. */
  boolean isReadWithoutVersion() {
    return !hasVersion() && unversionedReadMicros != NEVER;
  }

  void recordMiss(long startMicros) {
    if (startMicros > lastMissMicros) {
      synchronized (this) {
        lastMissMicros = Math.max(lastMissMicros, startMicros);
      }
    }
  }

  void recordRead(long startMicros) {
    if (startMicros < firstReadMicros) {
      synchronized (this) {
        firstReadMicros = Math.min(firstReadMicros, startMicros);
      }
    }
  }
}
