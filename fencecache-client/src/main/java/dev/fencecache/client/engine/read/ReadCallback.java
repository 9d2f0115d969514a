package dev.fencecache.client.engine.read;

import dev.fencecache.client.engine.freshness.FreshAnswer;
import dev.fencecache.client.exception.FenceCacheException;

/** Receives the outcome of one read, exactly once. */
public interface ReadCallback {
  void onAnswer(FreshAnswer answer);

  void onFailure(FenceCacheException error);
}
