package dev.fencecache.workload.check;

import dev.fencecache.workload.statistics.RunStatistics;
import dev.fencecache.workload.traffic.Values;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The initial state and the known commits of one row, in commit order. Thread-safe. */
final class CommitSequence {
  static final CommitSequence EMPTY = new CommitSequence(List.of(), WriteRecord.NEVER);
  private static final int HISTORY_SHIFT = 56;

  private final WriteRecord[] writes;
  // A copy of each write's commitMicros, so that a search touches one array.
  private final long[] commitTimesMicros;
  // Element i is the latest scheduled time among writes[..i], so the array is ascending.
  private final long[] maxScheduledMicros;
  private final int[] absentIndexes;
  // Element i is the earliest scheduled time among absentIndexes[i..], so the array is ascending.
  private final long[] absentScheduledMicros;
  private final long unorderedDeleteMicros;

  CommitSequence(List<WriteRecord> ordered, long unorderedDeleteMicros) {
    this.writes = ordered.toArray(WriteRecord[]::new);
    this.unorderedDeleteMicros = unorderedDeleteMicros;
    commitTimesMicros = new long[writes.length];
    long commitMicros = WriteRecord.NEVER;
    for (int index = writes.length - 1; index >= 0; index--) {
      // A write has committed by the time at which any later version is seen.
      commitMicros = Math.min(commitMicros, writes[index].commitMicros);
      writes[index].commitMicros = commitMicros;
      commitTimesMicros[index] = commitMicros;
      writes[index].index = index;
    }
    maxScheduledMicros = ordered.stream().mapToLong(write -> write.scheduledMicros).toArray();
    for (int index = 1; index < writes.length; index++) {
      maxScheduledMicros[index] =
          Math.max(maxScheduledMicros[index - 1], maxScheduledMicros[index]);
    }
    absentIndexes =
        IntStream.range(0, writes.length)
            .filter(index -> writes[index].valueHash == Values.ABSENT)
            .toArray();
    absentScheduledMicros = new long[absentIndexes.length];
    long scheduledMicros = WriteRecord.NEVER;
    for (int index = absentIndexes.length - 1; index >= 0; index--) {
      scheduledMicros = Math.min(scheduledMicros, writes[absentIndexes[index]].scheduledMicros);
      absentScheduledMicros[index] = scheduledMicros;
    }
  }

  /** Returns the commits of the run, without the initial state. */
  List<WriteRecord> listWrites() {
    return Arrays.asList(writes).subList(1, writes.length);
  }

  @Nullable WriteRecord findVersion(int historyIndex, long version) {
    int index =
        BinarySearch.countBelow(
            writes.length,
            i -> toSortKey(writes[i].historyIndex, writes[i].version),
            toSortKey(historyIndex, version));
    return index > 0 && index < writes.length && writes[index].version == version
        ? writes[index]
        : null;
  }

  /** Returns the newest write that was known to have committed before {@code timeMicros}. */
  WriteRecord findNewestBefore(long timeMicros) {
    return writes[
        BinarySearch.countBelow(writes.length, index -> commitTimesMicros[index], timeMicros) - 1];
  }

  /** Returns the newest write that can have committed by {@code timeMicros}. */
  WriteRecord findNewestScheduledBy(long timeMicros) {
    return writes[
        BinarySearch.countBelow(writes.length, index -> maxScheduledMicros[index], timeMicros + 1)
            - 1];
  }

  /** Returns the write after {@code write} that certainly exists in {@code historyIndex}. */
  @Nullable WriteRecord findSuccessor(WriteRecord write, int historyIndex) {
    for (int index = write.index + 1; index < writes.length; index++) {
      if (!writes[index].mayBeLost || historyIndex <= writes[index].historyIndex) {
        return writes[index];
      }
    }
    return null;
  }

  /** Returns the newest absent state that could exist at {@code timeMicros}. */
  @Nullable WriteRecord findNewestAbsence(long timeMicros) {
    int count =
        BinarySearch.countBelow(
            absentIndexes.length, index -> absentScheduledMicros[index], timeMicros + 1);
    return count == 0 ? null : writes[absentIndexes[count - 1]];
  }

  /** Returns the oldest absent state at or after {@code minIndex}. There must be one. */
  WriteRecord findOldestAbsence(int minIndex) {
    return writes[
        absentIndexes[
            BinarySearch.countBelow(
                absentIndexes.length, index -> absentIndexes[index], minIndex)]];
  }

  /** Returns whether a delete of unknown outcome and order was sent by {@code timeMicros}. */
  boolean hasUnorderedDelete(long timeMicros) {
    return unorderedDeleteMicros <= timeMicros;
  }

  /** Records the visibility of each write that was followed by a read within five seconds. */
  void recordVisibility(RunStatistics statistics) {
    long[] nextReadMicros = new long[writes.length + 1];
    nextReadMicros[writes.length] = WriteRecord.NEVER;
    for (int index = writes.length - 1; index > 0; index--) {
      nextReadMicros[index] = Math.min(nextReadMicros[index + 1], writes[index].firstReadMicros);
    }
    // A read that missed a write also missed all later ones.
    long lastMissMicros = WriteRecord.BEFORE_RUN;
    for (WriteRecord write : listWrites()) {
      lastMissMicros = Math.max(lastMissMicros, write.lastMissMicros);
      if (nextReadMicros[write.index] - write.commitMicros <= Promise.MAX_STALENESS_MICROS) {
        statistics.recordVisibility(
            write.commitMicros, Math.max(0, lastMissMicros - write.commitMicros));
      }
    }
  }

  private static long toSortKey(int historyIndex, long version) {
    return ((long) historyIndex << HISTORY_SHIFT) + version;
  }
}
