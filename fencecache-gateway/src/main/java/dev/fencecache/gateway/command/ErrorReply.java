package dev.fencecache.gateway.command;

import dev.fencecache.client.exception.FenceCacheException;
import dev.fencecache.client.exception.OverloadedException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * A failure as both protocols report it.
 *
 * @param retryAfter null unless the kind is {@link ErrorKind#OVERLOADED}
 */
public record ErrorReply(ErrorKind kind, String message, @Nullable Duration retryAfter) {
  public static ErrorReply of(FenceCacheException error) {
    return new ErrorReply(
        ErrorKind.of(error),
        String.valueOf(error.getMessage()),
        error instanceof OverloadedException overload ? overload.getRetryAfter() : null);
  }
}
