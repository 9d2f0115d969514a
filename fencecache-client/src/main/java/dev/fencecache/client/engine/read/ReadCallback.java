package dev.fencecache.client.engine.read;

import dev.fencecache.client.exception.FenceCacheException;
import dev.fencecache.core.data.Answer;

/** Receives the outcome of one read, exactly once. */
public interface ReadCallback {
  /**
   * Receives an answer that passed the freshness rule. Its value is shared and must not be
   * modified.
   *
   * @param ageNanos the answer reflects every write committed longer ago than this
   */
  public void onAnswer(Answer answer, long ageNanos);

  /** Returns whether the caller blocks until the outcome, and so adds no read to a batch. */
  public default boolean isAwaited() {
    return false;
  }

  public void onFailure(FenceCacheException error);
}
