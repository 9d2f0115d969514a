package dev.fencecache.client.engine.read;

import dev.fencecache.client.engine.freshness.FreshAnswer;
import dev.fencecache.client.exception.FenceCacheException;

/** Receives the outcome of one read, exactly once. */
public interface ReadCallback {
  /** Runs on the event loop if the read gets there, before its outcome. */
  default void onStart() {}

  /** Returns false once the outcome would be ignored. Runs on the event loop. */
  default boolean isAwaited() {
    return true;
  }

  void onAnswer(FreshAnswer answer);

  void onFailure(FenceCacheException error);
}
