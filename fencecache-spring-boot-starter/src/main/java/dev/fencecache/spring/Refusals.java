package dev.fencecache.spring;

import dev.fencecache.client.exception.FenceCacheException;
import org.jspecify.annotations.Nullable;

/** Finds the client's errors behind those of futures, servlets and applications. */
final class Refusals {
  private Refusals() {}

  /** Returns the first of {@code error} and its causes that is the client's, if any. */
  static @Nullable FenceCacheException findRefusal(Throwable error) {
    for (Throwable cause = error; cause != null; cause = cause.getCause()) {
      if (cause instanceof FenceCacheException refusal) {
        return refusal;
      }
    }
    return null;
  }
}
