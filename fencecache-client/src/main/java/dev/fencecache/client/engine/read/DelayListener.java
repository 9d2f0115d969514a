package dev.fencecache.client.engine.read;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Follows a batch that is still incomplete at a given time. It is called on the event loop. */
public interface DelayListener {
  /** Returns the time from which the batch counts as delayed. */
  long getDelayedAtNanos();

  /**
   * Receives the outcomes so far, and then each later one until the batch is complete.
   *
   * @param outcomes valid only during the call, and null for a key whose read is in progress
   * @param startIndex the index of the first outcome's key in the batch
   */
  void onDelay(List<@Nullable ReadOutcome> outcomes, int startIndex);
}
