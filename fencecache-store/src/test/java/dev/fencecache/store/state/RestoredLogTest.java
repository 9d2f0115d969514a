package dev.fencecache.store.state;

import static dev.fencecache.store.Transactions.createEntry;
import static dev.fencecache.store.Transactions.createPut;
import static dev.fencecache.store.Transactions.createTransaction;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.LogPosition;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares a lost log with a restored copy whose last entries had not committed. */
class RestoredLogTest {
  private static final long EPOCH_MICROS = 1_800_000_000_000_000L;
  private static final long HISTORY_ID = 7;

  private final SplittableRandom random = new SplittableRandom(1);
  private final LogEntry firstStart = createStart(0, LogPosition.NO_HISTORY, HISTORY_ID);
  private final LogEntry keptWrite = createWrite("kept");
  private final LogEntry lostWrite = createWrite("lost");

  @Test
  void uncommittedStartEntryDoesNotCoverLongerLogOfNextLeader() {
    StoreState lost = applyLog(firstStart, keptWrite, lostWrite);
    StoreState restored = applyLog(firstStart, keptWrite, createFailover(10), createRestart(60));

    assertThat(restored.getLineage().containsPosition(getHead(lost))).isFalse();
    assertThat(restored.getLineage().containsPosition(getHead(applyLog(firstStart, keptWrite))))
        .isTrue();
  }

  @ParameterizedTest
  @ValueSource(longs = {-3600, 5, 11})
  void uncommittedStartEntryDoesNotCoverWritesOfNextLeader(long nextLeaderSeconds) {
    StoreState lost = applyLog(firstStart, keptWrite, createFailover(nextLeaderSeconds), lostWrite);
    StoreState restored = applyLog(firstStart, keptWrite, createFailover(10), createRestart(60));

    assertThat(restored.getLineage().containsPosition(getHead(lost))).isFalse();
  }

  @Test
  void followerProvesNoLostPositionBeforeNewHistoryStarts() {
    StoreState lost = applyLog(firstStart, keptWrite, lostWrite);
    StoreState restored = applyLog(firstStart, keptWrite, createFailover(10));

    assertThat(restored.readRow(Key.of("key")).validThrough()).isLessThan(lost.getPosition());
  }

  @Test
  void overwrittenEntryDoesNotCoverWritesOfLeaderWithSlowClockThatLoadedSnapshot() {
    LogEntry failover = createFailover(3600);
    StoreState lost = reloadSnapshot(applyLog(firstStart, keptWrite, failover));
    lost.applyEntry(createFailover(10), _ -> {});
    lost.applyEntry(lostWrite, _ -> {});
    StoreState restored =
        applyLog(firstStart, keptWrite, failover, createWrite("overwritten"), createRestart(60));

    assertThat(restored.getLineage().containsPosition(getHead(lost))).isFalse();
  }

  @Test
  void replicaFollowsRestoredLogThatLacksReservationOfItsSnapshot() {
    StoreState replica = reloadSnapshot(applyLog(firstStart, keptWrite, createFailover(10)));
    StoreState restored = applyLog(firstStart, keptWrite);

    replica.replayEntry(restored.applyEntry(createWrite("overwritten"), _ -> {}));
    replica.replayEntry(restored.applyEntry(createRestart(60), _ -> {}));

    assertThat(replica.readRow(Key.of("key")))
        .usingRecursiveComparison()
        .isEqualTo(restored.readRow(Key.of("key")));
  }

  @Test
  void restartDirectlyAfterFailoverKeepsEveryPosition() {
    LogEntry failover = createFailover(10);
    LogPosition head = getHead(applyLog(firstStart, keptWrite, failover));
    StoreState restarted = applyLog(firstStart, keptWrite, failover, createRestart(60));

    assertThat(restarted.getLineage().containsPosition(head)).isTrue();
  }

  @Test
  void copyFromBeforeFirstCommittedEntrySharesNoPositionOrVersion() {
    LogPosition lostHead = getHead(applyLog(firstStart, lostWrite));
    LogEntry otherStart = createStart(1, LogPosition.NO_HISTORY, HISTORY_ID + 1);

    for (StoreState restored :
        List.of(applyLog(otherStart), applyLog(otherStart, createRestart(60)))) {
      assertThat(restored.getLineage().containsPosition(lostHead)).isFalse();
      assertThat(restored.getPosition()).isGreaterThan(lostHead.position());
    }
  }

  @Test
  void restoresWithResetClockAreMillionsOfVersionsApart() {
    long clockSeconds = -Duration.ofDays(365).toSeconds();
    long[] positions =
        LongStream.generate(
                () -> applyLog(firstStart, keptWrite, createRestart(clockSeconds)).getPosition())
            .limit(10)
            .sorted()
            .toArray();

    for (int index = 1; index < positions.length; index++) {
      assertThat(positions[index] - positions[index - 1]).isGreaterThan(2_000_000);
    }
  }

  private static StoreState applyLog(LogEntry... entries) {
    var state = new StoreState();
    for (LogEntry entry : entries) {
      state.applyEntry(entry, _ -> {});
    }
    return state;
  }

  private static StoreState reloadSnapshot(StoreState state) {
    try (Snapshot snapshot = state.openSnapshot(true)) {
      var loader = new SnapshotLoader(snapshot.readBlock(100_000));
      assertThat(loader.addBlock(snapshot.readBlock(100_000))).isTrue();
      return loader.getState();
    }
  }

  private static LogPosition getHead(StoreState state) {
    return new LogPosition(state.getHistoryId(), state.getPosition());
  }

  private static LogEntry createWrite(String value) {
    return createEntry(0, HISTORY_ID, 0, List.of(createTransaction(createPut("key", value))));
  }

  private LogEntry createFailover(long clockSeconds) {
    return createStart(clockSeconds, HISTORY_ID, LogPosition.NO_HISTORY);
  }

  private LogEntry createRestart(long clockSeconds) {
    return createStart(clockSeconds, HISTORY_ID, random.nextLong(1, Long.MAX_VALUE));
  }

  private LogEntry createStart(long clockSeconds, long historyId, long childHistoryId) {
    long startPosition = EPOCH_MICROS + clockSeconds * 1_000_000;
    return LogEntry.encode(
        LogEntry.Header.createUntimed(
            random.nextLong(), historyId, 0, startPosition, childHistoryId),
        List.of());
  }
}
