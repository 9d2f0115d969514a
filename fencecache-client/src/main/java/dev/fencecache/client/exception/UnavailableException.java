package dev.fencecache.client.exception;

/**
 * The nodes that the call needs did not serve it before the timeout, or the client is closed.
 * Nothing changed, so a retry is safe.
 */
public final class UnavailableException extends FenceCacheException {
  public UnavailableException(String message) {
    super(message, /* retrySafe= */ true);
  }
}
