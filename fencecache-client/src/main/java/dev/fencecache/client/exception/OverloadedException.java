package dev.fencecache.client.exception;

import java.time.Duration;

/** The call was refused for lack of capacity. A retry is safe after {@link #getRetryAfter}. */
public final class OverloadedException extends FenceCacheException {
  private final Duration retryAfter;

  public OverloadedException(String message, Duration retryAfter) {
    super(message, /* retrySafe= */ true);
    this.retryAfter = retryAfter;
  }

  /** Returns how long the caller should wait before it retries. */
  public Duration getRetryAfter() {
    return retryAfter;
  }
}
