package dev.fencecache.client.exception;

/** No answer could be proven fresh enough before the timeout. A retry is safe. */
public final class FreshnessUnprovenException extends FenceCacheException {
  public FreshnessUnprovenException(String message) {
    super(message, /* retrySafe= */ true);
  }
}
