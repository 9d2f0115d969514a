package dev.fencecache.client.engine.freshness;

import dev.fencecache.client.exception.FenceCacheException;
import dev.fencecache.client.exception.HistoryChangedException;
import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.LogPosition;
import java.util.List;
import java.util.concurrent.locks.StampedLock;
import org.jspecify.annotations.Nullable;

/**
 * The floors of one session. Any thread may check an answer against them or acknowledge their loss;
 * only the event loop detects a new history or marks the session's token verified.
 */
public final class SessionState {
  /** Stands for a history whose floors are discarded, and which no lineage contains. */
  private static final long LOST_HISTORY = Long.MIN_VALUE;

  private final StampedLock lock = new StampedLock();
  private final int maxKeyCount;

  private volatile long historyId;

  // Null if the session's owner acknowledges each loss by receiving its error.
  private volatile @Nullable Runnable lossListener;

  // The history that lacks one of the floors, from the first call that fails for it.
  private @Nullable ProbeWindow pendingHistory;
  // Volatile, so that an optimistic reader never sees a partly constructed object.
  private volatile KeyFloors floors;

  // While this is set, the session accepts no answer.
  private @Nullable LogPosition unverifiedFloor;
  private volatile boolean tokenRefused;

  // The session's token until it is verified, if it has commits that no floor can stand for.
  private volatile @Nullable SessionToken unprobedToken;

  // Stands for the session's commits in plain SQL until a floor covers them.
  private @Nullable CommitBound commitBound;
  private long commitCount;

  /** Opens a session with no past. */
  public SessionState(ProbeWindow window, int maxKeyCount) {
    this.maxKeyCount = maxKeyCount;
    this.historyId = window.historyId;
    this.floors = new KeyFloors(window.openingPosition, maxKeyCount);
  }

  /** Opens a session with the floors of an unverified token. */
  public SessionState(SessionToken token, int maxKeyCount) {
    this.maxKeyCount = maxKeyCount;
    this.historyId = token.historyId();
    this.floors = new KeyFloors(token.baseFloor(), maxKeyCount);
    this.unverifiedFloor = token.findHighestFloor();
    this.unprobedToken = token.hasUnprobedCommits() ? token : null;
    for (SessionToken.KeyFloor floor : token.keyFloors()) {
      floors.raiseFloor(floor.keyHash(), floor.position(), 0);
    }
  }

  /**
   * Returns whether {@code answer} meets the key's floor, and if so raises the floor to the
   * answer's {@code validFrom}, atomically.
   *
   * @param meetsEarlierFloor whether the answer meets a floor that the key had after the call
   *     began. Later rises come from overlapping calls, which are not ordered
   */
  boolean tryAccept(Key key, Answer answer, ProbeWindow window, boolean meetsEarlierFloor) {
    long stamp = lock.tryOptimisticRead();
    long floor = floors.getFloor(key);
    boolean acceptable = isAcceptable(answer, floor, meetsEarlierFloor);
    if (lock.validate(stamp) && (!acceptable || answer.validFrom() <= floor)) {
      return acceptable;
    }
    stamp = lock.writeLock();
    try {
      acceptable = isAcceptable(answer, floors.getFloor(key), meetsEarlierFloor);
      if (acceptable) {
        floors.raiseFloor(key, answer.validFrom(), window.getOldestPosition());
      }
      return acceptable;
    } finally {
      lock.unlockWrite(stamp);
    }
  }

  /** Loads the key's floor into the processor's cache; the result is arbitrary. */
  public long prefetchFloor(Key key) {
    return lock.tryOptimisticRead() + floors.prefetchEntries(key);
  }

  /**
   * Returns the floor that {@code key} shares with all keys, or with those of its view. On the
   * event loop only, and possibly outdated: never a proof.
   */
  public long estimateSharedFloor(Key key) {
    return floors.getSharedFloor(key);
  }

  public long getFloor(Key key) {
    long stamp = lock.tryOptimisticRead();
    long floor = floors.getFloor(key);
    if (lock.validate(stamp)) {
      return floor;
    }
    stamp = lock.readLock();
    try {
      return floors.getFloor(key);
    } finally {
      lock.unlockRead(stamp);
    }
  }

  /**
   * Raises the floor of the keys with {@code keyHash}, if the session's history contains {@code
   * floor}.
   */
  public void raiseKeyFloor(long keyHash, LogPosition floor, ProbeWindow window) {
    raiseInHistory(
        floor,
        window,
        () -> floors.raiseFloor(keyHash, floor.position(), window.getOldestPosition()));
  }

  /** The same for one key. */
  public void raiseKeyFloor(Key key, LogPosition floor, ProbeWindow window) {
    raiseInHistory(
        floor, window, () -> floors.raiseFloor(key, floor.position(), window.getOldestPosition()));
  }

  private void raiseInHistory(LogPosition floor, ProbeWindow window, Runnable raise) {
    long stamp = lock.writeLock();
    try {
      if (historyId == window.historyId && window.lineage.containsPosition(floor)) {
        raise.run();
      }
    } finally {
      lock.unlockWrite(stamp);
    }
  }

  /** Raises the floor of every key, unless {@code floor} is of another history. */
  public void raiseBaseFloor(LogPosition floor) {
    long stamp = lock.writeLock();
    try {
      if (floor.historyId() == historyId) {
        floors.raiseBaseFloor(floor.position());
      }
    } finally {
      lock.unlockWrite(stamp);
    }
  }

  /** Makes the possible loss of the commits within {@code bound} count as the loss of a floor. */
  public void recordCommit(CommitBound bound, ProbeWindow window) {
    long stamp = lock.writeLock();
    try {
      commitCount++;
      // A later bound covers an earlier one, unless that has a loss to report.
      if (commitBound == null
          || commitBound.historyId == bound.historyId
          || !commitBound.mayBeLost(window.lineage)) {
        commitBound = bound;
      }
    } finally {
      lock.unlockWrite(stamp);
    }
  }

  /** Returns the number of calls of {@link #recordCommit}. */
  public long getCommitCount() {
    long stamp = lock.readLock();
    try {
      return commitCount;
    } finally {
      lock.unlockRead(stamp);
    }
  }

  /** Reports that the floors cover the first {@code coveredCount} recorded commits. */
  public void markCommitsCovered(long coveredCount) {
    long stamp = lock.writeLock();
    try {
      if (coveredCount == commitCount) {
        commitBound = null;
      }
    } finally {
      lock.unlockWrite(stamp);
    }
  }

  /** Returns the highest floor of the session's token until a probe has confirmed it. */
  public @Nullable LogPosition getUnverifiedFloor() {
    return unverifiedFloor;
  }

  /** Returns whether only a probe that is sent from now on can verify the session's token. */
  public boolean hasUnprobedToken() {
    return unprobedToken != null;
  }

  public void markTokenRefused() {
    tokenRefused = true;
  }

  public boolean isTokenRefused() {
    return tokenRefused;
  }

  /** Ends verification: the token's positions exist, or its history has ended. */
  public void markVerified(ProbeWindow window) {
    long stamp = lock.writeLock();
    try {
      unverifiedFloor = null;
      SessionToken token = unprobedToken;
      unprobedToken = null;
      if (token != null) {
        if (token.mayHaveLostUnprobedCommits(window.lineage)) {
          historyId = LOST_HISTORY;
        } else if (tryEnterHistoryLocked(window)) {
          floors.raiseBaseFloor(window.getNewestPosition());
        }
      } else if (historyId == window.historyId) {
        floors.raiseBaseFloor(window.openingPosition);
      }
    } finally {
      lock.unlockWrite(stamp);
    }
  }

  /**
   * Keeps lost floors, which fail every call, until {@link #acknowledgeHistoryChange}. {@code
   * listener} runs on the event loop before each such failure, and must not throw.
   */
  public void requireAcknowledgement(Runnable listener) {
    lossListener = listener;
  }

  /**
   * Moves the session to the history of {@code window} and returns false, if that has all its
   * floors. Otherwise the caller must report the loss. Without {@link #requireAcknowledgement}, the
   * floors have then been discarded.
   */
  public boolean detectHistoryChange(ProbeWindow window) {
    if (historyId == window.historyId) {
      return false;
    }
    long stamp = lock.writeLock();
    try {
      if (tryEnterHistoryLocked(window)) {
        return false;
      }
      pendingHistory = window;
    } finally {
      lock.unlockWrite(stamp);
    }
    if (lossListener == null) {
      acknowledgeHistoryChange();
    }
    notifyLossListener();
    return true;
  }

  /** Runs the listener of {@link #requireAcknowledgement}, if any. Call it on the event loop. */
  public void notifyLossListener() {
    Runnable listener = lossListener;
    if (listener != null) {
      listener.run();
    }
  }

  /** Discards the floors if a call has failed for their loss, and returns whether it did. */
  public boolean acknowledgeHistoryChange() {
    long stamp = lock.writeLock();
    try {
      ProbeWindow window = pendingHistory;
      if (window == null) {
        return false;
      }
      floors = new KeyFloors(window.adoptionPosition, maxKeyCount);
      if (commitBound != null && commitBound.mayBeLost(window.lineage)) {
        commitBound = null;
      }
      historyId = window.historyId;
      pendingHistory = null;
      return true;
    } finally {
      lock.unlockWrite(stamp);
    }
  }

  /**
   * Makes the next call report a loss again, if {@code error} is an acknowledged one that no caller
   * has received. Call it on the event loop.
   */
  public void restoreLoss(@Nullable FenceCacheException error) {
    if (error instanceof HistoryChangedException && error.isRetrySafe()) {
      long stamp = lock.writeLock();
      try {
        historyId = LOST_HISTORY;
      } finally {
        lock.unlockWrite(stamp);
      }
    }
  }

  /** Returns whether the session's floors are those of the history of {@code window}. */
  public boolean isInHistory(ProbeWindow window) {
    return historyId == window.historyId;
  }

  /** Moves the session to the history of {@code window}, unless that lacks one of its floors. */
  public boolean tryEnterHistory(ProbeWindow window) {
    if (historyId == window.historyId) {
      return true;
    }
    long stamp = lock.writeLock();
    try {
      return tryEnterHistoryLocked(window);
    } finally {
      lock.unlockWrite(stamp);
    }
  }

  private boolean tryEnterHistoryLocked(ProbeWindow window) {
    if (!haveFloorsSurvived(window)
        || (commitBound != null && commitBound.mayBeLost(window.lineage))) {
      return false;
    }
    historyId = window.historyId;
    pendingHistory = null;
    floors.raiseBaseFloor(window.openingPosition);
    return true;
  }

  public SessionToken createToken(ProbeWindow window, @Nullable LogPosition minimum) {
    long stamp = lock.readLock();
    try {
      SessionToken token = unprobedToken;
      if (token != null) {
        return token;
      }
      if (minimum != null && !window.lineage.containsPosition(minimum)) {
        return new SessionToken(minimum.historyId(), minimum.position(), List.of());
      }
      return haveFloorsSurvived(window)
          ? floors.createToken(
              window.historyId,
              minimum == null ? 0 : minimum.position(),
              window.getOldestPosition())
          : floors.createToken(historyId, 0, 0);
    } finally {
      lock.unlockRead(stamp);
    }
  }

  private boolean haveFloorsSurvived(ProbeWindow window) {
    return historyId == LogPosition.NO_HISTORY
        || window.lineage.containsPosition(new LogPosition(historyId, floors.getHighestFloor()));
  }

  private boolean isAcceptable(Answer answer, long floor, boolean meetsEarlierFloor) {
    return (answer.validThrough() >= floor || meetsEarlierFloor)
        && answer.historyId() == historyId
        && unverifiedFloor == null;
  }
}
