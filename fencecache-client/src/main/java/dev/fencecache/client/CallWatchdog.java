package dev.fencecache.client;

import dev.fencecache.client.exception.CommitOutcomeUnknownException;
import dev.fencecache.client.exception.FenceCacheException;
import dev.fencecache.client.exception.UnavailableException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * Fails the calls that the event loop has not ended by their timeout, because it is blocked or has
 * stopped. It has a thread only while calls are in progress. Thread-safe.
 */
final class CallWatchdog {
  private static final long CHECK_INTERVAL_NANOS = Duration.ofMillis(50).toNanos();

  private final Thread eventLoopThread;
  private final Queue<CallLog> newLogs = new ConcurrentLinkedQueue<>();
  private volatile @Nullable CallLog currentLog;
  private final AtomicBoolean running = new AtomicBoolean();

  // Unbounded, because failing a future runs the application's dependent actions, which can block.
  private final Executor executor =
      new ThreadPoolExecutor(
          0,
          Integer.MAX_VALUE,
          CHECK_INTERVAL_NANOS,
          TimeUnit.NANOSECONDS,
          new SynchronousQueue<>(),
          CallWatchdog::createThread);

  // Captured at most once per check.
  private @Nullable Throwable loopStack;
  private String loopDescription = "";

  CallWatchdog(Thread eventLoopThread) {
    this.eventLoopThread = eventLoopThread;
  }

  /** {@code requestId} is that of a commit, and null for any other call. */
  void addCall(ClientFuture<?> future, long timeoutNanos, @Nullable UUID requestId) {
    future.timeoutNanos = timeoutNanos;
    future.startedAtNanos = System.nanoTime();
    future.requestId = requestId;
    CallLog log = currentLog;
    if (log == null || !log.tryAddCall(future)) {
      log = new CallLog();
      log.tryAddCall(future);
      newLogs.add(log);
      currentLog = log;
    }
    startChecks();
  }

  private void startChecks() {
    if (!running.get() && !newLogs.isEmpty() && running.compareAndSet(false, true)) {
      try {
        executor.execute(this::runChecks);
      } catch (OutOfMemoryError e) {
        // The call has been submitted and must not fail for this. The next one tries again.
        running.set(false);
      }
    }
  }

  private void runChecks() {
    var logs = new ArrayList<CallLog>();
    try {
      for (boolean active = true; active; ) {
        LockSupport.parkNanos(CHECK_INTERVAL_NANOS);
        for (CallLog log; (log = newLogs.poll()) != null; ) {
          logs.add(log);
        }
        active = !logs.isEmpty();
        loopStack = null;
        logs.removeIf(log -> log.endCalls(this::checkCall));
      }
    } finally {
      running.set(false);
      newLogs.addAll(logs);
      startChecks();
    }
  }

  /**
   * Returns whether the call has ended. After a pause of the whole process, the event loop gets one
   * interval to report the cause itself.
   */
  private boolean checkCall(ClientFuture<?> future) {
    if (future.isDone()) {
      return true;
    }
    if (future.overdue) {
      FenceCacheException error = createError(future);
      executor.execute(() -> future.completeExceptionally(error));
      return true;
    }
    future.overdue = System.nanoTime() - future.startedAtNanos > future.timeoutNanos;
    return false;
  }

  private FenceCacheException createError(ClientFuture<?> future) {
    if (loopStack == null) {
      loopStack = new Throwable("stack of thread=" + eventLoopThread.getName());
      loopStack.setStackTrace(eventLoopThread.getStackTrace());
      loopDescription =
          "thread=" + eventLoopThread.getName() + " has state=" + eventLoopThread.getState();
    }
    String message =
        "exceeded timeout_ms="
            + TimeUnit.NANOSECONDS.toMillis(future.timeoutNanos)
            + ": the client's event loop did not end the call; "
            + loopDescription;
    FenceCacheException error =
        future.requestId == null
            ? new UnavailableException(message)
            : new CommitOutcomeUnknownException(message, future.requestId);
    error.initCause(loopStack);
    return error;
  }

  private static Thread createThread(Runnable task) {
    var thread = new Thread(null, task, "fencecache-watchdog", 0, false);
    thread.setDaemon(true);
    return thread;
  }
}
