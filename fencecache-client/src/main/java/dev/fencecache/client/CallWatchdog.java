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

  /** The watchdog's reference to a call, which the call clears when it ends. */
  static final class Entry {
    volatile @Nullable ClientFuture<?> future;
    private final long startedAtNanos = System.nanoTime();
    private final long timeoutNanos;
    private final @Nullable UUID requestId;
    private boolean overdue;

    /** {@code requestId} is that of a commit, and null for any other call. */
    Entry(ClientFuture<?> future, long timeoutNanos, @Nullable UUID requestId) {
      this.future = future;
      this.timeoutNanos = timeoutNanos;
      this.requestId = requestId;
    }
  }

  private final Thread eventLoopThread;
  private final Queue<Entry> newEntries = new ConcurrentLinkedQueue<>();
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

  CallWatchdog(Thread eventLoopThread) {
    this.eventLoopThread = eventLoopThread;
  }

  void addEntry(Entry entry) {
    newEntries.add(entry);
    startChecks();
  }

  private void startChecks() {
    if (!running.get() && !newEntries.isEmpty() && running.compareAndSet(false, true)) {
      try {
        executor.execute(this::runChecks);
      } catch (OutOfMemoryError e) {
        // The call has been submitted and must not fail for this. The next one tries again.
        running.set(false);
      }
    }
  }

  private void runChecks() {
    var entries = new ArrayList<Entry>();
    try {
      for (boolean active = true; active; ) {
        LockSupport.parkNanos(CHECK_INTERVAL_NANOS);
        active = !entries.isEmpty() || !newEntries.isEmpty();
        for (Entry entry; (entry = newEntries.poll()) != null; ) {
          if (entry.future != null) {
            entries.add(entry);
          }
        }
        loopStack = null;
        entries.removeIf(this::checkEntry);
      }
    } finally {
      running.set(false);
      newEntries.addAll(entries);
      startChecks();
    }
  }

  /**
   * Returns whether the call has ended. After a pause of the whole process, the event loop gets one
   * interval to report the cause itself.
   */
  private boolean checkEntry(Entry entry) {
    ClientFuture<?> future = entry.future;
    if (future == null || future.isDone()) {
      return true;
    }
    if (entry.overdue) {
      FenceCacheException error = createError(entry);
      executor.execute(() -> future.completeExceptionally(error));
      return true;
    }
    entry.overdue = System.nanoTime() - entry.startedAtNanos > entry.timeoutNanos;
    return false;
  }

  private FenceCacheException createError(Entry entry) {
    if (loopStack == null) {
      loopStack = new Throwable("stack of thread=" + eventLoopThread.getName());
      loopStack.setStackTrace(eventLoopThread.getStackTrace());
    }
    String message =
        "exceeded timeout_ms=%d: the client's event loop did not end the call; thread=%s has state=%s"
            .formatted(
                TimeUnit.NANOSECONDS.toMillis(entry.timeoutNanos),
                eventLoopThread.getName(),
                eventLoopThread.getState());
    FenceCacheException error =
        entry.requestId == null
            ? new UnavailableException(message)
            : new CommitOutcomeUnknownException(message, entry.requestId);
    error.initCause(loopStack);
    return error;
  }

  private static Thread createThread(Runnable task) {
    var thread = new Thread(null, task, "fencecache-watchdog", 0, false);
    thread.setDaemon(true);
    return thread;
  }
}
