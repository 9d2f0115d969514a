package dev.fencecache.workload.postgres;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executor;

/**
 * Runs at most one task per row at a time. A task that waits for a row holds neither a thread nor
 * its other rows, so the writes to a blocked row cannot use up the connections. Thread-safe.
 */
final class RowScheduler {
  private record Task(List<Integer> rowIds, Runnable action) {}

  private final Executor executor;
  // Has a key for each row of a running task. A waiting task is in the list of one of its rows.
  private final Map<Integer, List<Task>> waitersByBusyRow = new HashMap<>();

  RowScheduler(Executor executor) {
    this.executor = executor;
  }

  /** Runs {@code action} once no other action has any of {@code rowIds}, which are distinct. */
  void scheduleTask(List<Integer> rowIds, Runnable action) {
    startOrEnqueue(new Task(rowIds, action));
  }

  private synchronized void startOrEnqueue(Task task) {
    for (int rowId : task.rowIds()) {
      List<Task> waiters = waitersByBusyRow.get(rowId);
      if (waiters != null) {
        waiters.add(task);
        return;
      }
    }
    task.rowIds().forEach(rowId -> waitersByBusyRow.put(rowId, new ArrayList<>()));
    executor.execute(
        () -> {
          try {
            task.action().run();
          } finally {
            releaseRows(task);
          }
        });
  }

  private synchronized void releaseRows(Task task) {
    var waiters = new ArrayList<Task>();
    for (int rowId : task.rowIds()) {
      waiters.addAll(Objects.requireNonNull(waitersByBusyRow.remove(rowId)));
    }
    waiters.forEach(this::startOrEnqueue);
  }
}
