package dev.fencecache.simulator.check;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.OutboxBatch;
import dev.fencecache.core.data.SlotSet;
import dev.fencecache.core.message.FeedMessage.Range;
import dev.fencecache.core.message.FeedMessage.Segment;
import dev.fencecache.simulatedruntime.database.CommittedWrite;
import dev.fencecache.simulatedruntime.database.SimulatedHistory;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The history has one write, at position 5. */
class RangeCheckerTest {
  private static final long HISTORY_ID = 1;
  private static final Key KEY = Key.of("product:1");

  private final AnswerChecker answers = new AnswerChecker();
  private final RangeChecker checker = new RangeChecker(answers);

  @BeforeEach
  void addHistory() {
    var history = new SimulatedHistory(HISTORY_ID);
    history.addWrite(new CommittedWrite(KEY, new byte[1], 5, 5, 1, 0));
    answers.addHistory(history, 0);
  }

  @Test
  void requiresRecordOnlyInBatchThatCoversPositionAndSlot() {
    checker.checkBatch("relay", SlotSet.ALL, new OutboxBatch(HISTORY_ID, 5, 9, List.of()));
    var batch = new OutboxBatch(HISTORY_ID, 4, 5, List.of());
    checker.checkBatch("relay", SlotSet.select(slot -> slot != KEY.getSlot()), batch);

    assertThatThrownBy(() -> checker.checkBatch("relay", SlotSet.ALL, batch))
        .hasMessageStartingWith(Invariant.RANGE_IS_COMPLETE.name());
  }

  @Test
  void requiresFenceAtOrAfterWriteInRange() {
    checkSegment(5);
    checkSegment(6);

    assertThatThrownBy(() -> checkSegment(4))
        .hasMessageStartingWith(Invariant.RANGE_IS_COMPLETE.name());
  }

  private void checkSegment(long fence) {
    List<Range> ranges = List.of(new Range(4, 5, 0, new int[] {KEY.getSlot()}));
    long[] fences = {KEY.getHash(), fence};
    checker.checkSegment("cache", HISTORY_ID, new Segment(ranges, fences, List.of()));
  }
}
