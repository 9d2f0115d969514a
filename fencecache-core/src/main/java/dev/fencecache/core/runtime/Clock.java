package dev.fencecache.core.runtime;

/** The only source of time for state machines. Thread-safe. */
public interface Clock {
  /** Returns monotonic time. Only differences are meaningful, and it can stop during suspend. */
  long readNanos();

  /** Returns milliseconds since the epoch. It can step in either direction. */
  long readWallMillis();
}
