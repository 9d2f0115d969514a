package dev.fencecache.client.exception;

/**
 * A conditional write found another version, and the transaction changed nothing. Read the row
 * again and build a new transaction.
 */
public final class VersionConflictException extends FenceCacheException {
  public VersionConflictException(String message) {
    super(message, /* retrySafe= */ false);
  }
}
