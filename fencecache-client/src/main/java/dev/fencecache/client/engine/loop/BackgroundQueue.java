package dev.fencecache.client.engine.loop;

import dev.fencecache.core.runtime.NodeContext;
import java.util.ArrayDeque;

/**
 * Runs work that no read waits for, in order and in a small part of each event loop iteration.
 * After a failover a second's commits and invalidations arrive together, and would otherwise delay
 * reads by tens of milliseconds. Confined to the event loop.
 *
 * <p>The unit of cost is one invalidation, about a microsecond.
 */
public final class BackgroundQueue {
  private static final int MIN_COST_PER_ITERATION = 256;

  /**
   * An iteration runs at least this fraction of the queue, which therefore keeps up with any rate.
   */
  private static final int BACKLOG_DIVISOR = 32;

  private record Task(int cost, Runnable action) {}

  private final NodeContext context;
  private final ArrayDeque<Task> tasks = new ArrayDeque<>();
  private final Runnable iterationTask = this::runIteration;
  private long queuedCost;
  private boolean scheduled;

  public BackgroundQueue(NodeContext context) {
    this.context = context;
  }

  /** {@code cost} must be positive. */
  public void addTask(int cost, Runnable action) {
    tasks.add(new Task(cost, action));
    queuedCost += cost;
    if (!scheduled) {
      scheduled = true;
      context.execute(iterationTask);
    }
  }

  public void runAllTasks() {
    runTasks(Long.MAX_VALUE);
  }

  private void runIteration() {
    try {
      runTasks(Math.max(MIN_COST_PER_ITERATION, queuedCost / BACKLOG_DIVISOR));
    } finally {
      scheduled = !tasks.isEmpty();
      if (scheduled) {
        context.schedule(0, iterationTask);
      }
    }
  }

  private void runTasks(long maxCost) {
    for (long cost = 0; cost < maxCost && !tasks.isEmpty(); ) {
      Task task = tasks.remove();
      cost += task.cost();
      queuedCost -= task.cost();
      task.action().run();
    }
  }
}
