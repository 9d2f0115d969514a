package dev.fencecache.postgres.failover;

import dev.fencecache.core.data.Lineage;
import dev.fencecache.core.data.LogPosition;
import java.util.List;
import java.util.stream.Stream;

/**
 * A log position that a promoted server must have reached.
 *
 * @param ancestorIds histories that precede {@code historyId}
 */
public record Watermark(long historyId, long position, List<Long> ancestorIds) {
  public static final Watermark NONE = new Watermark(LogPosition.NO_HISTORY, 0, List.of());
  static final int MAX_ANCESTOR_COUNT = 64;

  public Watermark {
    ancestorIds = List.copyOf(ancestorIds);
  }

  /**
   * Returns the watermark that replaces this one. The history of a restored dump has no forks, but
   * still follows this one's history and {@code servedIds}.
   */
  Watermark createSuccessor(Lineage lineage, long newPosition, List<Long> servedIds) {
    if (lineage.historyId() == historyId) {
      return new Watermark(historyId, newPosition, ancestorIds);
    }
    return new Watermark(
        lineage.historyId(),
        newPosition,
        Stream.of(
                servedIds,
                List.of(historyId),
                lineage.forks().stream().map(LogPosition::historyId).toList(),
                ancestorIds)
            .flatMap(List::stream)
            .filter(id -> id != lineage.historyId() && id != LogPosition.NO_HISTORY)
            .distinct()
            .limit(2L * MAX_ANCESTOR_COUNT)
            .toList());
  }

  boolean isAfter(LogPosition head) {
    return head.historyId() == historyId
        ? position > head.position()
        : ancestorIds.contains(head.historyId());
  }

  Watermark discardIfDescendantOf(long ancestorId) {
    return ancestorIds.contains(ancestorId) ? NONE : this;
  }

  /** Returns the later of this and {@code head}. An unknown history counts as later. */
  Watermark advanceTo(LogPosition head) {
    if (head.historyId() == LogPosition.NO_HISTORY || isAfter(head)) {
      return this;
    }
    return new Watermark(
        head.historyId(),
        head.position(),
        head.historyId() == historyId || historyId == LogPosition.NO_HISTORY
            ? ancestorIds
            : Stream.concat(Stream.of(historyId), ancestorIds.stream())
                .limit(MAX_ANCESTOR_COUNT)
                .toList());
  }
}
