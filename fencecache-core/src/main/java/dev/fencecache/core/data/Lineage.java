package dev.fencecache.core.data;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A history and what it shares with its ancestors. Through a fork, both histories have the same
 * log: the same writes with the same positions, versions and slot sequences. Omitting an ancestor,
 * or lowering a fork, is always safe.
 *
 * @param forks for each ancestor, newest first, its last position that {@code historyId} shares
 * @param canRewind whether state from beyond a fork may be cut back to it. That requires that the
 *     ancestor had committed the fork's position, which the tail of a copied Raft log need not be
 */
public record Lineage(long historyId, List<LogPosition> forks, boolean canRewind) {
  /** The result of {@link #findFork} for a history that shares no position. */
  public static final long NO_FORK = -1;

  public static final int MAX_FORK_COUNT = 64;

  /** The lineage of a process or database that has no history yet. */
  public static final Lineage NONE = of(LogPosition.NO_HISTORY);

  public Lineage {
    forks = List.copyOf(forks);
    Limits.checkRange("fork_count", forks.size(), 0, MAX_FORK_COUNT);
  }

  /** Creates a lineage whose forks are positions that the ancestors had committed. */
  public Lineage(long historyId, List<LogPosition> forks) {
    this(historyId, forks, /* canRewind= */ true);
  }

  /** Returns the lineage of a history without ancestors. */
  public static Lineage of(long historyId) {
    return new Lineage(historyId, List.of());
  }

  /** Returns the lineage of {@code childId}, which continues this history after {@code fork}. */
  public Lineage createChild(long childId, long fork) {
    return new Lineage(
        childId,
        Stream.concat(Stream.of(new LogPosition(historyId, fork)), forks.stream())
            .filter(ancestor -> ancestor.historyId() != LogPosition.NO_HISTORY)
            .map(
                ancestor ->
                    new LogPosition(ancestor.historyId(), Math.min(fork, ancestor.position())))
            .limit(MAX_FORK_COUNT)
            .toList(),
        canRewind);
  }

  /**
   * Returns the last position of {@code otherId} that this history shares: {@link Long#MAX_VALUE}
   * for this history itself, and {@link #NO_FORK} for one that is not an ancestor.
   */
  public long findFork(long otherId) {
    if (otherId == historyId) {
      return Long.MAX_VALUE;
    }
    for (LogPosition fork : forks) {
      if (fork.historyId() == otherId) {
        return fork.position();
      }
    }
    return NO_FORK;
  }

  /** Returns whether {@code position} denotes the same prefix of the log in this history. */
  public boolean containsPosition(LogPosition position) {
    return position.position() <= findFork(position.historyId());
  }

  /**
   * Returns the position through which a process that has reached {@code reached} may keep its
   * state, or {@link #NO_FORK}.
   */
  public long findRetainedPosition(LogPosition reached) {
    if (containsPosition(reached)) {
      return reached.position();
    }
    return canRewind ? findFork(reached.historyId()) : NO_FORK;
  }

  /** Returns {@code position} as a position of this history, or null if it may have been lost. */
  public @Nullable LogPosition translatePosition(LogPosition position) {
    if (position.historyId() == historyId) {
      return position;
    }
    return containsPosition(position) ? new LogPosition(historyId, position.position()) : null;
  }
}
