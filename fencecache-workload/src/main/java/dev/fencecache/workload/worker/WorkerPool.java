package dev.fencecache.workload.worker;

import dev.fencecache.workload.format.Workload;
import dev.fencecache.workload.log.Outcome;
import java.io.Closeable;
import java.io.IOException;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;

/**
 * Threads that stand for pre-forked workers. Each runs one request at a time on its own connection,
 * and requests wait in one queue for a free worker. Thread-safe.
 *
 * @param <C> a worker's connection
 */
public final class WorkerPool<C extends Closeable> {
  /** Opens a worker's connection. */
  public interface Connector<C> {
    C openConnection() throws IOException;
  }

  /** The blocking calls of one request. */
  public interface Task<C> {
    void runRequest(C connection) throws IOException;
  }

  private record QueuedTask<C>(
      long queuedAtNanos, Task<C> task, Consumer<Outcome> failureHandler) {}

  private final BlockingQueue<QueuedTask<C>> queue = new LinkedBlockingQueue<>();
  private final Connector<C> connector;
  private final long timeoutNanos;
  private final int requestsPerWorker;

  /** Starts the share of its host's workers that the client {@code clientIndex} has. */
  public WorkerPool(Workload workload, int clientIndex, Connector<C> connector) {
    this.connector = connector;
    timeoutNanos = workload.getTimeout().toNanos();
    requestsPerWorker = workload.topology().requestsPerWorker();
    for (int index = 0; index < workload.topology().countWorkers(clientIndex); index++) {
      Thread.ofPlatform().daemon().name("worker-" + index).start(this::runWorkers);
    }
  }

  /**
   * Queues {@code task}. If it waits beyond the timeout or its connection fails, {@code
   * failureHandler} gets {@code TIMEOUT} or {@code UNAVAILABLE}.
   */
  public void submitTask(Task<C> task, Consumer<Outcome> failureHandler) {
    queue.add(new QueuedTask<>(System.nanoTime(), task, failureHandler));
  }

  /** Each new worker connects within its first request, as a new process does. */
  private void runWorkers() {
    while (true) {
      QueuedTask<C> current = takeTask();
      try (C connection = connector.openConnection()) {
        for (int count = 1; ; count++) {
          current.task().runRequest(connection);
          current = null;
          if (count == requestsPerWorker) {
            break;
          }
          current = takeTask();
        }
      } catch (IOException e) {
        if (current != null) {
          current.failureHandler().accept(Outcome.UNAVAILABLE);
        }
      }
    }
  }

  private QueuedTask<C> takeTask() {
    try {
      while (true) {
        QueuedTask<C> next = queue.take();
        if (System.nanoTime() - next.queuedAtNanos() < timeoutNanos) {
          return next;
        }
        next.failureHandler().accept(Outcome.TIMEOUT);
      }
    } catch (InterruptedException e) {
      throw new IllegalStateException("a worker was interrupted", e);
    }
  }
}
