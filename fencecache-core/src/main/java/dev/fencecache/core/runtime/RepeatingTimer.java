package dev.fencecache.core.runtime;

/** Reschedules a task at each run. */
final class RepeatingTimer implements Timer {
  private final NodeContext context;
  private final long intervalNanos;
  private final Runnable task;
  private Timer nextRun;

  RepeatingTimer(NodeContext context, long intervalNanos, Runnable task) {
    this.context = context;
    this.intervalNanos = intervalNanos;
    this.task = task;
    this.nextRun = context.schedule(intervalNanos, this::runTask);
  }

  private void runTask() {
    nextRun = context.schedule(intervalNanos, this::runTask);
    task.run();
  }

  @Override
  public void cancel() {
    nextRun.cancel();
  }
}
