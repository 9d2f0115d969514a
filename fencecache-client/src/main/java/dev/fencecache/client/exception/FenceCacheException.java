package dev.fencecache.client.exception;

import org.jspecify.annotations.Nullable;

/** A read or commit that produced no result. It never means "no such row". */
public abstract sealed class FenceCacheException extends RuntimeException
    permits CommitCancelledException,
        CommitOutcomeUnknownException,
        FreshnessUnprovenException,
        HistoryChangedException,
        InvalidTokenException,
        OverloadedException,
        PermitExpiredException,
        RequestRejectedException,
        SupersededException,
        UnavailableException,
        VersionConflictException {
  // Null only while the superclass constructor runs.
  private final @Nullable Boolean retrySafe;

  FenceCacheException(String message, boolean retrySafe) {
    super(message);
    this.retrySafe = retrySafe;
  }

  /**
   * Returns whether the call changed nothing and can succeed if it is repeated unchanged. If false,
   * the subclass says what to do instead.
   */
  public boolean isRetrySafe() {
    return Boolean.TRUE.equals(retrySafe);
  }

  /**
   * Records no stack trace at construction, where it would show only the event loop and make each
   * refusal expensive. A blocking call records its caller's stack before it throws.
   */
  @Override
  public synchronized Throwable fillInStackTrace() {
    return retrySafe == null ? this : super.fillInStackTrace();
  }
}
