package dev.fencecache.postgres;

import java.util.concurrent.Semaphore;

/**
 * Limits an origin's concurrent reads that lock every partition of a table, so that they leave room
 * in PostgreSQL's lock table. Thread-safe.
 */
final class LockTableShare {
  /** About as many as the connections for reads, so a higher limit has no effect. */
  private static final int PERMIT_COUNT = 12;

  private final Semaphore permits = new Semaphore(PERMIT_COUNT, /* fair= */ true);

  /**
   * Waits until a statement may run, and returns the action that must follow it.
   *
   * @param slotCount its table's {@code fencecache.count_lock_slots}
   */
  Runnable acquireSlot(long slotCount) {
    if (slotCount >= PERMIT_COUNT) {
      return () -> {};
    }
    int permitCount = (int) Math.ceilDiv(PERMIT_COUNT, slotCount);
    permits.acquireUninterruptibly(permitCount);
    return () -> permits.release(permitCount);
  }

  boolean hasWaitingStatement() {
    return permits.hasQueuedThreads();
  }
}
