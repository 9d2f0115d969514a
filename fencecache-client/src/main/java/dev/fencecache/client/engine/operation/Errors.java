package dev.fencecache.client.engine.operation;

import dev.fencecache.client.exception.CommitCancelledException;
import dev.fencecache.client.exception.FenceCacheException;
import dev.fencecache.client.exception.FreshnessUnprovenException;
import dev.fencecache.client.exception.OverloadedException;
import dev.fencecache.client.exception.PermitExpiredException;
import dev.fencecache.client.exception.RequestRejectedException;
import dev.fencecache.client.exception.SupersededException;
import dev.fencecache.client.exception.VersionConflictException;
import dev.fencecache.core.data.RequestError;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Translates the errors that nodes send. */
public final class Errors {
  private static final int DEFAULT_RETRY_AFTER_MILLIS = 25;

  private Errors() {}

  /** Returns the exception for an error that ends a call, or null if the client should retry. */
  public static @Nullable FenceCacheException toFinalException(RequestError error) {
    return switch (error.code()) {
      case OVERLOADED ->
          new OverloadedException(
              error.detail(),
              Duration.ofMillis(
                  error.retryAfterMillis() > 0
                      ? error.retryAfterMillis()
                      : DEFAULT_RETRY_AFTER_MILLIS));
      case NOT_SERVED -> new FreshnessUnprovenException(error.detail());
      case CONFLICT -> new VersionConflictException(error.detail());
      case SUPERSEDED -> new SupersededException(error.detail());
      case EXPIRED -> new PermitExpiredException(error.detail());
      case CANCELLED -> new CommitCancelledException(error.detail());
      case INVALID_REQUEST, PERMISSION_DENIED, UNSUPPORTED ->
          new RequestRejectedException(error.code(), error.detail());
      default -> null;
    };
  }
}
