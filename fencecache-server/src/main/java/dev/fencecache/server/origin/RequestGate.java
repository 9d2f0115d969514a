package dev.fencecache.server.origin;

import dev.fencecache.core.data.ErrorCode;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.data.RequestError;
import dev.fencecache.core.database.Database;
import dev.fencecache.core.database.DatabaseState;
import dev.fencecache.core.database.DatabaseState.Mode;
import dev.fencecache.core.message.ControlMessage;
import dev.fencecache.core.metrics.Counter;
import dev.fencecache.core.runtime.Connection;
import dev.fencecache.core.runtime.NodeContext;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Decides from the database's state whether the origin accepts a request, and tracks accepted
 * requests so that the origin can drain. Confined to the event loop.
 */
final class RequestGate {
  private final NodeContext context;
  private final Database database;
  private final Map<ErrorCode, Counter> refusalCounters = new EnumMap<>(ErrorCode.class);
  private final List<Runnable> drainListeners = new ArrayList<>();
  private int pendingRequestCount;
  private boolean draining;

  RequestGate(NodeContext context, Database database) {
    this.context = context;
    this.database = database;
    getRefusalCounter(ErrorCode.OVERLOADED);
  }

  /** Returns why the origin cannot serve row reads, or null if it can. */
  @Nullable RequestError checkReadable() {
    return !draining && database.getState().mode() == Mode.REPLICA ? null : checkPrimary();
  }

  /** Returns why the origin cannot act as the primary, or null if it can. */
  @Nullable RequestError checkPrimary() {
    if (draining) {
      return createError(ErrorCode.UNAVAILABLE, "is draining");
    }
    return switch (database.getState().mode()) {
      case PRIMARY -> null;
      case REPLICA, FOLLOWER -> createError(ErrorCode.NOT_PRIMARY, "is not the primary");
      case UNAVAILABLE -> createError(ErrorCode.UNAVAILABLE, "has no available database");
    };
  }

  /** Returns an error unless {@code historyId} is the database's or is unspecified. */
  @Nullable RequestError checkHistory(long historyId) {
    return historyId == LogPosition.NO_HISTORY || historyId == database.getState().historyId()
        ? null
        : createError(ErrorCode.HISTORY_MISMATCH, "is not in historyId=" + historyId);
  }

  /** Returns an error that carries the routing hints of the database's current state. */
  RequestError createError(ErrorCode code, String predicate) {
    DatabaseState state = database.getState();
    LogPosition position =
        state.historyId() == LogPosition.NO_HISTORY
            ? null
            : new LogPosition(state.historyId(), state.position());
    String detail = "node=" + context.getNodeId() + " " + predicate;
    return new RequestError(code, detail, 0, state.primaryId(), position);
  }

  void refuseRequest(Connection connection, long callId, RequestError error) {
    getRefusalCounter(error.code()).increment();
    connection.send(new ControlMessage.Failure(callId, error));
  }

  void beginRequest() {
    pendingRequestCount++;
  }

  void endRequest() {
    pendingRequestCount--;
    notifyIfDrained();
  }

  boolean isDraining() {
    return draining;
  }

  void startDrain(Runnable onDrained) {
    draining = true;
    drainListeners.add(onDrained);
    notifyIfDrained();
  }

  private void notifyIfDrained() {
    if (draining && pendingRequestCount == 0) {
      drainListeners.forEach(context::execute);
      drainListeners.clear();
    }
  }

  private Counter getRefusalCounter(ErrorCode code) {
    return refusalCounters.computeIfAbsent(
        code,
        _ ->
            context
                .getMetrics()
                .getCounter("refusals_total", "reason", code.name().toLowerCase(Locale.ROOT)));
  }
}
