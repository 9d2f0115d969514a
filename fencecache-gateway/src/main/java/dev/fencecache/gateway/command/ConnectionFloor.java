package dev.fencecache.gateway.command;

import dev.fencecache.client.engine.freshness.ReadRequirement;
import dev.fencecache.client.engine.operation.ResultCallback;
import dev.fencecache.client.exception.FenceCacheException;
import dev.fencecache.client.exception.HistoryChangedException;
import dev.fencecache.core.data.LogPosition;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A connection's opening probe, and the highest position that it has observed since. The probe
 * covers whatever the caller wrote or read before it connected, through any gateway. {@code
 * DB.SYNC} replaces it with a new probe. On a host gateway, connections share one.
 */
final class ConnectionFloor implements ResultCallback<LogPosition> {
  private final CommandQueue queue;
  private final SessionPosition sessionPosition;
  private final List<ResultCallback<ReadRequirement>> waiters = new ArrayList<>();
  private @Nullable ReadRequirement requirement;
  private long historyId = LogPosition.NO_HISTORY;
  private long highestPosition;
  private LogPosition highestReply = new LogPosition(LogPosition.NO_HISTORY, -1);
  private long sessionLossCount;
  private boolean pendingProbeOutdated;
  private boolean lossUnreported;
  private boolean mayShareProbe = true;

  ConnectionFloor(CommandQueue queue) {
    this.queue = queue;
    this.sessionPosition = queue.getClient().getSessionPosition();
  }

  /** Returns the requirement of a plain read, or null if it needs a new opening probe. */
  @Nullable ReadRequirement findRequirement() {
    if (isOutdated()) {
      return null;
    }
    LogPosition shared = mayShareProbe ? sessionPosition.findSharedProbe() : null;
    if (shared != null) {
      adoptProbe(shared);
    }
    return lossUnreported ? null : requirement;
  }

  /**
   * Like {@link #awaitOpeningProbe}, for the command that is next to reply. If the connection is
   * outdated, {@code callback} fails with a {@link HistoryChangedException}.
   */
  void sendOpeningProbe(ResultCallback<ReadRequirement> callback) {
    awaitOpeningProbe(
        Callbacks.of(
            opened -> {
              FenceCacheException error = takeHistoryError();
              if (error == null) {
                callback.onResult(opened);
              } else {
                callback.onFailure(error);
              }
            },
            callback::onFailure));
  }

  /** Returns the error that the connection's next reply must be, if a probe has found a loss. */
  @Nullable FenceCacheException takeHistoryError() {
    if (!lossUnreported) {
      return null;
    }
    lossUnreported = false;
    sessionPosition.markLossesReported(sessionLossCount);
    return new HistoryChangedException(
        "the database started history_id="
            + historyId
            + "; versions that this session wrote or read may no longer exist");
  }

  /** Yields the requirement from a new opening probe. */
  void awaitOpeningProbe(ResultCallback<ReadRequirement> callback) {
    clearRequirement();
    waiters.add(callback);
    if (waiters.size() == 1) {
      sendProbe();
    }
  }

  /** Makes later reads wait for a probe that is sent after this call. */
  void discardProbe() {
    clearRequirement();
    pendingProbeOutdated = !waiters.isEmpty();
  }

  /** Releases the commands of a closed connection, which a pending probe would keep reachable. */
  void discardWaiters() {
    waiters.clear();
  }

  /** Returns whether the connection has yet to report lost commits. */
  boolean isOutdated() {
    if (historyId == LogPosition.NO_HISTORY) {
      return sessionPosition.getLossCount() > sessionPosition.getReportedLossCount();
    }
    return lossUnreported || hasLostPosition();
  }

  /** Returns whether the client's history lacks a position of this connection or its session. */
  boolean hasLostPosition() {
    return historyId != LogPosition.NO_HISTORY
        && (sessionLossCount != sessionPosition.getLossCount()
            || !queue.getClient().getLineage().containsPosition(getHighestPosition()));
  }

  void observePosition(long observedHistoryId, long position) {
    // The loss of a position implies that of every later one.
    if (observedHistoryId == highestReply.historyId() && position <= highestReply.position()) {
      return;
    }
    highestReply = new LogPosition(observedHistoryId, position);
    sessionPosition.observeReply(highestReply);
    if (historyId == LogPosition.NO_HISTORY) {
      sessionLossCount = sessionPosition.getReportedLossCount();
      historyId = observedHistoryId;
    }
    if (observedHistoryId == historyId) {
      highestPosition = Math.max(highestPosition, position);
    } else if (!hasLostPosition()
        && queue
            .getClient()
            .getLineage()
            .containsPosition(new LogPosition(observedHistoryId, position))) {
      historyId = queue.getClient().getLineage().historyId();
      highestPosition = Math.max(highestPosition, position);
    } else {
      clearRequirement();
    }
  }

  LogPosition computeTokenFloor() {
    return sessionPosition.computeTokenFloor(getHighestPosition());
  }

  private LogPosition getHighestPosition() {
    return new LogPosition(historyId, highestPosition);
  }

  @Override
  public void onResult(LogPosition probe) {
    if (pendingProbeOutdated) {
      sendProbe();
      return;
    }
    sessionPosition.offerProbe(probe);
    ReadRequirement opened = adoptProbe(probe);
    takeWaiters().forEach(waiter -> waiter.onResult(opened));
  }

  @Override
  public void onFailure(FenceCacheException error) {
    if (error instanceof HistoryChangedException) {
      // The history changed during the probe. The next one decides whether to report that.
      sendProbe();
    } else {
      takeWaiters().forEach(waiter -> waiter.onFailure(error));
    }
  }

  private ReadRequirement adoptProbe(LogPosition probe) {
    mayShareProbe = false;
    if (historyId == LogPosition.NO_HISTORY) {
      sessionLossCount = sessionPosition.getReportedLossCount();
    }
    long lossCount = sessionPosition.getLossCount();
    boolean positionLost = lossCount != sessionLossCount || hasLostPosition();
    lossUnreported |= positionLost;
    sessionLossCount = lossCount;
    highestPosition = Math.max(positionLost ? 0 : highestPosition, probe.position());
    historyId = probe.historyId();
    var opened =
        new ReadRequirement(
            ReadRequirement.MAX_STALENESS_NANOS, /* primaryOnly= */ false, 0, probe);
    requirement = opened;
    return opened;
  }

  private void clearRequirement() {
    requirement = null;
    mayShareProbe = false;
  }

  private void sendProbe() {
    pendingProbeOutdated = false;
    queue.getClient().probe(this);
  }

  private List<ResultCallback<ReadRequirement>> takeWaiters() {
    List<ResultCallback<ReadRequirement>> taken = List.copyOf(waiters);
    waiters.clear();
    return taken;
  }
}
