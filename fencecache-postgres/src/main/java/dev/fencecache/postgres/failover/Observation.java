package dev.fencecache.postgres.failover;

import dev.fencecache.core.runtime.ClockReading;
import org.jspecify.annotations.Nullable;

/** The result of one poll of an instance. */
public sealed interface Observation {
  /** Returns the time from before the poll's request, so that a delay only ages the result. */
  ClockReading startedAt();

  /**
   * The server answered.
   *
   * @param primary null for a standby, and for a server whose schema is missing, outdated or locked
   * @param needsConfirmation whether its triggers are known to refuse writes
   */
  record Reply(
      ClockReading startedAt,
      ServerStatus status,
      @Nullable PrimaryStatus primary,
      boolean needsConfirmation)
      implements Observation {}

  /**
   * The poll failed.
   *
   * @param isTimeout whether the server was silent, and so may still be running
   */
  record Failure(ClockReading startedAt, String detail, boolean isTimeout) implements Observation {}
}
