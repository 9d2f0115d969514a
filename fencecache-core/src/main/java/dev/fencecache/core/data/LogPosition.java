package dev.fencecache.core.data;

/**
 * A position in one history of the database. Positions of different histories are comparable only
 * through a {@link Lineage}.
 *
 * @param historyId an unordered identifier, never {@link #NO_HISTORY} for a real history
 * @param position at least 0; every write has a position of at least 1
 */
public record LogPosition(long historyId, long position) {
  /** The {@code historyId} of a process that has not learned one yet. */
  public static final long NO_HISTORY = 0;
}
