package dev.fencecache.client.exception;

/**
 * A transaction without a permit was repeated after an unknown outcome. It has not committed, and
 * never will. To write its rows, build a new transaction.
 */
public final class CommitCancelledException extends FenceCacheException {
  public CommitCancelledException(String message) {
    super(message, /* retrySafe= */ false);
  }
}
