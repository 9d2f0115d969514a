package dev.fencecache.gateway.command;

import static java.util.Objects.requireNonNull;

import dev.fencecache.core.data.Lineage;
import dev.fencecache.core.data.LogPosition;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The highest position that any connection of the session has observed, and the number of histories
 * that have lost it. The connections of a pool have one caller, so each of them reports such a
 * loss. So does a new connection until one has, because callers can connect for each request.
 * Thread-safe.
 */
public final class SessionPosition {
  private record State(Lineage lineage, long highestPosition, long lossCount) {}

  private final Supplier<Lineage> lineageSource;
  private final boolean hostSession;
  private final AtomicReference<State> state;
  private final AtomicLong reportedLossCount = new AtomicLong();
  private volatile @Nullable LogPosition sharedProbe;

  /**
   * Creates the position of a session that has observed nothing.
   *
   * @param hostSession whether every caller's past is in this process, in a predecessor that has
   *     sent its last reply, or in a token. One opening probe then serves all connections, and a
   *     token covers them all.
   */
  public SessionPosition(Supplier<Lineage> lineageSource, boolean hostSession) {
    this.lineageSource = lineageSource;
    this.hostSession = hostSession;
    state = new AtomicReference<>(new State(lineageSource.get(), 0, 0));
  }

  /** Records a position and returns true, unless the current history lacks it. */
  public boolean observePosition(LogPosition observed) {
    while (true) {
      State current = adoptLineage();
      if (!current.lineage().containsPosition(observed)) {
        return false;
      }
      if (observed.position() <= current.highestPosition()
          || state.compareAndSet(
              current, new State(current.lineage(), observed.position(), current.lossCount()))) {
        return true;
      }
    }
  }

  /**
   * Records a position before a reply reveals it. If another thread has meanwhile entered a history
   * that lacks it, that counts as a loss.
   */
  void observeReply(LogPosition observed) {
    if (!observePosition(observed)) {
      state.updateAndGet(
          current ->
              new State(current.lineage(), current.highestPosition(), current.lossCount() + 1));
    }
  }

  long getLossCount() {
    return adoptLineage().lossCount();
  }

  /** Returns how many of the losses some connection has reported to its caller. */
  long getReportedLossCount() {
    return reportedLossCount.get();
  }

  void markLossesReported(long lossCount) {
    reportedLossCount.accumulateAndGet(lossCount, Math::max);
  }

  /** Returns an opening probe of the current history that a new connection may use, or null. */
  @Nullable LogPosition findSharedProbe() {
    LogPosition probe = sharedProbe;
    return probe != null && probe.historyId() == lineageSource.get().historyId() ? probe : null;
  }

  /** Keeps the first opening probe of each history, which the caches have long passed. */
  void offerProbe(LogPosition probe) {
    if (hostSession && findSharedProbe() == null) {
      sharedProbe = probe;
    }
  }

  /** Returns the floor of the token of a connection that has observed {@code position}. */
  LogPosition computeTokenFloor(LogPosition position) {
    State current = adoptLineage();
    return hostSession
            && current.highestPosition() > position.position()
            && current.lineage().containsPosition(position)
        ? new LogPosition(current.lineage().historyId(), current.highestPosition())
        : position;
  }

  private State adoptLineage() {
    while (true) {
      // In this order, the lineage is never older than the state's.
      State current = requireNonNull(state.get());
      Lineage lineage = lineageSource.get();
      long historyId = current.lineage().historyId();
      if (lineage.historyId() == historyId) {
        return current;
      }
      long highest = current.highestPosition();
      boolean lost = highest > 0 && !lineage.containsPosition(new LogPosition(historyId, highest));
      state.compareAndSet(
          current,
          lost
              ? new State(
                  lineage,
                  Math.clamp(lineage.findFork(historyId), 0, highest),
                  current.lossCount() + 1)
              : new State(lineage, highest, current.lossCount()));
    }
  }
}
