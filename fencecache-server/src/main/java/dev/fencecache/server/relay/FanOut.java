package dev.fencecache.server.relay;

import dev.fencecache.core.data.ErrorCode;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.data.OutboxBatch;
import dev.fencecache.core.data.RequestError;
import dev.fencecache.core.data.SlotCounts;
import dev.fencecache.core.data.SlotSet;
import dev.fencecache.core.metrics.Counter;
import dev.fencecache.core.runtime.NodeContext;
import dev.fencecache.server.stream.Subscription;
import dev.fencecache.server.stream.SubscriptionTable;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Sends a relay's log to its subscribers. Each has only a cursor into the shared log, so a slow one
 * costs no memory and delays no other. Confined to the event loop.
 */
final class FanOut {
  // Probes are served between two tasks, so this bounds their delay.
  private static final int MAX_LOG_READS_PER_TASK = 32;

  private final NodeContext context;
  private final SubscriptionTable table;
  private final RelayLog log;
  private final Counter sentRecordCounter;
  private final LinkedHashSet<Subscription> dueSubscriptions = new LinkedHashSet<>();
  private final Map<Subscription, SlotCounts> unsentCounts = new HashMap<>();
  private final Map<Subscription, Long> requestedPositions = new LinkedHashMap<>();
  private boolean taskScheduled;

  private record BatchKey(long after, SlotSet slots) {}

  FanOut(NodeContext context, SubscriptionTable table, RelayLog log) {
    this.context = context;
    this.table = table;
    this.log = log;
    this.sentRecordCounter = context.getMetrics().getCounter("sent_records_total");
  }

  RelayLog getLog() {
    return log;
  }

  /** Sends every subscriber its next batch, together with {@code counts} if there are any. */
  void serveAllSubscriptions(@Nullable SlotCounts counts) {
    for (Subscription subscription : table.getSubscriptions()) {
      if (counts != null) {
        unsentCounts.put(subscription, counts);
      }
      serveSubscription(subscription);
    }
  }

  /** Sends batches until {@code subscription} has caught up or its connection is not writable. */
  void serveSubscription(Subscription subscription) {
    dueSubscriptions.add(subscription);
    scheduleTask();
  }

  /** Serves {@code subscription} as soon as the log has {@code position}. */
  void addBatchRequest(Subscription subscription, long position) {
    if (position <= log.getHead()) {
      serveSubscription(subscription);
    } else {
      requestedPositions.put(subscription, position);
    }
  }

  /**
   * Serves the requests that the log has reached, and returns the lowest position that is still
   * requested.
   */
  OptionalLong serveBatchRequests() {
    requestedPositions.forEach(
        (subscription, position) -> {
          if (position <= log.getHead()) {
            serveSubscription(subscription);
          }
        });
    requestedPositions
        .entrySet()
        .removeIf(request -> request.getValue() <= log.getHead() || request.getKey().isEnded());
    return requestedPositions.values().stream().mapToLong(Long::longValue).min();
  }

  private void scheduleTask() {
    if (!taskScheduled && !dueSubscriptions.isEmpty()) {
      taskScheduled = true;
      context.schedule(0, this::sendDueBatches);
    }
  }

  private void sendDueBatches() {
    // Subscribers with the same slots and cursor, such as near caches, share one batch.
    Map<BatchKey, OutboxBatch> batches = new HashMap<>();
    while (!dueSubscriptions.isEmpty() && batches.size() < MAX_LOG_READS_PER_TASK) {
      Subscription subscription = dueSubscriptions.removeFirst();
      SlotCounts counts = unsentCounts.remove(subscription);
      if (subscription.isWritable()) {
        sendNextBatch(subscription, batches);
      }
      if (counts != null) {
        subscription.sendSlotCounts(counts);
      }
    }
    taskScheduled = false;
    scheduleTask();
  }

  private void sendNextBatch(Subscription subscription, Map<BatchKey, OutboxBatch> batches) {
    LogPosition cursor = subscription.getCursor();
    long after = cursor == null ? log.findReplayPosition() : cursor.position();
    SlotSet slots = subscription.getRequest().slots();
    if (after > log.getHead() || (after == log.getHead() && !subscription.isIdleBatchDue())) {
      return;
    }
    if (slots.size() == 0) {
      subscription.sendBatch(new OutboxBatch(log.getHistoryId(), after, log.getHead(), List.of()));
    } else if (after < log.getStart()) {
      String detail = "after=" + after + " precedes the oldest retained position=" + log.getStart();
      table.failSubscription(subscription, RequestError.of(ErrorCode.TRUNCATED, detail));
    } else {
      OutboxBatch batch =
          batches.computeIfAbsent(new BatchKey(after, slots), _ -> log.readBatch(after, slots));
      subscription.sendBatch(batch);
      sentRecordCounter.add(batch.records().size());
      if (batch.completeThrough() < log.getHead()) {
        dueSubscriptions.add(subscription);
      }
    }
  }
}
