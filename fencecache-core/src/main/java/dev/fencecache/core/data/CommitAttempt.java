package dev.fencecache.core.data;

import org.jspecify.annotations.Nullable;

/**
 * What lets a database refuse an attempt to commit that arrives late or out of order.
 *
 * @param writerId a random id of the sending client
 * @param epoch exceeds that of each commit of the writer that has ended with an unknown outcome,
 *     and also its {@code maxEpoch}. A database may refuse an attempt after one of the same writer
 *     that has a higher epoch
 * @param start a position that was probed before any attempt of the call that may have been applied
 * @param predecessorId a request that must have an outcome before this one is applied
 * @param maxEpoch at least {@code epoch}. The attempt never commits after one of the same writer
 *     whose epoch exceeds this
 * @param deadlineNanos the call's deadline in the origin's clock. Set by the origin; null if
 *     unknown
 */
public record CommitAttempt(
    long writerId,
    long epoch,
    LogPosition start,
    @Nullable RequestId predecessorId,
    long maxEpoch,
    @Nullable Long deadlineNanos) {
  /** Creates an attempt that every higher epoch supersedes, and that has no deadline. */
  public CommitAttempt(
      long writerId, long epoch, LogPosition start, @Nullable RequestId predecessorId) {
    this(writerId, epoch, start, predecessorId, epoch, null);
  }

  public CommitAttempt withMaxEpoch(long newMaxEpoch) {
    return new CommitAttempt(
        writerId, epoch, start, predecessorId, Math.max(epoch, newMaxEpoch), deadlineNanos);
  }

  public CommitAttempt withDeadline(long newDeadlineNanos) {
    return new CommitAttempt(writerId, epoch, start, predecessorId, maxEpoch, newDeadlineNanos);
  }

  /** Returns the last position of {@code lineage} that is known to precede the call. */
  public long findStartPosition(Lineage lineage) {
    return Math.max(0, Math.min(start.position(), lineage.findFork(start.historyId())));
  }
}
