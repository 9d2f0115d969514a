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
 */
public record CommitOptions(
    boolean ordersKeys, @Nullable RequestId predecessorId, BooleanSupplier abandonmentCheck) {
  public static final CommitOptions AWAITED = new CommitOptions(false, null, () -> false);
  public static final CommitOptions ORDERED = new CommitOptions(true, null, () -> false);
}
