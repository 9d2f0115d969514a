package dev.fencecache.core.data;

/** A database's refusals of an attempt whose request id has no recorded outcome. */
public final class CommitRefusals {
  /** A caller repeats a generated id, and an id of the same second has been dropped. */
  public static final RequestError FORGOTTEN_ID =
      RequestError.of(
          ErrorCode.INDETERMINATE,
          RefusalReason.FORGOTTEN_ID,
          "the database may have forgotten this generated request id, so it does not commit the"
              + " repeat; read the rows to learn the outcome");

  /** An id that was recorded after {@link CommitAttempt#start} has been dropped. */
  public static final RequestError EXPIRED_ATTEMPT =
      RequestError.of(
          ErrorCode.TRUNCATED,
          RefusalReason.EXPIRED_ATTEMPT,
          "the attempt is older than the request ids that the database retains");

  /** The attempt arrived after the deadline of its call. */
  public static final RequestError LATE_ATTEMPT =
      RequestError.of(
          ErrorCode.UNAVAILABLE,
          RefusalReason.LATE_ATTEMPT,
          "the attempt reached the primary after its deadline");

  /** The writer has committed with a higher {@link CommitAttempt#epoch}. */
  public static final RequestError SUPERSEDED_ATTEMPT =
      RequestError.of(
          ErrorCode.UNAVAILABLE,
          RefusalReason.SUPERSEDED_ATTEMPT,
          "an attempt with a higher epoch was applied first");

  /** {@link CommitAttempt#predecessorId} has no outcome. */
  public static final RequestError MISSING_PREDECESSOR =
      RequestError.of(
          ErrorCode.BEHIND,
          RefusalReason.MISSING_PREDECESSOR,
          "the preceding commit has not been applied");

  /** A row that the transaction names has a higher edit number than the permit. */
  public static final RequestError SUPERSEDED_PERMIT =
      RequestError.of(
          ErrorCode.SUPERSEDED,
          "a row of this write has a later edit, so nothing changed; to overwrite that edit, draw"
              + " a new permit");

  /** The permit is of another history, or at or below the retention floor. */
  public static final RequestError EXPIRED_PERMIT =
      RequestError.of(
          ErrorCode.EXPIRED,
          "the permit is too old, so nothing commits under it any more; if it was sent before, read"
              + " the rows to learn whether that copy committed");

  /** The permit's number is above every number that the database has drawn. */
  public static final RequestError UNDRAWN_PERMIT =
      RequestError.of(ErrorCode.INVALID_REQUEST, "the database has not drawn this permit");

  /** An {@link RequestKind#OUTCOME_QUERY} found no outcome. This one is recorded as the outcome. */
  public static final RequestError CANCELLED =
      RequestError.of(
          ErrorCode.CANCELLED,
          "the transaction has not committed and never will; to write its rows, build a new one");

  private CommitRefusals() {}
}
