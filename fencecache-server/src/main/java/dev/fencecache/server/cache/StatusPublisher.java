package dev.fencecache.server.cache;

import dev.fencecache.core.data.SlotSet;
import dev.fencecache.core.message.ControlMessage;
import dev.fencecache.core.runtime.Connection;
import dev.fencecache.core.runtime.NodeContext;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Answers pings with the node's uptime and progress. While the node starts, it sends later progress
 * to those who pinged, at a rate that does not grow with their number.
 */
final class StatusPublisher {
  private static final long INTERVAL_NANOS = Duration.ofMillis(25).toNanos();
  private static final int UPDATES_PER_INTERVAL = 2;

  private final NodeContext context;
  private final Supplier<@Nullable SlotSet> copiedSlotsSource;
  private final long startedAtNanos;

  // The slots that each watcher knows, least recently updated first.
  private final LinkedHashMap<Connection, SlotSet> watchers = new LinkedHashMap<>();

  /** {@code copiedSlotsSource} returns null from the time when the node serves all of its slots. */
  StatusPublisher(NodeContext context, Supplier<@Nullable SlotSet> copiedSlotsSource) {
    this.context = context;
    this.copiedSlotsSource = copiedSlotsSource;
    startedAtNanos = context.getClock().readNanos();
  }

  void start() {
    context.schedule(INTERVAL_NANOS, this::publishProgress);
  }

  void answerPing(Connection connection, long callId) {
    SlotSet slots = copiedSlotsSource.get();
    sendStatus(connection, callId, slots);
    if (slots != null) {
      watchers.putLast(connection, slots);
    }
  }

  void removeConnection(Connection connection) {
    watchers.remove(connection);
  }

  private void publishProgress() {
    SlotSet slots = copiedSlotsSource.get();
    if (slots == null) {
      watchers.keySet().forEach(watcher -> sendStatus(watcher, 0, null));
      watchers.clear();
      return;
    }
    context.schedule(INTERVAL_NANOS, this::publishProgress);
    for (int count = 0;
        count < UPDATES_PER_INTERVAL
            && !watchers.isEmpty()
            && !watchers.firstEntry().getValue().equals(slots);
        count++) {
      Connection watcher = watchers.firstEntry().getKey();
      watchers.putLast(watcher, slots);
      sendStatus(watcher, 0, slots);
    }
  }

  private void sendStatus(Connection connection, long callId, @Nullable SlotSet slots) {
    long uptimeMillis =
        TimeUnit.NANOSECONDS.toMillis(context.getClock().readNanos() - startedAtNanos);
    connection.send(new ControlMessage.CacheStatus(callId, uptimeMillis, slots));
  }
}
