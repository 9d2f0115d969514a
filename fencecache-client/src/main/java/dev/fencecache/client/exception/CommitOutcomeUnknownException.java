package dev.fencecache.client.exception;

import java.util.UUID;

/**
 * The transaction may or may not commit. Repeating the writes in a new transaction could commit
 * them twice. To learn the outcome, commit the same transaction again.
 */
public final class CommitOutcomeUnknownException extends FenceCacheException {
  private final UUID requestId;

  public CommitOutcomeUnknownException(String message, UUID requestId) {
    super("outcome of request_id=" + requestId + " is unknown: " + message, /* retrySafe= */ false);
    this.requestId = requestId;
  }

  /** Returns the id under which the transaction commits at most once. */
  public UUID getRequestId() {
    return requestId;
  }
}
