package dev.fencecache.store.group;

import dev.fencecache.core.data.ErrorCode;
import dev.fencecache.core.data.Limits;
import dev.fencecache.core.data.RequestError;
import dev.fencecache.core.data.RequestId;
import dev.fencecache.core.database.PositionTimeline;
import dev.fencecache.core.runtime.Clock;
import dev.fencecache.store.state.StoreState;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Decides how long the request ids of one kind are kept. None is dropped before its minimum age,
 * since a repeat would commit again; at the limit, new ids are refused instead. Ages run from when
 * this process applied the commit, so a restart only lengthens them.
 */
final class RequestRetention {
  private static final Duration RETENTION = Limits.CHOSEN_REQUEST_ID_RETENTION;

  /** Longer than a client resends a commit. */
  private static final Duration MIN_GENERATED_ID_RETENTION =
      Limits.MAX_COMMIT_ATTEMPT_AGE.plusSeconds(5);

  /** How far a client's wall clock may be ahead before a late repeat can commit again. */
  private static final long MAX_CLOCK_OFFSET_MILLIS = 4000;

  private static final int RETRY_AFTER_MILLIS = 1000;

  private final Clock clock;
  private final boolean callerChosen;
  private final Duration minRetention;
  private final PositionTimeline timeline;
  private long maxCount = Long.MAX_VALUE;
  // The wall time before which this member or another may have dropped ids.
  private long expiredBeforeMillis;

  RequestRetention(Clock clock, boolean callerChosen) {
    this.clock = clock;
    this.callerChosen = callerChosen;
    this.minRetention = callerChosen ? RETENTION : MIN_GENERATED_ID_RETENTION;
    this.timeline = new PositionTimeline(clock, RETENTION);
  }

  void setMaxBytes(long byteCount) {
    maxCount = byteCount / StoreState.REQUEST_MEMORY_BYTES;
  }

  void recordPosition(StoreState state, long position) {
    timeline.recordPosition(position);
    expiredBeforeMillis =
        Math.max(expiredBeforeMillis, clock.readWallMillis() - computeRetention(state).toMillis());
  }

  /** Restarts all ages, after the data was replaced. */
  void clearPositions() {
    timeline.clear();
  }

  /**
   * Returns the position through which the ids may be dropped.
   *
   * @param queuedNanos how long ago the oldest commit that is still to be applied arrived
   */
  long findExpiredPosition(StoreState state, long queuedNanos) {
    return timeline.findPosition(computeRetention(state).plusNanos(queuedNanos));
  }

  /** Returns an error if {@code id} is unknown, and so old that it may have been dropped. */
  @Nullable RequestError checkExpiry(StoreState state, RequestId id) {
    // The minimum also limits the effect of a wall clock that was ahead.
    long cutoffMillis =
        Math.min(expiredBeforeMillis, clock.readWallMillis() - minRetention.toMillis());
    if (!id.wasGeneratedBefore(cutoffMillis + MAX_CLOCK_OFFSET_MILLIS)
        || state.containsRequest(id)) {
      return null;
    }
    String detail =
        "the store may have forgotten this generated request id, so it does not commit the repeat; read the rows to learn the outcome";
    return new RequestError(ErrorCode.INDETERMINATE, detail, RETRY_AFTER_MILLIS, null, null);
  }

  /** Falls linearly to its minimum as the id count rises from 1/4 to 7/8 of the limit. */
  private Duration computeRetention(StoreState state) {
    double usedShare = (double) state.getRequestCount(callerChosen) / (double) maxCount;
    double spareShare = Math.clamp((0.875 - usedShare) / (0.875 - 0.25), 0.0, 1.0);
    long extraNanos = (long) (spareShare * (double) RETENTION.minus(minRetention).toNanos());
    return minRetention.plusNanos(extraNanos);
  }

  /** Returns an error if {@code id} is new and the limit is reached. */
  @Nullable RequestError checkCapacity(StoreState state, RequestId id) {
    if (state.getRequestCount(callerChosen) < maxCount || state.containsRequest(id)) {
      return null;
    }
    String detail =
        "the store holds its limit of %s_request_id_count=%d from the last retention_s=%d; commit less often or raise store_heap"
            .formatted(callerChosen ? "chosen" : "generated", maxCount, minRetention.toSeconds());
    return new RequestError(ErrorCode.OVERLOADED, detail, RETRY_AFTER_MILLIS, null, null);
  }
}
