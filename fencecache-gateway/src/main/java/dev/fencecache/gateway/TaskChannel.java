package dev.fencecache.gateway;

import dev.fencecache.transport.NettyRuntime;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Passes tasks in order from one event loop to another. Those of one iteration travel together, so
 * they cost one wake-up. Thread-safe.
 */
final class TaskChannel {
  private static final Logger LOGGER = LoggerFactory.getLogger(TaskChannel.class);

  private final NettyRuntime source;
  private final NettyRuntime target;
  private final Runnable flusher = this::flushTasks;
  // Confined to the source.
  private List<Runnable> tasks = new ArrayList<>();

  TaskChannel(NettyRuntime source, NettyRuntime target) {
    this.source = source;
    this.target = target;
  }

  void sendTask(Runnable task) {
    if (!source.getEventLoop().inEventLoop()) {
      // A client that is closed fails its calls on the closing thread.
      target.execute(task);
    } else if (tasks.add(task) && tasks.size() == 1) {
      source.execute(flusher);
    }
  }

  private void flushTasks() {
    List<Runnable> batch = tasks;
    tasks = new ArrayList<>();
    target.execute(() -> batch.forEach(TaskChannel::runTask));
  }

  private static void runTask(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException e) {
      LOGGER.error("A task from another event loop failed", e);
    }
  }
}
