package dev.fencecache.client.engine.commit;

import dev.fencecache.core.data.RequestId;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * How a commit is ordered among those of its session.
 *
 * @param ordersKeys whether later commits of its keys always wait for it. A caller that awaits the
 *     result needs no order, since other commits are concurrent with its own
 * @param predecessorId a commit that takes effect first if it is in progress, whatever its keys
 * @param abandonmentCheck whether the caller may have stopped waiting. The commit is then not
 *     resent, and later commits of its keys wait for it. Called on the event loop
 * @param queuedNanos how long the commit has already waited, which counts toward its timeout
 */
public record CommitOptions(
    boolean ordersKeys,
    @Nullable RequestId predecessorId,
    BooleanSupplier abandonmentCheck,
    long queuedNanos) {
  public static final CommitOptions AWAITED = new CommitOptions(false, null, () -> false);
  public static final CommitOptions ORDERED = new CommitOptions(true, null, () -> false);

  public CommitOptions(
      boolean ordersKeys, @Nullable RequestId predecessorId, BooleanSupplier abandonmentCheck) {
    this(ordersKeys, predecessorId, abandonmentCheck, /* queuedNanos= */ 0);
  }

  /** Returns the options of a commit that has waited in the queue of a gateway's connection. */
  public static CommitOptions ofQueuedCommit(@Nullable RequestId predecessorId, long queuedNanos) {
    return new CommitOptions(/* ordersKeys= */ false, predecessorId, () -> false, queuedNanos);
  }
}
