package dev.fencecache.core.data;

/**
 * Distinguishes the refusals of one {@link ErrorCode} that a receiver handles differently. The
 * order is part of the wire format. {@link CommitRefusals} describes each.
 */
public enum RefusalReason {
  /** The error code says all that a receiver needs. */
  UNSPECIFIED,
  FORGOTTEN_ID,
  EXPIRED_ATTEMPT,
  LATE_ATTEMPT,
  SUPERSEDED_ATTEMPT,
  MISSING_PREDECESSOR
}
