package dev.fencecache.core.runtime;

/** A scheduled task. Confined to its event loop. */
public interface Timer {
  /** Prevents any further run of the task. Idempotent. */
  void cancel();
}
