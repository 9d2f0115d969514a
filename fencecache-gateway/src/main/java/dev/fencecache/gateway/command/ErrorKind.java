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
}
