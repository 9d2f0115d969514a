package dev.fencecache.core.data;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SlotRecordsTest {
  @Test
  void claimsOnlyTheSequencesThatItWasGiven() {
    assertThat(
            groupSequences(
                LongStream.of(OutboxRecord.UNNUMBERED, 5, 6, OutboxRecord.UNNUMBERED, 7, 9)))
        .extracting(SlotRecords::afterSequence, SlotRecords::getThroughSequence)
        .containsExactly(tuple(4L, 7L), tuple(8L, 9L));
  }

  @Test
  void splitsRunThatExceedsOneMessageEntry() {
    assertThat(groupSequences(LongStream.rangeClosed(1, 300)))
        .extracting(SlotRecords::afterSequence, SlotRecords::getThroughSequence)
        .containsExactly(tuple(0L, 256L), tuple(256L, 300L));
  }

  private static List<SlotRecords> groupSequences(LongStream sequences) {
    return SlotRecords.groupBySlot(
        sequences.mapToObj(sequence -> new OutboxRecord(1, Key.of("key"), sequence)).toList());
  }
}
