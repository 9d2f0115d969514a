package dev.fencecache.store.state;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.fencecache.core.data.CommitRefusals;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.RequestError;
import dev.fencecache.core.data.RequestId;
import java.nio.LongBuffer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The replicated state of permits: the counter, the recorded outcomes, and the floors that stand
 * for dropped outcomes and collected tombstones. Not thread-safe.
 *
 * <p>A row's edit number is the highest permit that may no longer write it: the permit of its last
 * write or, if that had none, the last permit drawn before it.
 */
final class PermitLedger {
  final RequestTable outcomes = new RequestTable();

  private long lastDrawnNumber;

  // Invariant: a permit above retentionFloor with no recorded outcome has never had one.
  private long retentionFloor;

  // Invariant: a key with no row and no tombstone has an edit number at or below its slot's floor.
  // These floors are apart from retentionFloor, so a delete expires no permit of an existing row.
  private final long[] tombstoneFloors = new long[Key.SLOT_COUNT];

  // A digest of tombstoneFloors, which is 0 while they all are.
  private long tombstoneFloorSum;

  /** Restores the result of {@link #encodeFields}; {@code fields} is empty before format 4. */
  PermitLedger(long[] fields) {
    if (fields.length == 0) {
      return;
    }
    LongBuffer in = LongBuffer.wrap(fields);
    lastDrawnNumber = in.get();
    retentionFloor = in.get();
    outcomes.decodePeriods(in);
    for (int slot = 0; slot < Key.SLOT_COUNT; slot++) {
      raiseTombstoneFloor(slot, in.get());
    }
  }

  /** Returns everything but the outcomes. */
  long[] encodeFields() {
    LongStream.Builder out = LongStream.builder().add(lastDrawnNumber).add(retentionFloor);
    outcomes.encodePeriods(out);
    LongStream.of(tombstoneFloors).forEach(out);
    return out.build().toArray();
  }

  long computeDigest() {
    return Hashing.komihash5_0()
        .hashStream()
        .putLong(lastDrawnNumber)
        .putLong(retentionFloor)
        .putLong(tombstoneFloorSum)
        .putLong(outcomes.getRecordCount())
        .getAsLong();
  }

  long getLastDrawnNumber() {
    return lastDrawnNumber;
  }

  void drawNumbers(int count) {
    lastDrawnNumber += count;
  }

  /**
   * Drops the outcomes through {@code expiryMillis} of the log's elapsed time.
   *
   * @param elapsedMillis the time of the outcomes that were recorded since the last call
   */
  void expireOutcomes(long elapsedMillis, long expiryMillis) {
    outcomes.recordTime(elapsedMillis);
    outcomes.expireThrough(
        expiryMillis, (id, _) -> retentionFloor = Math.max(retentionFloor, id.low()));
  }

  void raiseTombstoneFloor(int slot, long editNumber) {
    if (editNumber > tombstoneFloors[slot]) {
      tombstoneFloorSum += (editNumber - tombstoneFloors[slot]) * StoreState.hashSlot(slot);
      tombstoneFloors[slot] = editNumber;
    }
  }

  /** Returns why the permit {@code id}, which has no recorded outcome, can write no row. */
  @Nullable RequestError findRefusal(RequestId id, long historyId) {
    if (id.high() != historyId || id.low() <= retentionFloor) {
      return CommitRefusals.EXPIRED_PERMIT;
    }
    return id.low() > lastDrawnNumber ? CommitRefusals.UNDRAWN_PERMIT : null;
  }

  /** Returns why the permit {@code number} may not write {@code key}, which has {@code row}. */
  @Nullable FinalRefusal findLaterEdit(long number, Key key, @Nullable Row row) {
    if (row == null) {
      return number <= tombstoneFloors[key.getSlot()] ? FinalRefusal.EXPIRED : null;
    }
    return number <= row.getEditNumber() ? FinalRefusal.SUPERSEDED : null;
  }
}
