package dev.fencecache.core.message;

import dev.fencecache.core.runtime.Permission;

/**
 * An immutable protocol message. A request and its reply share a {@code callId}, which the sender
 * chooses and never reuses.
 */
public interface Message {
  /**
   * Returns the permission needed to send this message to a listener; the transport enforces it.
   */
  default Permission getRequiredPermission() {
    return Permission.NODE;
  }

  /** Returns the call that this message belongs to, or 0 for a one-way message. */
  default long callId() {
    return 0;
  }
}
