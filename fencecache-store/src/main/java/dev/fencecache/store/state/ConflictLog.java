package dev.fencecache.store.state;

import java.nio.ByteBuffer;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The recent entries of formats 1 and 2 in which a state has rejected transactions that name a
 * version. Clients name the versions that the leader has given them, so of two states that apply
 * one log, the leader's has fewer such conflicts. Not replicated, and not thread-safe.
 */
public final class ConflictLog {
  private static final int MAX_ENTRY_COUNT = 65_536;

  private record Conflicts(long term, long count) {}

  private final NavigableMap<Long, Conflicts> conflictsByIndex = new TreeMap<>();

  // The conflicts are complete from this log index on.
  private long startIndex = Long.MAX_VALUE;
  private long currentTerm;
  private long currentIndex;

  /** Reads the result of {@link #encode} from the rest of {@code buffer}. */
  public static ConflictLog decode(ByteBuffer buffer) {
    var log = new ConflictLog();
    log.startIndex = buffer.getLong();
    while (buffer.hasRemaining()) {
      log.conflictsByIndex.put(buffer.getLong(), new Conflicts(buffer.getLong(), buffer.getLong()));
    }
    return log;
  }

  public byte[] encode() {
    ByteBuffer buffer = ByteBuffer.allocate((1 + 3 * conflictsByIndex.size()) * Long.BYTES);
    buffer.putLong(startIndex);
    conflictsByIndex.forEach(
        (index, conflicts) ->
            buffer.putLong(index).putLong(conflicts.term).putLong(conflicts.count));
    return buffer.array();
  }

  /**
   * Returns this log's number of conflicts less that of {@code other}, in the last term from {@code
   * minTerm} on in which they differ, or else 0. Only the entries that both logs cover count.
   */
  public long compareConflicts(ConflictLog other, long minTerm) {
    long commonIndex = Math.max(startIndex, other.startIndex);
    var differencesByTerm = new TreeMap<Long, Long>();
    for (Conflicts conflicts : conflictsByIndex.tailMap(commonIndex).values()) {
      differencesByTerm.merge(conflicts.term, conflicts.count, Long::sum);
    }
    for (Conflicts conflicts : other.conflictsByIndex.tailMap(commonIndex).values()) {
      differencesByTerm.merge(conflicts.term, -conflicts.count, Long::sum);
    }
    return differencesByTerm.tailMap(minTerm).reversed().values().stream()
        .filter(difference -> difference != 0)
        .findFirst()
        .orElse(0L);
  }

  void beginEntry(long term, long index) {
    startIndex = Math.min(startIndex, index);
    currentTerm = term;
    currentIndex = index;
  }

  void recordConflict() {
    conflictsByIndex.merge(
        currentIndex,
        new Conflicts(currentTerm, 1),
        (previous, _) -> new Conflicts(previous.term, previous.count + 1));
    if (conflictsByIndex.size() > MAX_ENTRY_COUNT) {
      startIndex = conflictsByIndex.pollFirstEntry().getKey() + 1;
    }
  }
}
