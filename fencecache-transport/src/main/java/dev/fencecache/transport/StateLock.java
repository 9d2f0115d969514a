package dev.fencecache.transport;

import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Supplier;

/**
 * The read-write lock of an {@link EventLoopPool}. It spins before it blocks, because most events
 * take less time than waking a thread. Thread-safe.
 */
final class StateLock {
  private static final int MAX_SPIN_COUNT = 1000;

  private final ReentrantReadWriteLock lock = new ReentrantReadWriteLock();

  void runShared(Runnable task) {
    for (int count = 0; count < MAX_SPIN_COUNT && lock.isWriteLocked(); count++) {
      Thread.onSpinWait();
    }
    lock.readLock().lock();
    try {
      task.run();
    } finally {
      lock.readLock().unlock();
    }
  }

  void runExclusively(Runnable task) {
    lockExclusively();
    try {
      task.run();
    } finally {
      lock.writeLock().unlock();
    }
  }

  <T> T callExclusively(Supplier<T> supplier) {
    lockExclusively();
    try {
      return supplier.get();
    } finally {
      lock.writeLock().unlock();
    }
  }

  private void lockExclusively() {
    for (int count = 0; count < MAX_SPIN_COUNT; count++) {
      if (lock.writeLock().tryLock()) {
        return;
      }
      Thread.onSpinWait();
    }
    // A blocked writer keeps new readers out, so reads cannot starve invalidations.
    lock.writeLock().lock();
  }
}
