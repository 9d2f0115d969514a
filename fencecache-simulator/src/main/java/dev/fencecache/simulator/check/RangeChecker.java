package dev.fencecache.simulator.check;

import dev.fencecache.core.data.Fences;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.OutboxBatch;
import dev.fencecache.core.data.SlotSet;
import dev.fencecache.core.message.FeedMessage.Range;
import dev.fencecache.core.message.FeedMessage.Segment;
import dev.fencecache.simulatedruntime.database.CommittedWrite;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.stream.IntStream;

/** Checks that a message that covers a range of positions invalidates every write in that range. */
public final class RangeChecker {
  private final AnswerChecker answers;

  public RangeChecker(AnswerChecker answers) {
    this.answers = answers;
  }

  /** Checks a batch of a subscription to {@code slots}. */
  public void checkBatch(String sourceId, SlotSet slots, OutboxBatch batch) {
    var positions = new HashMap<Key, Long>();
    batch.records().forEach(record -> positions.merge(record.key(), record.position(), Math::max));
    for (CommittedWrite write :
        answers.getHistory(batch.historyId()).findWrites(batch.after(), batch.completeThrough())) {
      if (slots.contains(write.key().getSlot())
          && positions.getOrDefault(write.key(), 0L) < write.position()) {
        throw createViolation(sourceId, write, batch.after(), batch.completeThrough());
      }
    }
  }

  /** Checks a segment of the feed. */
  public void checkSegment(String sourceId, long historyId, Segment segment) {
    for (Range range : segment.ranges()) {
      for (CommittedWrite write :
          answers.getHistory(historyId).findWrites(range.after(), range.through())) {
        if (!hasFence(segment, write)
            && Arrays.binarySearch(range.slots(), write.key().getSlot()) >= 0) {
          throw createViolation(sourceId, write, range.after(), range.through());
        }
      }
    }
  }

  /** Checks the primary's fences of {@code keys}. */
  public void checkFences(String sourceId, List<Key> keys, Fences fences) {
    long through = fences.through().position();
    for (int index = 0; index < keys.size(); index++) {
      CommittedWrite write =
          answers.getHistory(fences.through().historyId()).findLastWrite(keys.get(index), through);
      if (write != null && write.position() > fences.positions()[index]) {
        throw createViolation(sourceId, write, fences.positions()[index], through);
      }
    }
  }

  private static boolean hasFence(Segment segment, CommittedWrite write) {
    long[] fences = segment.fences();
    return IntStream.range(0, segment.getFenceCount())
        .anyMatch(
            index ->
                fences[2 * index] == write.key().getHash()
                    && fences[2 * index + 1] >= write.position());
  }

  private static InvariantViolationException createViolation(
      String sourceId, CommittedWrite write, long after, long through) {
    return new InvariantViolationException(
        Invariant.RANGE_IS_COMPLETE,
        "source=%s omits key=%s position=%d from after=%d through=%d"
            .formatted(sourceId, write.key(), write.position(), after, through));
  }
}
