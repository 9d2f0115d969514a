package dev.fencecache.server.relay;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.Lineage;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.data.OutboxBatch;
import dev.fencecache.core.data.OutboxRecord;
import dev.fencecache.core.data.SlotSet;
import dev.fencecache.server.origin.OriginCluster;
import dev.fencecache.simulatedruntime.database.PositionModel;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The log of history 1 has the batches (10, 12], (12, 16] without records, and (16, 19]. */
class RelayLogTest {
  private final RelayLog log =
      new RelayLog(
          new OriginCluster(PositionModel.EXACT).client.getClock(),
          RelaySettings.DEFAULTS,
          new LogPosition(1, 10));

  @BeforeEach
  void appendBatches() {
    log.appendBatch(new OutboxBatch(1, 10, 12, createRecords(11, 12)));
    log.appendBatch(new OutboxBatch(1, 12, 16, List.of()));
    log.appendBatch(new OutboxBatch(1, 16, 19, createRecords(17, 18, 19)));
  }

  @ParameterizedTest
  @CsvSource({"10, 10", "11, 10", "12, 12", "14, 14", "18, 16", "19, 19", "25, 19"})
  void resumesBeforeTheBatchThatContainsTheFork(long fork, long expectedHead) {
    assertThat(log.tryAdoptHistory(createLineage(fork))).isTrue();

    List<OutboxRecord> expectedRecords =
        createRecords(11, 12, 17, 18, 19).stream()
            .filter(record -> record.position() <= expectedHead)
            .toList();
    assertThat(log.readBatch(10, SlotSet.ALL))
        .as("log after a fork")
        .isEqualTo(new OutboxBatch(2, 10, expectedHead, expectedRecords));
  }

  @Test
  void keepsNothingIfTheForkPrecedesItsStart() {
    assertThat(log.tryAdoptHistory(createLineage(9))).isFalse();
    assertThat(log.tryAdoptHistory(Lineage.of(2))).isFalse();
  }

  private static Lineage createLineage(long fork) {
    return new Lineage(2, List.of(new LogPosition(1, fork)));
  }

  private static List<OutboxRecord> createRecords(long... positions) {
    return LongStream.of(positions)
        .mapToObj(position -> new OutboxRecord(position, Key.of("row"), position))
        .toList();
  }
}
