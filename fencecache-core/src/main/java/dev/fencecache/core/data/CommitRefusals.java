package dev.fencecache.core.data;

/** A database's refusals of an attempt whose request id it does not know. None is recorded. */
public final class CommitRefusals {
  /** A caller repeats a generated id, and an id of the same second has been dropped. */
  public static final RequestError FORGOTTEN_ID =
      new RequestError(
          ErrorCode.INDETERMINATE,
          "the database may have forgotten this generated request id, so it does not commit the repeat; read the rows to learn the outcome",
          1000,
          null,
          null);

  /** An id that was recorded after {@link CommitAttempt#start} has been dropped. */
  public static final RequestError EXPIRED_ATTEMPT =
      RequestError.of(
          ErrorCode.TRUNCATED,
          "the attempt is older than the request ids that the database retains");

  /** The attempt arrived after the deadline of its call. */
  public static final RequestError LATE_ATTEMPT =
      RequestError.of(ErrorCode.UNAVAILABLE, "the attempt reached the primary after its deadline");

  /** The writer has committed with a higher {@link CommitAttempt#epoch}. */
  public static final RequestError SUPERSEDED_ATTEMPT =
      RequestError.of(ErrorCode.UNAVAILABLE, "an attempt with a higher epoch was applied first");

  /** {@link CommitAttempt#predecessorId} has no outcome. */
  public static final RequestError MISSING_PREDECESSOR =
      RequestError.of(ErrorCode.BEHIND, "the preceding commit has not been applied");

  private CommitRefusals() {}
}
