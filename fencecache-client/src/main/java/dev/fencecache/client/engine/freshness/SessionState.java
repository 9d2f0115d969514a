package dev.fencecache.client.engine.freshness;

import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.LogPosition;
import java.util.List;
import java.util.concurrent.locks.StampedLock;
import org.jspecify.annotations.Nullable;

/**
 * The floors of one session. Any thread may check an answer against them; only the event loop moves
 * the session to another history or marks its token verified.
 */
public final class SessionState {
  private final StampedLock lock = new StampedLock();
  private final int maxKeyCount;

  private long historyId;
  // Volatile, so that an optimistic reader never sees a partly constructed object.
  private volatile KeyFloors floors;

  // While this is set, the session accepts no answer.
  private @Nullable LogPosition unverifiedFloor;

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
    long floor = floors.getFloor(key.getHash());
    boolean acceptable = isAcceptable(answer, floor, meetsEarlierFloor);
    if (lock.validate(stamp) && (!acceptable || answer.validFrom() <= floor)) {
      return acceptable;
    }
    stamp = lock.writeLock();
    try {
      acceptable = isAcceptable(answer, floors.getFloor(key.getHash()), meetsEarlierFloor);
      if (acceptable) {
        floors.raiseFloor(key.getHash(), answer.validFrom(), window.getOldestPosition());
      }
      return acceptable;
    } finally {
      lock.unlockWrite(stamp);
    }
  }

  /** Loads the key's floor into the processor's cache; the result is arbitrary. */
  public long prefetchFloor(Key key) {
    return floors.prefetchEntry(key.getHash());
  }

  public long getFloor(Key key) {
    long stamp = lock.tryOptimisticRead();
    long floor = floors.getFloor(key.getHash());
    if (lock.validate(stamp)) {
      return floor;
    }
    stamp = lock.readLock();
    try {
      return floors.getFloor(key.getHash());
    } finally {
      lock.unlockRead(stamp);
    }
  }

  /**
   * Raises the floor of the keys with {@code keyHash}, unless {@code floor} is of another history.
   */
  public void raiseKeyFloor(long keyHash, LogPosition floor, ProbeWindow window) {
    long stamp = lock.writeLock();
    try {
      if (floor.historyId() == historyId) {
        floors.raiseFloor(keyHash, floor.position(), window.getOldestPosition());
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

  /** Returns the highest floor of the session's token until a probe has confirmed it. */
  public @Nullable LogPosition getUnverifiedFloor() {
    return unverifiedFloor;
  }

  /** Ends verification: the token's positions exist, or its history has ended. */
  public void markVerified(ProbeWindow window) {
    long stamp = lock.writeLock();
    try {
      unverifiedFloor = null;
      if (historyId == window.historyId) {
        floors.raiseBaseFloor(window.openingPosition);
      }
    } finally {
      lock.unlockWrite(stamp);
    }
  }

  /**
   * Moves the session to the history of {@code window}. Returns true once after each change that
   * discarded floors; the caller must report it.
   */
  public boolean takeHistoryChange(ProbeWindow window) {
    if (isInHistoryOf(window)) {
      return false;
    }
    boolean hadHistory = historyId != LogPosition.NO_HISTORY;
    long stamp = lock.writeLock();
    try {
      historyId = window.historyId;
      floors = new KeyFloors(window.openingPosition, maxKeyCount);
    } finally {
      lock.unlockWrite(stamp);
    }
    return hadHistory;
  }

  /** Moves a session that was opened before the first probe to the history of {@code window}. */
  public void enterFirstHistory(ProbeWindow window) {
    if (historyId == LogPosition.NO_HISTORY) {
      takeHistoryChange(window);
    }
  }

  public boolean isInHistoryOf(ProbeWindow window) {
    return historyId == window.historyId;
  }

  public SessionToken createToken(ProbeWindow window, @Nullable LogPosition minimum) {
    long stamp = lock.readLock();
    try {
      if (minimum != null && historyId == LogPosition.NO_HISTORY) {
        return new SessionToken(minimum.historyId(), minimum.position(), List.of());
      }
      long minimumPosition =
          minimum != null && minimum.historyId() == historyId ? minimum.position() : 0;
      long stalenessFloor = historyId == window.historyId ? window.getOldestPosition() : 0;
      return floors.createToken(historyId, minimumPosition, stalenessFloor);
    } finally {
      lock.unlockRead(stamp);
    }
  }

  private boolean isAcceptable(Answer answer, long floor, boolean meetsEarlierFloor) {
    return (answer.validThrough() >= floor || meetsEarlierFloor)
        && answer.historyId() == historyId
        && unverifiedFloor == null;
  }
}
