package dev.fencecache.benchmarks.relay;

import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.OutboxBatch;
import dev.fencecache.core.data.OutboxRecord;
import dev.fencecache.core.link.StreamListener;
import java.util.concurrent.Semaphore;

/** Counts the records of a stream, and checks that each slot's arrive once and in order. */
final class CountingSubscriber implements StreamListener {
  private final long[] slotSequences = new long[Key.SLOT_COUNT];
  private final Semaphore receivedRecords;

  /**
   * Releases one permit of {@code receivedRecords} for each record that is the next of its slot.
   */
  CountingSubscriber(Semaphore receivedRecords) {
    this.receivedRecords = receivedRecords;
  }

  @Override
  public void onBatch(OutboxBatch batch) {
    int orderedCount = 0;
    for (OutboxRecord record : batch.records()) {
      if (record.slotSequence() == ++slotSequences[record.key().getSlot()]) {
        orderedCount++;
      }
    }
    receivedRecords.release(orderedCount);
  }

  @Override
  public void onStreamStart(long position) {}

  @Override
  public void onHistoryMismatch() {}
}
