package dev.fencecache.core.data;

/** What a transaction's request id stands for. The order is part of the wire format. */
public enum RequestKind {
  /** An id that the client generated for one call. The write is ordered when it is applied. */
  GENERATED,

  /** A {@link Permit}, whose number orders the write. */
  PERMIT,

  /**
   * A generated id that its caller repeats. The database returns the recorded outcome, or else
   * records {@link CommitRefusals#CANCELLED}. It writes no row.
   */
  OUTCOME_QUERY
}
