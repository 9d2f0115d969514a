package dev.fencecache.workload.check;

import dev.fencecache.workload.log.LogRecord;
import io.netty.util.collection.LongObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The newest commit of each row that each session of one client has written or read, over time.
 *
 * <p>An observation is needed only until its commit is five seconds old, because a later read that
 * misses that commit violates P2. Two generations of entries therefore bound the memory. Not
 * thread-safe.
 */
final class SessionObservations {
  /** An operation that ended at {@code endMicros} with the commit at {@code commitIndex}. */
  static final class Observation {
    final int commitIndex;
    final long endMicros;
    final boolean written;
    private @Nullable Observation previous;

    private Observation(
        int commitIndex, long endMicros, boolean written, @Nullable Observation previous) {
      this.commitIndex = commitIndex;
      this.endMicros = endMicros;
      this.written = written;
      this.previous = previous;
    }
  }

  // Odd, so that multiplication permutes the keys. The map only folds a key's halves together.
  private static final long KEY_MULTIPLIER = 0x9E3779B97F4A7C15L;

  private final long generationMicros;
  private LongObjectHashMap<Observation> current = new LongObjectHashMap<>();
  private LongObjectHashMap<Observation> previous = new LongObjectHashMap<>();
  private long generationStartMicros;

  SessionObservations(long maxRequestMicros) {
    generationMicros = Promise.MAX_STALENESS_MICROS + maxRequestMicros;
  }

  /** Records that {@code operation} wrote or returned {@code commit}. Call in end time order. */
  void addObservation(LogRecord.Operation operation, int id, WriteRecord commit, int commitIndex) {
    long endMicros = operation.endMicros();
    if (endMicros - commit.commitMicros > Promise.MAX_STALENESS_MICROS) {
      return;
    }
    if (endMicros - generationStartMicros > generationMicros) {
      previous.values().forEach(observation -> observation.previous = null);
      previous = current;
      current = new LongObjectHashMap<>(2 * previous.size() + 1);
      generationStartMicros = endMicros;
    }
    long key = toKey(operation, id);
    Observation newest = findNewest(key);
    if (newest == null || newest.commitIndex < commitIndex) {
      current.put(key, new Observation(commitIndex, endMicros, operation.write(), newest));
    }
  }

  /** Returns the session's newest observation of the row that ended before {@code read} began. */
  @Nullable Observation findBefore(LogRecord.Operation read, int id) {
    Observation observation = findNewest(toKey(read, id));
    while (observation != null && observation.endMicros >= read.startMicros()) {
      observation = observation.previous;
    }
    return observation;
  }

  private @Nullable Observation findNewest(long key) {
    Observation observation = current.get(key);
    return observation != null ? observation : previous.get(key);
  }

  private static long toKey(LogRecord.Operation operation, int id) {
    return (((long) operation.sessionIndex() << Integer.SIZE) | id) * KEY_MULTIPLIER;
  }
}
