package dev.fencecache.postgres.jdbc;

import java.sql.Connection;
import java.time.Duration;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a task ends by itself or by its timeout. The driver's own timeouts do not cover
 * name resolution or a blocked send, and start again for each attempt to log in. Thread-safe.
 */
final class TaskDeadline {
  private static final ScheduledThreadPoolExecutor TIMERS =
      new ScheduledThreadPoolExecutor(
          1, Thread.ofPlatform().daemon().name("postgres-deadlines").factory());

  static {
    TIMERS.setRemoveOnCancelPolicy(true);
    // A timer that becomes the earliest wakes the thread, which would happen for nearly every task.
    var _ = TIMERS.scheduleWithFixedDelay(() -> {}, 1, 1, TimeUnit.SECONDS);
  }

  private final Future<?> timer;
  private @Nullable Connection connection;
  private boolean isExpired;
  private boolean isCanceled;

  /** {@code expiryHandler} receives the task's connection, or null if the task will never start. */
  TaskDeadline(Duration timeout, Consumer<@Nullable Connection> expiryHandler) {
    timer =
        TIMERS.schedule(() -> expireTask(expiryHandler), timeout.toNanos(), TimeUnit.NANOSECONDS);
  }

  /** Returns whether the task may run on {@code taskConnection}. */
  synchronized boolean tryStart(Connection taskConnection) {
    connection = taskConnection;
    return !isExpired;
  }

  /** Returns false if the timeout has already been reported. Idempotent. */
  synchronized boolean tryCancel() {
    isCanceled = true;
    timer.cancel(false);
    return !isExpired;
  }

  private synchronized void expireTask(Consumer<@Nullable Connection> expiryHandler) {
    if (!isCanceled) {
      isExpired = true;
      expiryHandler.accept(connection);
    }
  }
}
