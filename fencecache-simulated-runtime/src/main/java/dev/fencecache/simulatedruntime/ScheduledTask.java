package dev.fencecache.simulatedruntime;

import dev.fencecache.core.runtime.Timer;
import org.jspecify.annotations.Nullable;

/** A task in the event queue, ordered by due time and then by creation. */
final class ScheduledTask implements Timer, Comparable<ScheduledTask> {
  final long dueNanos;

  /** The process whose event loop runs the task, or null for the simulation itself. */
  final @Nullable SimulatedProcess process;

  private final long sequence;
  private @Nullable Runnable action;

  ScheduledTask(long dueNanos, long sequence, @Nullable SimulatedProcess process, Runnable action) {
    this.dueNanos = dueNanos;
    this.sequence = sequence;
    this.process = process;
    this.action = action;
  }

  void run() {
    if (action != null) {
      action.run();
    }
  }

  @Override
  public void cancel() {
    action = null;
  }

  @Override
  public int compareTo(ScheduledTask other) {
    return dueNanos != other.dueNanos
        ? Long.compare(dueNanos, other.dueNanos)
        : Long.compare(sequence, other.sequence);
  }
}
