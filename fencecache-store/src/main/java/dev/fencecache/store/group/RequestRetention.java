package dev.fencecache.store.group;

import dev.fencecache.core.data.ErrorCode;
import dev.fencecache.core.data.Limits;
import dev.fencecache.core.data.RequestError;
import dev.fencecache.core.data.RequestId;
import dev.fencecache.core.database.PositionTimeline;
import dev.fencecache.core.runtime.Clock;
import dev.fencecache.store.state.LogEntry;
import dev.fencecache.store.state.StoreState;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Decides how long the request ids of one kind are kept. None is dropped before its minimum age,
 * since a repeat would commit again; at the limit, new ids are refused instead. Ages are in the
 * log's elapsed time, which survives restarts. In format 2 they run from when this process applied
 * the commit.
 */
final class RequestRetention {
  private static final Duration RETENTION = Limits.CHOSEN_REQUEST_ID_RETENTION;

  /** Longer than a client resends a commit. */
  private static final Duration MIN_GENERATED_ID_RETENTION =
      Limits.MAX_COMMIT_ATTEMPT_AGE.plusSeconds(5);

  private static final int RETRY_AFTER_MILLIS = 1000;

  private final boolean callerChosen;
  private final Duration minRetention;
  private final PositionTimeline timeline;
  private long maxCount = Long.MAX_VALUE;

  RequestRetention(Clock clock, boolean callerChosen) {

    this.callerChosen = callerChosen;
    this.minRetention = callerChosen ? RETENTION : MIN_GENERATED_ID_RETENTION;
    this.timeline = new PositionTimeline(clock, RETENTION);
  }

  void setMaxBytes(long byteCount) {
    maxCount = byteCount / StoreState.REQUEST_MEMORY_BYTES;
  }

  void recordPosition(long position) {
    timeline.recordPosition(position);
  }

  /** Restarts all ages, after the data was replaced. */
  void clearPositions() {
    timeline.clear();
  }

  /**
   * Returns the elapsed time through which the ids may be dropped, or without {@code time} the
   * position.
   *
   * @param queuedNanos how long ago the oldest commit that is still to be applied arrived
   */
  long findExpiryBound(StoreState state, LogEntry.@Nullable Time time, long queuedNanos) {
    Duration age = computeRetention(state).plusNanos(queuedNanos);
    return time == null ? timeline.findPosition(age) : time.elapsedMillis() - age.toMillis();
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
