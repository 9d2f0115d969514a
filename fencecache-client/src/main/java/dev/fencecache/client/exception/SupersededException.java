package dev.fencecache.client.exception;

/**
 * A row of the transaction has an edit that is later than the transaction's permit. The transaction
 * changed nothing, and never will. To overwrite that edit, draw a new permit.
 */
public final class SupersededException extends FenceCacheException {
  public SupersededException(String message) {
    super(message, /* retrySafe= */ false);
  }
}
