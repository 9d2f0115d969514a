package dev.fencecache.client.exception;

import dev.fencecache.core.data.ErrorCode;

/**
 * The request is invalid, unsupported or not permitted. Nothing changed, and a retry fails in the
 * same way.
 */
public final class RequestRejectedException extends FenceCacheException {
  private final ErrorCode code;

  public RequestRejectedException(ErrorCode code, String message) {
    super(message, /* retrySafe= */ false);
    this.code = code;
  }

  /** Returns {@code INVALID_REQUEST}, {@code UNSUPPORTED} or {@code PERMISSION_DENIED}. */
  public ErrorCode getCode() {
    return code;
  }
}
