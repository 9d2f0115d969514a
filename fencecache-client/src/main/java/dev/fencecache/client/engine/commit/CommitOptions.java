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
 * @param callerId the thread or connection within a shared session. If the outcome is unknown, that
 *     caller's next commit of one of the keys cancels the request id; with {@code ordersKeys}, any
 *     caller's does
 */
public record CommitOptions(
    boolean ordersKeys,
    @Nullable RequestId predecessorId,
    BooleanSupplier abandonmentCheck,
    long callerId) {
  /** The {@code callerId} that stands for the whole session. */
  public static final long SESSION_CALLER_ID = 0;

  public static final CommitOptions AWAITED =
      new CommitOptions(false, null, () -> false, SESSION_CALLER_ID);
}
