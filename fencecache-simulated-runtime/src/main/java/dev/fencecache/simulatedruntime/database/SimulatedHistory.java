package dev.fencecache.simulatedruntime.database;

import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.OutboxBatch;
import dev.fencecache.core.data.OutboxRecord;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Every write of one history, kept forever: the state of a simulated database, and the ground truth
 * against which checkers judge answers.
 */
public final class SimulatedHistory {
  private final long historyId;
  private final List<CommittedWrite> writes = new ArrayList<>();
  private final Map<Key, List<CommittedWrite>> writesByKey = new HashMap<>();
  private final NavigableMap<Long, List<CommittedWrite>> writesByPosition = new TreeMap<>();

  public SimulatedHistory(long historyId) {
    this.historyId = historyId;
  }

  public long getHistoryId() {
    return historyId;
  }

  /** Records {@code write}, whose position must not precede that of an earlier write. */
  public void addWrite(CommittedWrite write) {
    writes.add(write);
    writesByKey.computeIfAbsent(write.key(), key -> new ArrayList<>()).add(write);
    writesByPosition.computeIfAbsent(write.position(), position -> new ArrayList<>()).add(write);
  }

  /** Returns the writes to {@code key} in commit order. */
  public List<CommittedWrite> getWrites(Key key) {
    return writesByKey.getOrDefault(key, List.of());
  }

  /** Returns the writes in {@code (after, through]} in commit order. */
  public List<CommittedWrite> findWrites(long after, long through) {
    var result = new ArrayList<CommittedWrite>();
    writesByPosition.subMap(after, false, through, true).values().forEach(result::addAll);
    return result;
  }

  /** Returns the last write to {@code key} at or before {@code position}, or null if none. */
  public @Nullable CommittedWrite findLastWrite(Key key, long position) {
    List<CommittedWrite> keyWrites = getWrites(key);
    for (int index = keyWrites.size() - 1; index >= 0; index--) {
      if (keyWrites.get(index).position() <= position) {
        return keyWrites.get(index);
      }
    }
    return null;
  }

  long[] countSlotWrites(long position) {
    long[] counts = new long[Key.SLOT_COUNT];
    for (CommittedWrite write : writes) {
      if (write.position() <= position && write.slotSequence() != OutboxRecord.UNNUMBERED) {
        counts[write.key().getSlot()]++;
      }
    }
    return counts;
  }

  List<OutboxRecord> findSlotRecords(int slot, long afterSequence, long throughSequence) {
    return writes.stream()
        .filter(write -> write.key().getSlot() == slot)
        .filter(write -> write.slotSequence() > afterSequence)
        .filter(write -> write.slotSequence() <= throughSequence)
        .map(CommittedWrite::toRecord)
        .toList();
  }

  OutboxBatch readBatch(long after, long through, int maxRecordCount) {
    var records = new ArrayList<OutboxRecord>();
    for (var entry : writesByPosition.subMap(after, false, through, true).entrySet()) {
      if (!records.isEmpty() && records.size() + entry.getValue().size() > maxRecordCount) {
        return new OutboxBatch(historyId, after, entry.getKey() - 1, records);
      }
      entry.getValue().forEach(write -> records.add(write.toRecord()));
    }
    return new OutboxBatch(historyId, after, through, records);
  }

  /** Returns a new history whose log equals this one's through {@code position}. */
  public SimulatedHistory continueHistory(long newHistoryId, long position) {
    var child = new SimulatedHistory(newHistoryId);
    findWrites(0, position).forEach(child::addWrite);
    return child;
  }

  /** Returns a new history with the writes through {@code position} and slot counts of 0. */
  SimulatedHistory forkHistory(long newHistoryId, long position) {
    var fork = new SimulatedHistory(newHistoryId);
    for (CommittedWrite write : findWrites(0, position)) {
      fork.addWrite(
          new CommittedWrite(
              write.key(),
              write.value(),
              write.version(),
              write.position(),
              OutboxRecord.UNNUMBERED,
              write.committedAtNanos()));
    }
    return fork;
  }
}
