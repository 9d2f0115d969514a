package dev.fencecache.store.state;

import dev.fencecache.core.data.CommitRefusals;
import dev.fencecache.core.data.ErrorCode;
import dev.fencecache.core.data.RequestError;

/**
 * A refusal that is recorded as a request's outcome. In a {@link RequestTable} it is the negation
 * of {@code code:4bits nextPosition:60bits}, where a commit is its positive position.
 */
@SuppressWarnings("EnumOrdinal") // The order is part of the snapshot format.
enum FinalRefusal {
  CONFLICT,
  CANCELLED,
  SUPERSEDED,
  EXPIRED;

  private static final int CODE_SHIFT = 60;

  static FinalRefusal decode(long outcome) {
    return values()[(int) (-outcome >>> CODE_SHIFT)];
  }

  /** Returns the position of a commit, or the one that follows a refusal. */
  static long decodePosition(long outcome) {
    return Math.abs(outcome) & ((1L << CODE_SHIFT) - 1);
  }

  long encode(long position) {
    return -(((long) ordinal() << CODE_SHIFT) | (position + 1));
  }

  RequestError toError() {
    return switch (this) {
      case CONFLICT ->
          RequestError.of(
              ErrorCode.CONFLICT,
              "a row did not have its expected_version when this request was first applied");
      case CANCELLED -> CommitRefusals.CANCELLED;
      case SUPERSEDED -> CommitRefusals.SUPERSEDED_PERMIT;
      case EXPIRED -> CommitRefusals.EXPIRED_PERMIT;
    };
  }
}
