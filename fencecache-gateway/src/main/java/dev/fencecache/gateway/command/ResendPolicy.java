package dev.fencecache.gateway.command;

import java.util.Locale;

/**
 * What a caller's library does with the commands that are unanswered when it loses a connection.
 * The ordinals are part of the wire format.
 */
public enum ResendPolicy {
  /** May resend them on any connection. */
  UNKNOWN,
  NEVER,
  /** Resends them first on a new connection, and reads all replies before it sends again. */
  SYNCHRONOUS,
  /** Resends them first on a new connection, and sends without waiting for replies. */
  MULTIPLEXED;

  /** Returns the policy for a {@code CLIENT SETINFO LIB-NAME}, such as {@code Lettuce(suffix)}. */
  public static ResendPolicy ofLibrary(String libraryName) {
    return switch (libraryName.toLowerCase(Locale.ROOT).split("\\(", 2)[0]) {
      case "lettuce", "ioredis" -> MULTIPLEXED;
      case "redis-py" -> SYNCHRONOUS;
      case "jedis", "node-redis" -> NEVER;
      default -> UNKNOWN;
    };
  }
}
