package dev.fencecache.gateway.command;

import dev.fencecache.core.data.RequestId;
import java.util.List;

/**
 * A commit whose connection ended before its reply was confirmed, or with {@code status} {@code
 * LEADING} may have. It has no caller's request id, unless {@code status} is {@code OVERLOADED}.
 *
 * @param versions the version condition of each write, or empty if the outcome is unknown
 */
public record LostReply(
    long fingerprint,
    ResendPolicy policy,
    RequestId requestId,
    List<Long> versions,
    List<Long> keyHashes,
    Status status) {
  /** The ordinals are part of the wire format. */
  public enum Status {
    /** The connection was reset, or ended with unanswered requests. */
    INTERRUPTED,
    /** The connection was closed after all replies, so only a proxy can have dropped this one. */
    CLOSED,
    /** An earlier report is withdrawn. */
    CONFIRMED,
    /** The reply was {@code OVERLOADED}, and a later write overtook the commit. Has only an id. */
    OVERLOADED,
    /** The commit began a connection, so it can be a resend whose first copy has yet to arrive. */
    LEADING
  }
}
