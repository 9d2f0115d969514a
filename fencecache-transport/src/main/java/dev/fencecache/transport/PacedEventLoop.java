package dev.fencecache.transport;

import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.channel.epoll.AbstractEpollStreamChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.RejectedExecutionHandlers;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * An event loop that can poll its sockets at a fixed interval while events arrive faster than that,
 * like a network card's interrupt moderation. Where processes share cores, a wake-up costs many
 * times more than a message, because it starts with cold CPU caches.
 */
final class PacedEventLoop extends SingleThreadIoEventLoop {
  /** Tasks yield to socket reads and flushes after this long; Netty's default is a second. */
  private static final int TASK_QUANTUM_MILLIS = 1;

  private @Nullable PollPacer pacer;
  private Runnable flushTask = () -> {};

  // The thread in tryRunInline. No other thread can read a value that equals itself.
  private @Nullable Thread inlineThread;

  PacedEventLoop() {
    super(
        null,
        new DefaultThreadFactory("fencecache-loop", true),
        Sockets::createIoHandler,
        Integer.MAX_VALUE,
        RejectedExecutionHandlers.reject(),
        TASK_QUANTUM_MILLIS);
  }

  /** Sets the task that ends each iteration. Call it before the loop's first use. */
  void setFlushTask(Runnable task) {
    flushTask = task;
  }

  /** See {@link DirectReadIoHandler#setReader}. */
  void setDirectReader(AbstractEpollStreamChannel channel, BooleanSupplier reader) {
    ((DirectReadIoHandler) ioHandler()).setReader(channel.fd(), reader);
  }

  /** Requires epoll. */
  SharedMemoryPoller getSharedMemoryPoller() {
    return ((DirectReadIoHandler) ioHandler()).getPoller();
  }

  /**
   * Runs {@code task} and the flush task on the calling thread, if the loop is asleep.
   *
   * @param wakeupExecutor runs a task on this loop, or discards it after the shutdown
   */
  boolean tryRunInline(Runnable task, Executor wakeupExecutor) {
    if (inEventLoop()
        || !(ioHandler() instanceof DirectReadIoHandler handler)
        || !handler.getLoopLock().tryLock()) {
      return false;
    }
    long deadlineNanos = nextScheduledTaskDeadlineNanos();
    inlineThread = Thread.currentThread();
    try {
      task.run();
      flushTask.run();
    } finally {
      boolean wakeupNeeded = hasTasks() || nextScheduledTaskDeadlineNanos() != deadlineNanos;
      inlineThread = null;
      handler.getLoopLock().unlock();
      if (wakeupNeeded) {
        wakeupExecutor.execute(flushTask);
      }
    }
    return true;
  }

  @Override
  public boolean inEventLoop(Thread thread) {
    return super.inEventLoop(thread) || thread.equals(inlineThread);
  }

  @Override
  protected void afterRunningAllTasks() {
    super.afterRunningAllTasks();
    flushTask.run();
  }

  void enablePacing(Duration interval, double minEventsPerPoll) {
    pacer = new PollPacer(interval.toNanos(), minEventsPerPoll, System.nanoTime());
  }

  @Override
  protected int runIo() {
    PollPacer current = pacer;
    if (current == null) {
      return super.runIo();
    }
    if (ioHandler() instanceof DirectReadIoHandler handler) {
      handler.getPoller().setPaced(current.isPacing());
    }
    LockSupport.parkNanos(current.computeDelayNanos(System.nanoTime()));
    long polledAtNanos = System.nanoTime();
    int eventCount = super.runIo();
    current.recordPoll(polledAtNanos, eventCount);
    return eventCount;
  }
}
