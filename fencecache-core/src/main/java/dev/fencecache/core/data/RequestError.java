package dev.fencecache.core.data;

import org.jspecify.annotations.Nullable;

/**
 * A typed failure.
 *
 * @param detail for people; no program interprets it
 * @param retryAfterMillis how long the sender should back off; 0 if unspecified
 * @param primaryId the node believed to be the primary, if known
 * @param sourcePosition the position that the source had reached: a routing hint, never a proof
 */
public record RequestError(
    ErrorCode code,
    RefusalReason reason,
    String detail,
    int retryAfterMillis,
    @Nullable String primaryId,
    @Nullable LogPosition sourcePosition) {
  public RequestError(
      ErrorCode code,
      String detail,
      int retryAfterMillis,
      @Nullable String primaryId,
      @Nullable LogPosition sourcePosition) {
    this(code, RefusalReason.UNSPECIFIED, detail, retryAfterMillis, primaryId, sourcePosition);
  }

  public static RequestError of(ErrorCode code, RefusalReason reason, String detail) {
    return new RequestError(code, reason, detail, 0, null, null);
  }

  public static RequestError of(ErrorCode code, String detail) {
    return new RequestError(code, detail, 0, null, null);
  }
}
