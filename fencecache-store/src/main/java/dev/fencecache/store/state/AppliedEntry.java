package dev.fencecache.store.state;

import dev.fencecache.core.data.Lineage;
import java.util.BitSet;

/**
 * A log entry with the group's decisions, from which a replica reproduces the positions in {@code
 * (after, through]}.
 *
 * @param skippedTransactions the indexes of the conflicts and duplicates; never modified
 */
public record AppliedEntry(long after, long through, LogEntry entry, BitSet skippedTransactions) {
  /** Approximates the memory of the objects around the entry's bytes. */
  private static final int OVERHEAD_BYTES = 128;

  /** Returns the lineage at {@code through}, given the one at {@code after}. */
  public Lineage advanceLineage(Lineage lineage) {
    return StoreState.advanceLineage(lineage, entry.decodeHeader(), after);
  }

  /** Returns the size that counts against the limits of queues and messages. */
  public int getByteCount() {
    return OVERHEAD_BYTES + entry.bytes().length;
  }
}
