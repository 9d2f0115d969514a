package dev.fencecache.store.raft;

import java.io.IOException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/** Runs a member's blocking work. Any failure before {@link #close} is fatal. Thread-safe. */
final class BackgroundTasks implements AutoCloseable {
  /** Blocking work that ends when its thread is interrupted. */
  interface Task {
    void run() throws IOException, InterruptedException;
  }

  private final ExecutorService executor =
      Executors.newThreadPerTaskExecutor(Thread.ofPlatform().name("store-", 1).daemon().factory());
  private final Consumer<Throwable> fatalErrorHandler;
  private final AtomicBoolean stopping = new AtomicBoolean();

  BackgroundTasks(Consumer<Throwable> fatalErrorHandler) {
    this.fatalErrorHandler = fatalErrorHandler;
  }

  /** Runs {@code task} on a thread of its own. */
  void startTask(Task task) {
    try {
      executor.execute(
          () -> {
            try {
              task.run();
            } catch (IOException | InterruptedException | RuntimeException | Error e) {
              reportFatalError(e);
            }
          });
    } catch (RejectedExecutionException e) {
      reportFatalError(e);
    }
  }

  /** Passes the first failure to the handler, unless the member is being closed. */
  void reportFatalError(Throwable error) {
    if (stopping.compareAndSet(false, true)) {
      fatalErrorHandler.accept(error);
    }
  }

  /** Returns whether the member has failed or is being closed. */
  boolean isStopping() {
    return stopping.get();
  }

  /** Interrupts the tasks and waits for them. */
  @Override
  public void close() {
    stopping.set(true);
    try {
      // Ratis swallows an interrupt that arrives while it updates the commit index.
      do {
        executor.shutdownNow();
      } while (!executor.awaitTermination(100, TimeUnit.MILLISECONDS));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
