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
  private static final Duration GENERATED_ID_RETENTION = Duration.ofSeconds(75);

  /** Longer than a client resends a commit. */
  private static final Duration MIN_GENERATED_ID_RETENTION = Duration.ofSeconds(35);

  private static final int RETRY_AFTER_MILLIS = 1000;

  private final boolean callerChosen;
  private final Duration retention;
  private final Duration minRetention;
  private final PositionTimeline timeline;
  private long maxCount = Long.MAX_VALUE;

  RequestRetention(Clock clock, boolean callerChosen) {
    this.callerChosen = callerChosen;
    this.retention = callerChosen ? Limits.CHOSEN_REQUEST_ID_RETENTION : GENERATED_ID_RETENTION;
    this.minRetention = callerChosen ? retention : MIN_GENERATED_ID_RETENTION;
    this.timeline = new PositionTimeline(clock, retention);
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

  /** Returns the position through which the ids may be dropped. */
  long findExpiredPosition(StoreState state) {
    return timeline.findPosition(
        state.getRequestCount(callerChosen) < maxCount - maxCount / 8 ? retention : minRetention);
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
