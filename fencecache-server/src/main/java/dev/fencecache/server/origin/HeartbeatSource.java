package dev.fencecache.server.origin;

import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.data.RequestError;
import dev.fencecache.core.data.SlotCounts;
import dev.fencecache.core.database.Callback;
import dev.fencecache.core.database.Database;
import dev.fencecache.core.message.StreamMessage;
import dev.fencecache.core.runtime.Connection;
import dev.fencecache.core.runtime.NodeContext;
import dev.fencecache.server.stream.SubscriptionTable;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Reads the slot counts at most ten times a second, and shares each result among all subscribers
 * and requests. Confined to the event loop.
 */
final class HeartbeatSource {
  // Runs from the end of one read of the counts to the start of the next.
  private static final long INTERVAL_NANOS = Duration.ofMillis(101).toNanos();

  private final NodeContext context;
  private final Database database;
  private final RequestGate gate;
  private final SubscriptionTable subscriptions;
  private final DeleteSender deletes;
  // A connection's request replaces its earlier one, which bounds the map.
  private final Map<Connection, StreamMessage.HeartbeatRequest> requests = new LinkedHashMap<>();

  HeartbeatSource(
      NodeContext context,
      Database database,
      RequestGate gate,
      SubscriptionTable subscriptions,
      DeleteSender deletes) {
    this.deletes = deletes;
    this.context = context;
    this.database = database;
    this.gate = gate;
    this.subscriptions = subscriptions;
  }

  void scheduleHeartbeat() {
    context.schedule(INTERVAL_NANOS, this::readCounts);
  }

  void addRequest(Connection connection, StreamMessage.HeartbeatRequest request) {
    RequestError error = gate.checkPrimary();
    if (error != null) {
      gate.refuseRequest(connection, request.callId(), error);
    } else {
      requests.put(connection, request);
    }
  }

  private void readCounts() {
    if (requests.isEmpty()
        && subscriptions.getSubscriptions().stream()
            .noneMatch(target -> target.getRequest().withHeartbeats())) {
      scheduleHeartbeat();
    } else {
      database.readSlotCounts(Callback.of(this::sendCounts, this::failRequests));
    }
  }

  private void sendCounts(SlotCounts counts) {
    deletes.sendDeletes(new LogPosition(counts.historyId(), counts.position()));
    subscriptions.getSubscriptions().forEach(target -> target.sendSlotCounts(counts));
    requests.forEach(
        (connection, request) ->
            connection.send(
                new StreamMessage.SlotHeartbeat(
                    request.callId(), counts.selectSlots(request.slots()))));
    requests.clear();
    scheduleHeartbeat();
  }

  private void failRequests(RequestError error) {
    requests.forEach(
        (connection, request) -> gate.refuseRequest(connection, request.callId(), error));
    requests.clear();
    scheduleHeartbeat();
  }
}
