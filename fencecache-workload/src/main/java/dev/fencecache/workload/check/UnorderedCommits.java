package dev.fencecache.workload.check;

import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The commits of one row that only answers without a version have shown. Their position among the
 * row's commits is unknown, so only time orders them: a write follows every write that had
 * committed before it was scheduled. Thread-safe.
 */
final class UnorderedCommits {
  static final UnorderedCommits EMPTY = new UnorderedCommits(List.of(), write -> false);

  // By scheduled time, without the writes that a promotion may have lost.
  private final WriteRecord[] writes;
  // Element i is the write among writes[i..] that was observed first.
  private final WriteRecord[] firstObservedWrites;

  UnorderedCommits(List<WriteRecord> commits, Predicate<WriteRecord> mayBeLost) {
    writes =
        commits.stream()
            .filter(mayBeLost.negate())
            .sorted(Comparator.comparingLong(write -> write.scheduledMicros))
            .toArray(WriteRecord[]::new);
    firstObservedWrites = writes.clone();
    for (int index = writes.length - 1; index >= 0; index--) {
      writes[index].unorderedIndex = index;
      if (index + 1 < writes.length
          && firstObservedWrites[index + 1].commitMicros < writes[index].commitMicros) {
        firstObservedWrites[index] = firstObservedWrites[index + 1];
      }
    }
  }

  /** Returns the first observed of the writes that were scheduled after {@code timeMicros}. */
  @Nullable WriteRecord findFirstObservedAfter(long timeMicros) {
    int index = countScheduledBy(timeMicros);
    return index == writes.length ? null : firstObservedWrites[index];
  }

  /** Returns the lowest {@code unorderedIndex} of a write scheduled after {@code timeMicros}. */
  int countScheduledBy(long timeMicros) {
    return BinarySearch.countBelow(
        writes.length, index -> writes[index].scheduledMicros, timeMicros + 1);
  }
}
