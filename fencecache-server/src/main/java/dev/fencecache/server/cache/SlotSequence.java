package dev.fencecache.server.cache;

import java.util.BitSet;

/**
 * Which of one slot's numbered writes this node has accounted for.
 *
 * <p>Invariant: every write with a sequence of at most {@code completeSequence} has been applied as
 * an invalidation, or is at or before the slot's applied position.
 */
final class SlotSequence {
  private static final int WINDOW_SIZE = 4096;

  // The applied sequences in (highestSequence - WINDOW_SIZE, highestSequence], modulo WINDOW_SIZE.
  private final BitSet window = new BitSet();
  private long highestSequence;
  private long completeSequence;

  long getCompleteSequence() {
    return completeSequence;
  }

  /** Records that the write with {@code sequence} has been applied as an invalidation. */
  void markApplied(long sequence) {
    // The window is not read at or below the complete sequence, and mostly is not in the CPU's
    // cache.
    if (sequence <= completeSequence) {
      return;
    }
    if (sequence == completeSequence + 1 && sequence > highestSequence) {
      highestSequence = sequence;
      completeSequence = sequence;
      return;
    }
    long firstReused = Math.max(highestSequence, sequence - WINDOW_SIZE) + 1;
    for (long skipped = firstReused; skipped < sequence; skipped++) {
      window.clear(computeBitIndex(skipped));
    }
    highestSequence = Math.max(highestSequence, sequence);
    if (isInWindow(sequence)) {
      window.set(computeBitIndex(sequence));
    }
    markCompleteThrough(sequence == completeSequence + 1 ? sequence : completeSequence);
  }

  /** Records that the invariant holds through {@code sequence}. */
  void markCompleteThrough(long sequence) {
    completeSequence = Math.max(completeSequence, sequence);
    while (isApplied(completeSequence + 1)) {
      completeSequence++;
    }
  }

  /** Returns the last sequence, up to {@code limit}, of the gap after the complete sequence. */
  long findGapEnd(long limit) {
    long gapEnd = completeSequence;
    while (gapEnd < limit && !isApplied(gapEnd + 1)) {
      gapEnd++;
    }
    return gapEnd;
  }

  /** Returns how many writes through {@code limit} are not accounted for. */
  long countMissing(long limit) {
    long missingCount = Math.max(0, limit - completeSequence);
    long first = Math.max(completeSequence, highestSequence - WINDOW_SIZE) + 1;
    for (long sequence = first; sequence <= Math.min(limit, highestSequence); sequence++) {
      if (isApplied(sequence)) {
        missingCount--;
      }
    }
    return missingCount;
  }

  private boolean isApplied(long sequence) {
    return isInWindow(sequence) && window.get(computeBitIndex(sequence));
  }

  private boolean isInWindow(long sequence) {
    return sequence <= highestSequence && sequence > highestSequence - WINDOW_SIZE;
  }

  private static int computeBitIndex(long sequence) {
    return Math.floorMod(sequence, WINDOW_SIZE);
  }
}
