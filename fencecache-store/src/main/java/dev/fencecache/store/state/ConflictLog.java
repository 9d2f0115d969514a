package dev.fencecache.store.state;

import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/**
 * The recent entries of formats 1 and 2 in which a state has rejected transactions that name a
 * version. Clients name the versions that the leader has given them, so of two states that apply
 * one log, the leader's has fewer such conflicts. Also notes truncations of the outbox at a
 * position that the state lacks, which the leader's state never has. Not replicated, and not
 * thread-safe.
 */
public final class ConflictLog {
  private static final int MAX_ENTRY_COUNT = 65_536;

  private record Conflicts(long term, long count) {}

  private final NavigableMap<Long, Conflicts> conflictsByIndex = new TreeMap<>();
  private final Set<Long> unknownTruncationTerms = new HashSet<>();

  // The conflicts are complete from this log index on.
  private long startIndex = Long.MAX_VALUE;
  private long currentTerm;
  private long currentIndex;
  private long lastWriteTerm;

  /** Reads the result of {@link #encode} from the rest of {@code buffer}. */
  public static ConflictLog decode(ByteBuffer buffer) {
    var log = new ConflictLog();
    log.startIndex = buffer.getLong();
    log.lastWriteTerm = buffer.getLong();
    for (long count = buffer.getLong(); count > 0; count--) {
      log.unknownTruncationTerms.add(buffer.getLong());
    }
    while (buffer.hasRemaining()) {
      log.conflictsByIndex.put(buffer.getLong(), new Conflicts(buffer.getLong(), buffer.getLong()));
    }
    return log;
  }

  public byte[] encode() {
    ByteBuffer buffer =
        ByteBuffer.allocate(
            (3 + unknownTruncationTerms.size() + 3 * conflictsByIndex.size()) * Long.BYTES);
    buffer.putLong(startIndex).putLong(lastWriteTerm).putLong(unknownTruncationTerms.size());
    unknownTruncationTerms.forEach(buffer::putLong);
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

  /** Returns the last term with a transaction, or 0 if this log covers none. */
  public long getLastWriteTerm() {
    return lastWriteTerm;
  }

  /** Returns true only if the leader of {@code term} had another state. */
  public boolean hasUnknownTruncation(long term) {
    return unknownTruncationTerms.contains(term);
  }

  void recordWrite() {
    lastWriteTerm = currentTerm;
  }

  void recordUnknownTruncation() {
    unknownTruncationTerms.add(currentTerm);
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
