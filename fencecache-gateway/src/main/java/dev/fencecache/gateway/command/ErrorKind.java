package dev.fencecache.gateway.command;

import dev.fencecache.client.exception.CommitCancelledException;
import dev.fencecache.client.exception.CommitOutcomeUnknownException;
import dev.fencecache.client.exception.FenceCacheException;
import dev.fencecache.client.exception.FreshnessUnprovenException;
import dev.fencecache.client.exception.HistoryChangedException;
import dev.fencecache.client.exception.InvalidTokenException;
import dev.fencecache.client.exception.OverloadedException;
import dev.fencecache.client.exception.PermitExpiredException;
import dev.fencecache.client.exception.RequestRejectedException;
import dev.fencecache.client.exception.SupersededException;
import dev.fencecache.client.exception.UnavailableException;
import dev.fencecache.client.exception.VersionConflictException;
import java.util.UUID;

/** The name of a failure in both protocols: a RESP error's prefix and an HTTP error's code. */
public enum ErrorKind {
  OVERLOADED,
  UNAVAILABLE,
  INDETERMINATE,
  CONFLICT,
  SUPERSEDED,
  EXPIRED,
  HISTORYCHANGED,
  BADTOKEN,
  REJECTED;

  private static final UUID NO_REQUEST_ID = new UUID(0, 0);

  /** Returns the text of {@code error} that follows its kind in a reply. */
  public static String formatMessage(FenceCacheException error) {
    return String.valueOf(
        (error.getCause() instanceof UnrepeatableCommitException cause ? cause : error)
            .getMessage());
  }

  /** Returns an {@code INDETERMINATE} whose reply names no request id to repeat. */
  static FenceCacheException createUnknownOutcomeWithoutId(String message) {
    var error = new CommitOutcomeUnknownException(message, NO_REQUEST_ID);
    error.initCause(new UnrepeatableCommitException(message));
    return error;
  }

  public static ErrorKind of(FenceCacheException error) {
    return switch (error) {
      case OverloadedException _ -> OVERLOADED;
      case UnavailableException _, FreshnessUnprovenException _ -> UNAVAILABLE;
      case CommitOutcomeUnknownException _ -> INDETERMINATE;
      case VersionConflictException _ -> CONFLICT;
      case SupersededException _ -> SUPERSEDED;
      case PermitExpiredException _ -> EXPIRED;
      case HistoryChangedException _ -> HISTORYCHANGED;
      case InvalidTokenException _ -> BADTOKEN;
      case RequestRejectedException _, CommitCancelledException _ -> REJECTED;
    };
  }

  private static final class UnrepeatableCommitException extends Exception {
    private static final long serialVersionUID = 1;

    UnrepeatableCommitException(String message) {
      super(message, null, /* enableSuppression= */ false, /* writableStackTrace= */ false);
    }
  }
}
