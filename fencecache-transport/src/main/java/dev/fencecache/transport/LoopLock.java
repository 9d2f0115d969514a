package dev.fencecache.transport;

import io.netty.channel.IoHandlerContext;
import io.netty.util.concurrent.ThreadAwareExecutor;
import java.util.concurrent.Semaphore;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Guards all state of an event loop. The loop's thread holds the lock except while it sleeps, when
 * another thread may take it.
 */
final class LoopLock {
  private final Semaphore permit = new Semaphore(0);
  private volatile @Nullable Thread loopThread;

  // Confined to the loop's thread.
  private boolean asleep;

  void setLoopThread(Thread thread) {
    loopThread = thread;
  }

  /** Takes the lock for another thread than the loop's, if it is free. */
  boolean tryLock() {
    return !permit.hasQueuedThreads() && permit.tryAcquire();
  }

  void unlock() {
    permit.release();
  }

  /** Releases the lock on the loop's thread. */
  void startSleep() {
    asleep = true;
    permit.release();
  }

  /** Takes the lock back on the loop's thread, unless that holds it. */
  void endSleep() {
    if (asleep) {
      asleep = false;
      permit.acquireUninterruptibly();
    }
  }

  /** Wraps {@code context}, through which Netty reads the timers after {@link #startSleep}. */
  IoHandlerContext guardContext(IoHandlerContext context) {
    return new IoHandlerContext() {
      @Override
      public boolean canBlock() {
        return callLocked(() -> context.canBlock() ? 1 : 0) == 1;
      }

      @Override
      public long delayNanos(long nowNanos) {
        return callLocked(() -> context.delayNanos(nowNanos));
      }

      @Override
      public long deadlineNanos() {
        return callLocked(context::deadlineNanos);
      }
    };
  }

  /**
   * Wraps {@code executor} so that Netty changes its registrations only on the loop's thread, which
   * reads them before {@link #endSleep}.
   */
  ThreadAwareExecutor guardExecutor(ThreadAwareExecutor executor) {
    return new ThreadAwareExecutor() {
      @Override
      public boolean isExecutorThread(Thread thread) {
        return thread.equals(loopThread);
      }

      @Override
      public void execute(Runnable task) {
        executor.execute(task);
      }
    };
  }

  private long callLocked(LongSupplier query) {
    if (!asleep) {
      return query.getAsLong();
    }
    endSleep();
    long result = query.getAsLong();
    startSleep();
    return result;
  }
}
