package dev.fencecache.postgres;

import java.util.ArrayDeque;

/** Starts tasks in order, while fewer than a limit are running. Confined to the event loop. */
final class TaskLimiter {
  private final ArrayDeque<Runnable> waitingTasks = new ArrayDeque<>();
  private int freeCount;

  TaskLimiter(int maxTaskCount) {
    freeCount = maxTaskCount;
  }

  /** {@code task} runs until a later event calls {@link #finishTask}. */
  void addTask(Runnable task) {
    if (freeCount > 0) {
      freeCount--;
      task.run();
    } else {
      waitingTasks.add(task);
    }
  }

  void finishTask() {
    if (waitingTasks.isEmpty()) {
      freeCount++;
    } else {
      waitingTasks.removeFirst().run();
    }
  }
}
