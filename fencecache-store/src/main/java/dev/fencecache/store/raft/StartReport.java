package dev.fencecache.store.raft;

import dev.fencecache.store.disk.StartRecord;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collections;

/**
 * What a member reports about the starts that its directory has recorded.
 *
 * @param admitted whether its directory has passed the comparison, and includes its current start
 */
record StartReport(String memberId, StartRecord startRecord, boolean admitted) {
  /** What a starting member does with its directory. */
  enum Decision {
    KEEP,
    REPLACE,
    WAIT
  }

  static StartReport decode(String memberId, byte[] payload) throws IOException {
    return new StartReport(
        memberId,
        StartRecord.decode(Arrays.copyOfRange(payload, 1, payload.length)),
        payload[0] != 0);
  }

  byte[] encode() throws IOException {
    byte[] bytes = startRecord.encode();
    return ByteBuffer.allocate(1 + bytes.length).put((byte) (admitted ? 1 : 0)).put(bytes).array();
  }

  /** Returns whether {@code other} has seen this member start on another directory than its own. */
  boolean isOutdatedBy(StartReport other) {
    return !startRecord.hasLatestStart(memberId, other.startRecord);
  }

  /** Compares this member's directory with those of the other two. */
  Decision compareWithPeers(StartReport first, StartReport second) {
    if (hasMissedRestore(first, second)) {
      return Decision.REPLACE;
    } else if (!isOutdatedBy(first) && !isOutdatedBy(second)) {
      return Decision.KEEP;
    } else if (first.divergesFrom(second)
        || first.mayBeForeignTo(this, second)
        || second.mayBeForeignTo(this, first)) {
      return Decision.WAIT;
    }
    boolean outvoted = isOutdatedBy(first) && isOutdatedBy(second);
    return outvoted || isOlderThan(first) || isOlderThan(second) ? Decision.REPLACE : Decision.WAIT;
  }

  /** A second restore of one backup yields start records that look older than this one. */
  private boolean hasMissedRestore(StartReport first, StartReport second) {
    return first.startRecord.isOrigin()
        && first.startRecord.equals(second.startRecord)
        && first.isOutdatedBy(this)
        && second.isOutdatedBy(this);
  }

  /** Returns whether this directory outdates both others, and yet may lack their writes. */
  private boolean mayBeForeignTo(StartReport first, StartReport second) {
    return hasMissedRestore(first, second)
        || (hasSeenReplacementOf(first) && hasSeenReplacementOf(second));
  }

  /** A directory that has run in a new cluster has seen both of its peers start empty. */
  private boolean hasSeenReplacementOf(StartReport other) {
    return !other.startRecord.equals(StartRecord.EMPTY)
        && other.startRecord.lacksEmptyStart(other.memberId, startRecord);
  }

  private boolean isOlderThan(StartReport other) {
    return isOutdatedBy(other) && !other.isOutdatedBy(this) && !mayHaveDroppedStartsOf(other);
  }

  /** Returns whether {@code other} may be older than every own start that this record retains. */
  private boolean mayHaveDroppedStartsOf(StartReport other) {
    return startRecord.isTruncated(memberId)
        && Collections.disjoint(
            startRecord.getStarts(memberId), other.startRecord.getStarts(memberId));
  }

  private boolean divergesFrom(StartReport other) {
    return isOutdatedBy(other) && other.isOutdatedBy(this);
  }
}
