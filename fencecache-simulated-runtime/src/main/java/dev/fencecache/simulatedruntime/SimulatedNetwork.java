package dev.fencecache.simulatedruntime;

import dev.fencecache.core.runtime.Timer;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Processes, connections and time on one thread. A run is a pure function of the seed and the calls
 * made. Connections are routed by member id, or else by host.
 */
public final class SimulatedNetwork {
  private final PriorityQueue<ScheduledTask> tasks = new PriorityQueue<>();
  private final Map<String, SimulatedProcess> processes = new HashMap<>();
  private final SplittableRandom random;
  private LinkBehavior linkBehavior = new LinkBehavior() {};
  private long nowNanos;
  private long nextSequence;
  private long maxTaskCount = Long.MAX_VALUE;

  public SimulatedNetwork(long seed) {
    random = new SplittableRandom(seed);
  }

  /** Starts a process. An id can be reused once its process has been killed. */
  public SimulatedProcess startProcess(String id) {
    var process = new SimulatedProcess(this, id, random.split());
    if (processes.putIfAbsent(id, process) != null) {
      throw new IllegalStateException("process id=" + id + " is already running");
    }
    return process;
  }

  public @Nullable SimulatedProcess findProcess(String id) {
    return processes.get(id);
  }

  /** Returns true time since the start, unaffected by any process's clock faults. */
  public long getNowNanos() {
    return nowNanos;
  }

  /** Returns the number of tasks scheduled so far. */
  public long getTaskCount() {
    return nextSequence;
  }

  /** Makes a run throw once it has scheduled this many tasks, so that a livelock ends. */
  public void setMaxTaskCount(long maxTaskCount) {
    this.maxTaskCount = maxTaskCount;
  }

  public void setLinkBehavior(LinkBehavior linkBehavior) {
    this.linkBehavior = linkBehavior;
  }

  /** Schedules a task that belongs to no process, such as a fault. */
  public Timer schedule(long delayNanos, Runnable action) {
    return scheduleAt(nowNanos + delayNanos, null, action);
  }

  public void runFor(Duration duration) {
    runUntil(() -> false, duration);
  }

  /**
   * Runs tasks until {@code condition} holds or {@code timeout} passes; returns whether it holds.
   */
  public boolean runUntil(BooleanSupplier condition, Duration timeout) {
    long endNanos = nowNanos + timeout.toNanos();
    while (!condition.getAsBoolean()) {
      ScheduledTask task = tasks.peek();
      if (task == null || task.dueNanos > endNanos) {
        nowNanos = endNanos;
        return false;
      }
      if (nextSequence > maxTaskCount) {
        throw new IllegalStateException("the run exceeded maxTaskCount=" + maxTaskCount);
      }
      tasks.remove();
      nowNanos = task.dueNanos;
      if (task.process == null) {
        task.run();
      } else {
        task.process.runTask(task);
      }
    }
    return true;
  }

  Timer scheduleAt(long dueNanos, @Nullable SimulatedProcess process, Runnable action) {
    var task = new ScheduledTask(Math.max(nowNanos, dueNanos), nextSequence++, process, action);
    tasks.add(task);
    return task;
  }

  LinkBehavior getLinkBehavior() {
    return linkBehavior;
  }

  void removeProcess(SimulatedProcess process) {
    processes.remove(process.getNodeId(), process);
  }
}
