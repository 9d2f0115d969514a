package dev.fencecache.client.engine;

import dev.fencecache.client.exception.FenceCacheException;

/** Receives the outcome of one call, exactly once. */
public interface ResultCallback<T> {
  void onResult(T result);

  void onFailure(FenceCacheException error);
}
