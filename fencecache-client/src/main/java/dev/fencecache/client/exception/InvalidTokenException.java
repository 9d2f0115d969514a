package dev.fencecache.client.exception;

/**
 * The token is malformed or names a position that the primary never handed out. Discard it and open
 * a new session.
 */
public final class InvalidTokenException extends FenceCacheException {
  public InvalidTokenException(String message) {
    super(message, /* retrySafe= */ false);
  }
}
