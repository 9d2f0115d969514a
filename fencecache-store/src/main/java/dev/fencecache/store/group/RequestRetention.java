package dev.fencecache.store.group;

import dev.fencecache.core.data.ErrorCode;
import dev.fencecache.core.data.Limits;
import dev.fencecache.core.data.RequestError;
import dev.fencecache.core.data.RequestId;
import dev.fencecache.core.data.RequestKind;
import dev.fencecache.store.state.LogEntry;
import dev.fencecache.store.state.StoreState;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Decides how long the outcomes of one kind of request are kept: the fuller their table, the
 * shorter. None is dropped before its minimum age; at the limit, new requests are refused instead.
 * Ages are in the log's elapsed time, which survives restarts.
 */
final class RequestRetention {
  static final Duration MAX_RETENTION = Duration.ofMinutes(10);

  /** Longer than a client resends a commit. */
  private static final Duration MIN_GENERATED_ID_RETENTION =
      Limits.MAX_COMMIT_ATTEMPT_AGE.plusSeconds(5);

  /** Dropping an outcome early is safe, because that expires its permit and all lower ones. */
  private static final Duration MIN_PERMIT_RETENTION = Duration.ofSeconds(2);

  private static final int RETRY_AFTER_MILLIS = 1000;

  private final RequestKind kind;
  private final Duration minRetention;
  private long maxCount = Long.MAX_VALUE;

  RequestRetention(RequestKind kind) {
    this.kind = kind;
    this.minRetention =
        kind == RequestKind.PERMIT ? MIN_PERMIT_RETENTION : MIN_GENERATED_ID_RETENTION;
  }

  void setMaxBytes(long byteCount) {
    maxCount = byteCount / StoreState.REQUEST_MEMORY_BYTES;
  }

  /**
   * Returns the elapsed time through which the outcomes may be dropped.
   *
   * @param queuedNanos how long ago the oldest commit that is still to be applied arrived
   */
  long findExpiryBound(StoreState state, LogEntry.Time time, long queuedNanos) {
    Duration age = computeRetention(state).plusNanos(queuedNanos);
    return time.elapsedMillis() - age.toMillis();
  }

  /** Falls linearly to its minimum as the id count rises from 1/4 to 7/8 of the limit. */
  private Duration computeRetention(StoreState state) {
    double usedShare = (double) state.getRequestCount(kind) / (double) maxCount;
    double spareShare = Math.clamp((0.875 - usedShare) / (0.875 - 0.25), 0.0, 1.0);
    long extraNanos = (long) (spareShare * (double) MAX_RETENTION.minus(minRetention).toNanos());
    return minRetention.plusNanos(extraNanos);
  }

  /** Returns an error if {@code id} is new and the limit is reached. */
  @Nullable RequestError checkCapacity(StoreState state, RequestId id) {
    if (state.getRequestCount(kind) < maxCount || state.containsRequest(id)) {
      return null;
    }
    String detail =
        "the store holds its limit of %s_count=%d from the last retention_s=%d; commit less often or raise store_heap"
            .formatted(
                kind == RequestKind.PERMIT ? "permit_outcome" : "generated_request_id",
                maxCount,
                minRetention.toSeconds());
    return new RequestError(ErrorCode.OVERLOADED, detail, RETRY_AFTER_MILLIS, null, null);
  }
}
