package dev.fencecache.core.data;

/**
 * Why a request failed. After any code but {@link #INDETERMINATE}, this attempt changed nothing.
 * The order is part of the wire format.
 */
public enum ErrorCode {
  /** Refused by admission control or a full queue. */
  OVERLOADED,
  /** The node is starting, draining, or cut off from what it needs. */
  UNAVAILABLE,
  /** The request needs the primary, and this node is not the primary. */
  NOT_PRIMARY,
  /** The source has not reached the request's floor. */
  BEHIND,
  /** The request's {@code historyId} differs from the node's. */
  HISTORY_MISMATCH,
  /** The requested outbox range is no longer retained. */
  TRUNCATED,
  /** A write's {@code expectedVersion} did not match. */
  CONFLICT,
  /** The transaction may or may not commit. A retry with the same request id is safe. */
  INDETERMINATE,
  /** The request is malformed or exceeds a limit. */
  INVALID_REQUEST,
  /** The connection's credential does not permit the request. */
  PERMISSION_DENIED,
  /** The node or its database does not implement the request. */
  UNSUPPORTED,
  /** No node can serve the key's table until it is repaired, so a prompt retry is useless. */
  NOT_SERVED,

  /** A row has a later edit than the write's permit. No attempt under that permit commits. */
  SUPERSEDED,

  /** The permit is too old to tell whether an earlier attempt committed. No later one does. */
  EXPIRED,

  /** No attempt under the request id has committed, and none will. */
  CANCELLED
}
