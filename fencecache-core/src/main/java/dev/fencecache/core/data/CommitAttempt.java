package dev.fencecache.core.data;

import org.jspecify.annotations.Nullable;

/**
 * What lets a database refuse an attempt to commit that arrives late or out of order.
 *
 * @param writerId a random id of the sending client
 * @param epoch exceeds that of each commit of the writer that has ended with an unknown outcome. No
 *     attempt commits after one of the same writer that has a higher epoch
 * @param start a position that was probed before any attempt of the call that may have been applied
 * @param predecessorId a request that must have an outcome before this one is applied
 */
public record CommitAttempt(
    long writerId, long epoch, LogPosition start, @Nullable RequestId predecessorId) {
  /** Returns the last position of {@code lineage} that is known to precede the call. */
  public long findStartPosition(Lineage lineage) {
    return Math.max(0, Math.min(start.position(), lineage.findFork(start.historyId())));
  }
}
