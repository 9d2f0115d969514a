package dev.fencecache.client.engine.operation;

import dev.fencecache.client.exception.FenceCacheException;

/** Receives the outcome of one call, exactly once. */
public interface ResultCallback<T> {
  public void onResult(T result);

  public void onFailure(FenceCacheException error);
}
