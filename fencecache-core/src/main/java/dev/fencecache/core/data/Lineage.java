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
 * @param restartCount how many of the newest {@code forks} were restarts of one server. A restart
 *     also keeps the commits that had no position yet, which a failover can lose
 */
public record Lineage(
    long historyId, List<LogPosition> forks, boolean canRewind, int restartCount) {
  /** The result of {@link #findFork} for a history that shares no position. */
  public static final long NO_FORK = -1;

  public static final int MAX_FORK_COUNT = 64;

  /** The lineage of a process or database that has no history yet. */
  public static final Lineage NONE = of(LogPosition.NO_HISTORY);

  public Lineage {
    forks = List.copyOf(forks);
    Limits.checkRange("fork_count", forks.size(), 0, MAX_FORK_COUNT);
    Limits.checkRange("restart_count", restartCount, 0, forks.size());
  }

  /** Creates a lineage whose newest fork, if any, is not known to be a restart. */
  public Lineage(long historyId, List<LogPosition> forks, boolean canRewind) {
    this(historyId, forks, canRewind, /* restartCount= */ 0);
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

  /** Returns this lineage with {@code count} restarts, or one for each fork if it has fewer. */
  public Lineage withRestartCount(int count) {
    return new Lineage(historyId, forks, canRewind, Math.min(count, forks.size()));
  }

  /** Returns whether {@code otherId} is this history, or only restarts have followed it. */
  public boolean isSameServer(long otherId) {
    return otherId == historyId
        || forks.stream().limit(restartCount).anyMatch(fork -> fork.historyId() == otherId);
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
