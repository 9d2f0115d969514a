package dev.fencecache.server.cache;

import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.data.ErrorCode;
import dev.fencecache.core.data.RequestError;
import dev.fencecache.core.data.SlotCounts;
import dev.fencecache.core.database.Callback;
import dev.fencecache.core.link.PrimaryLocator;
import dev.fencecache.core.message.Message;
import dev.fencecache.core.message.StreamMessage;
import dev.fencecache.core.runtime.NodeContext;
import dev.fencecache.core.runtime.Timer;
import java.time.Duration;
import java.util.function.DoubleSupplier;

/**
 * Fetches slot heartbeats from the primary's origin while the relays deliver none, or only late
 * ones, so that numbered deletes still advance the slots. The origin answers all nodes from one
 * read of the counts.
 */
final class HeartbeatPoller {
  private static final long CHECK_INTERVAL_NANOS = Duration.ofMillis(250).toNanos();

  // Longer than a failover of the primary, which polling does not shorten.
  static final double MAX_HEALTHY_AGE_SECONDS = 2.5;
  // A node can also lag for reasons that heartbeats do not cure; it then polls only this often.
  private static final int CHECKS_PER_TRIAL = 8;

  private final NodeContext context;
  private final long historyId;
  private final StreamFollower follower;
  private final PrimaryLocator locator;
  private final DoubleSupplier freshnessAgeSeconds;
  private final PeerCaller caller;
  private Timer timer;
  private long polledPosition = CacheState.NO_STREAM;
  private int remainingCheckCount;

  HeartbeatPoller(
      NodeContext context,
      long historyId,
      StreamFollower follower,
      PrimaryLocator locator,
      DoubleSupplier freshnessAgeSeconds) {
    this.context = context;
    this.historyId = historyId;
    this.follower = follower;
    this.locator = locator;
    this.freshnessAgeSeconds = freshnessAgeSeconds;
    this.caller = new PeerCaller(context);
    this.timer = context.schedule(CHECK_INTERVAL_NANOS, this::pollIfNeeded);
  }

  void close() {
    timer.cancel();
    caller.cancelCalls();
  }

  private void pollIfNeeded() {
    remainingCheckCount = Math.max(0, remainingCheckCount - 1);
    boolean needed =
        follower.getRelayedHeartbeatPosition() < polledPosition
            || (remainingCheckCount == 0
                && freshnessAgeSeconds.getAsDouble() > MAX_HEALTHY_AGE_SECONDS);
    Member primary = locator.getPrimary();
    if (!needed || primary == null) {
      scheduleCheck();
      return;
    }
    caller.callPeer(
        primary,
        callId -> new StreamMessage.HeartbeatRequest(callId, follower.getSlots()),
        Callback.of(this::handleReply, this::handleFailure));
  }

  private void handleReply(Message reply) {
    remainingCheckCount = CHECKS_PER_TRIAL;
    scheduleCheck();
    if (reply instanceof StreamMessage.SlotHeartbeat(_, SlotCounts counts)
        && counts.historyId() == historyId) {
      context.getMetrics().getCounter("polled_heartbeats_total").increment();
      polledPosition = counts.position();
      follower.applySlotCounts(counts);
    }
  }

  private void handleFailure(RequestError error) {
    if (error.code() == ErrorCode.UNSUPPORTED) {
      remainingCheckCount = CHECKS_PER_TRIAL;
    }
    scheduleCheck();
    locator.reportError(error);
  }

  private void scheduleCheck() {
    timer = context.schedule(CHECK_INTERVAL_NANOS, this::pollIfNeeded);
  }
}
