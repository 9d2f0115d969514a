package dev.fencecache.workload.check;

import java.util.List;

/**
 * Finds the writes of a row that committed in one history and got their receipt in a later one,
 * from a retry. The order of commits needs the history and version in which they committed.
 */
final class RepeatedCommits {
  private RepeatedCommits() {}

  /** Updates such writes among {@code ordered}, which is in the order of their receipts. */
  static void restoreFirstHistories(List<WriteRecord> ordered) {
    for (int start = ordered.size() - 1; start > 0; start--) {
      int historyIndex = ordered.get(start).historyIndex;
      if (ordered.get(start - 1).historyIndex < historyIndex) {
        // Of the earlier writes, only the last one that survived can be read with a raised version.
        List<WriteRecord> earlier = ordered.subList(0, start);
        WriteRecord last = earlier.getLast();
        WriteRecord survivor =
            earlier.reversed().stream()
                .takeWhile(write -> write.historyIndex == last.historyIndex)
                .filter(write -> write.maxObservedVersion > write.version)
                .findFirst()
                .orElse(last);
        ordered.subList(start, ordered.size()).forEach(write -> moveIfEarlier(write, survivor));
      }
    }
    for (WriteRecord write : ordered) {
      if (write.firstObservedHistoryIndex < write.historyIndex) {
        write.historyIndex = write.firstObservedHistoryIndex;
        write.version = write.firstObservedVersion;
      }
    }
  }

  private static void moveIfEarlier(WriteRecord write, WriteRecord survivor) {
    long versionIncrease = Math.max(0, survivor.maxObservedVersion - survivor.version);
    if (write.scheduledMicros <= survivor.commitMicros
        && write.version < survivor.version + versionIncrease) {
      write.historyIndex = survivor.historyIndex;
      long version = write.version;
      write.version = version < survivor.version ? version : version - versionIncrease;
    }
  }
}
