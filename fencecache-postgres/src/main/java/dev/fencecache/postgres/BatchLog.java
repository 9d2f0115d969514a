package dev.fencecache.postgres;

import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.data.SlotCounts;
import dev.fencecache.core.data.SlotSet;
import dev.fencecache.core.outbox.Outbox;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The durable batches of one history, in the memory of the primary's origin. It numbers each slot's
 * writes, which SQL cannot do because it does not know the key hash. The numbering is a function of
 * the checkpoint and the batches, so a restarted origin repeats it. Confined to the event loop.
 */
final class BatchLog {
  private static final int MAX_INDEXED_WRITE_COUNT = 100_000;

  /**
   * The writes at one position, in write number order.
   *
   * @param keys null if any key may have been written
   */
  record Batch(@Nullable List<Key> keys, long[] writeNumbers) {}

  /**
   * Where one write is in the log.
   *
   * @param isLast whether no later write to its key has this position
   */
  record SequencedWrite(long position, long slotSequence, boolean isLast) {}

  private final LinkedHashMap<Long, SequencedWrite> writesByNumber = new LinkedHashMap<>();
  private Outbox outbox;
  private LogPosition head;
  private long everyKeyPosition;

  BatchLog(LogPosition checkpoint, long[] slotCounts) {
    this.head = checkpoint;
    this.outbox = new Outbox(checkpoint.position(), Arrays.copyOf(slotCounts, Key.SLOT_COUNT));
  }

  LogPosition getHead() {
    return head;
  }

  /** Returns the records that follow the checkpoint and the last "every key" batch. */
  Outbox getOutbox() {
    return outbox;
  }

  /** Returns the position of the last "every key" batch, or 0. */
  long getEveryKeyPosition() {
    return everyKeyPosition;
  }

  SlotCounts createCheckpoint() {
    return new SlotCounts(head.historyId(), head.position(), SlotSet.ALL, outbox.copySlotCounts());
  }

  /** Returns null for a write that is unsequenced, old, or part of an "every key" batch. */
  @Nullable SequencedWrite findWrite(long writeNumber) {
    return writesByNumber.get(writeNumber);
  }

  void appendBatch(Batch batch) {
    long position = head.position() + 1;
    head = new LogPosition(head.historyId(), position);
    List<Key> keys = batch.keys();
    if (keys == null) {
      // The gap in every slot keeps cache nodes that follow writers' deletes from passing this
      // batch.
      outbox =
          new Outbox(
              position, Arrays.stream(outbox.copySlotCounts()).map(count -> count + 1).toArray());
      everyKeyPosition = position;
      return;
    }
    var lastIndexes = new HashMap<Key, Integer>();
    for (int index = 0; index < keys.size(); index++) {
      lastIndexes.put(keys.get(index), index);
    }

    for (int index = 0; index < keys.size(); index++) {
      Key key = keys.get(index);
      long slotSequence = outbox.addRecord(position, key, false);
      writesByNumber.put(
          batch.writeNumbers()[index],
          new SequencedWrite(position, slotSequence, lastIndexes.remove(key, index)));
    }
    while (writesByNumber.size() > MAX_INDEXED_WRITE_COUNT) {
      writesByNumber.pollFirstEntry();
    }
  }
}
