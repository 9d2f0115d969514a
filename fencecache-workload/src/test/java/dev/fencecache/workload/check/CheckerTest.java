package dev.fencecache.workload.check;

import static dev.fencecache.workload.check.ConstructedHistory.INITIAL;
import static dev.fencecache.workload.check.ConstructedHistory.NOT_FOUND;
import static dev.fencecache.workload.check.ConstructedHistory.createDelete;
import static dev.fencecache.workload.check.ConstructedHistory.createValue;
import static dev.fencecache.workload.check.ConstructedHistory.moveToSecondHistory;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.workload.log.FaultLog;
import dev.fencecache.workload.log.FaultLog.EndedHistory;
import dev.fencecache.workload.log.LogRecord;
import dev.fencecache.workload.log.LogRecord.Row;
import dev.fencecache.workload.statistics.RequestStatistics;
import dev.fencecache.workload.statistics.RequestStatistics.Count;
import dev.fencecache.workload.statistics.RunStatistics;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CheckerTest {
  private static final int WRITER = 0;
  private static final int READER = 1;
  private static final Row FIRST = createValue(1, 10);
  private static final Row SECOND = createValue(2, 20);

  private ConstructedHistory history;

  @BeforeEach
  void createHistory(@TempDir Path directory) {
    history = new ConstructedHistory(directory);
  }

  @Test
  void acceptsAnswersUpToExactlyFiveSecondsStale() {
    history.addWrite(WRITER, 1000, FIRST);
    history.addRead(WRITER, 1002, FIRST);
    history.addRead(READER, 6001, INITIAL);
    history.addRead(READER, 6003, FIRST);
    history.setFinalState(FIRST);

    assertClean();
    assertThat(history.computeCheckResult().checkedReadCount()).isEqualTo(3);
  }

  @Test
  void p1FailsOnAValueThatNoOneWrote() {
    history.addRead(READER, 1000, FIRST);

    assertOnlyViolation(Promise.P1);
  }

  @Test
  void p1FailsOnAValueThatWasSentButNeverCommitted() {
    history.addAttempt(1000, FIRST);
    history.addRead(READER, 2000, FIRST);

    assertOnlyViolation(Promise.P1);
  }

  @Test
  void p1FailsOnAValueReadBeforeItWasSent() {
    history.addRead(READER, 500, FIRST);
    history.addWrite(WRITER, 1000, FIRST);

    assertOnlyViolation(Promise.P1);
  }

  @Test
  void p1FailsOnNotFoundWithoutACommittedDelete() {
    history.addWrite(WRITER, 1000, FIRST);
    history.addAttempt(1500, NOT_FOUND);
    history.addRead(READER, 2000, NOT_FOUND);

    assertOnlyViolation(Promise.P1);
  }

  @Test
  void p1FailsOnOldBytesThatClaimANewVersion() {
    history.addWrite(WRITER, 1000, FIRST);
    history.addWrite(WRITER, 2000, SECOND);
    history.addRead(READER, 3000, createValue(1, SECOND.version()));

    assertOnlyViolation(Promise.P1);
  }

  @Test
  void p1FailsOnAnotherMachinesOldBytesThatClaimANewVersion() {
    history.addRemoteWrite(1000, FIRST);
    history.addRemoteWrite(2000, SECOND);
    history.addRead(READER, 9000, createValue(1, SECOND.version()));

    assertOnlyViolation(Promise.P1);
  }

  @Test
  void p1FailsOnAWriteThatCommittedTwice() {
    history.addWrite(WRITER, 1000, FIRST);
    history.addOutboxRecord(1500, 11);

    assertOnlyViolation(Promise.P1);
  }

  @Test
  void countsAnAcknowledgedWriteThatTheOutboxLacksAsLost() {
    history.addUnauditedWrite(WRITER, 1000, FIRST);

    assertThat(history.computeCheckResult().lostWriteCount()).isEqualTo(1);
  }

  @Test
  void countsAcknowledgedWritesThatTheFinalStateLacksAsLost() {
    history.addWrite(WRITER, 1000, FIRST);
    history.addWrite(WRITER, 2000, SECOND);
    history.addWrite(WRITER, 3000, createDelete(30));
    history.setFinalState(FIRST);

    assertThat(history.computeCheckResult().lostWriteCount()).isEqualTo(2);
  }

  @Test
  void p2FailsJustAfterFiveSecondsFromTheFirstMissedWrite() {
    history.addWrite(WRITER, 1000, FIRST);
    history.addWrite(WRITER, 5000, SECOND);
    history.addRead(READER, 6002, INITIAL);

    assertOnlyViolation(Promise.P2);
  }

  @Test
  void p2FailsOnMissingAWriteThatOnlyTheOutboxShows() {
    history.addRemoteWrite(1000, FIRST);
    history.addRead(READER, 6003, INITIAL);

    assertOnlyViolation(Promise.P2);
  }

  @Test
  void p2DatesACommitByTheFirstReadThatObservedIt() {
    history.addAttempt(1000, FIRST);
    history.addRead(WRITER, 1010, FIRST);
    history.addOutboxRecord(4000, FIRST.version());
    history.addRead(READER, 6500, INITIAL);

    assertOnlyViolation(Promise.P2);
  }

  @Test
  void p2FailsOnNotFoundAfterAnotherMachineRecreatedTheRow() {
    history.addRemoteWrite(1000, createDelete(10));
    history.addRemoteWrite(2000, SECOND);
    history.addRead(READER, 7000, NOT_FOUND);
    history.addRead(READER, 7100, NOT_FOUND);

    assertOnlyViolation(Promise.P2);
  }

  @Test
  void ordersAnotherMachinesDeleteAfterAGroupRestart() {
    history.addWrite(WRITER, 1000, moveToSecondHistory(FIRST));
    history.addRemoteWrite(2000, createDelete(20));
    history.addRead(READER, 8000, moveToSecondHistory(NOT_FOUND));
    history.setFinalState(moveToSecondHistory(NOT_FOUND));

    assertClean();
  }

  @Test
  void countsAWriteThatAGroupRestartLost() {
    history.addWrite(WRITER, 1000, FIRST);
    history.addRead(READER, 8000, moveToSecondHistory(INITIAL));
    history.setFinalState(moveToSecondHistory(INITIAL));

    assertThat(history.computeCheckResult().violationCounts()).containsKey(Promise.P2);
    assertThat(history.computeCheckResult().lostWriteCount()).isOne();
  }

  @Test
  void p3FailsWhenASessionMissesItsOwnWrite() {
    history.addWrite(WRITER, 1000, FIRST);
    history.addRead(WRITER, 1002, INITIAL);

    assertOnlyViolation(Promise.P3);
  }

  @Test
  void p3FailsWhenASessionMissesItsOwnDelete() {
    history.addWrite(WRITER, 1000, createDelete(10));
    history.addRead(WRITER, 5900, INITIAL);

    assertOnlyViolation(Promise.P3);
  }

  @Test
  void p4FailsWhenASessionReadsAnOlderVersion() {
    history.addWrite(WRITER, 6900, FIRST);
    history.addRead(READER, 6950, FIRST);
    history.addRead(WRITER, 8000, FIRST);
    history.addRead(READER, 11_000, INITIAL);

    assertOnlyViolation(Promise.P4);
  }

  @Test
  void p4FailsWhenADeletedValueReturns() {
    history.addRemoteWrite(1000, createDelete(10));
    history.addRead(READER, 1100, NOT_FOUND);
    history.addRead(READER, 1200, INITIAL);

    assertOnlyViolation(Promise.P4);
  }

  @Test
  void ordersNotFoundAsTheOldestDeleteThatExplainsIt() {
    history.addWrite(WRITER, 1000, createDelete(10));
    history.addWrite(WRITER, 1100, SECOND);
    history.addWrite(WRITER, 1200, createDelete(30));
    history.addRead(READER, 2000, NOT_FOUND);
    history.addRead(READER, 2100, SECOND);
    history.addRead(READER, 2200, NOT_FOUND);
    assertClean();

    history.addRead(READER, 2300, SECOND);
    assertOnlyViolation(Promise.P4);
  }

  @Test
  void doesNotOrderOverlappingRequestsOrSessionsAcrossARestart() {
    history.addWrite(WRITER, 1000, FIRST);
    history.addRead(WRITER, 1000, 1050, INITIAL);
    history.addClientRestart();
    history.addRead(WRITER, 3000, INITIAL);

    assertClean();
  }

  @Test
  void separatesWritesOfEqualBytesByVersion() {
    history.addRemoteWrite(1000, FIRST);
    history.addRemoteWrite(2000, createValue(1, 20));
    history.addRead(READER, 9000, createValue(1, 20));
    assertClean();

    history.addRead(WRITER, 9100, FIRST);
    assertOnlyViolation(Promise.P2);
  }

  @Test
  void ordersByReceiptVersionsWhenPositionsAreInexact() {
    history.addUnauditedWrite(LogRecord.NO_SESSION, 1000, FIRST);
    history.addUnauditedWrite(WRITER, 1003, SECOND);
    history.addOutboxRecord(1010, 500);
    history.addRead(READER, 6003, FIRST);
    history.addRead(READER, 6010, FIRST);

    CheckResult verdict = history.checkHistory(false, FaultLog.EMPTY).verdict();
    assertThat(verdict.violationCounts()).isEqualTo(Map.of(Promise.P2, 1L));
    assertThat(verdict.lostWriteCount()).isZero();
  }

  @ParameterizedTest
  @ValueSource(longs = {Long.MIN_VALUE, 4_900_000})
  void requiresEveryCommitThatTheCacheAcknowledgedBeforeAPromotion(long lossStartMicros) {
    history.addWrite(WRITER, 1000, FIRST);
    history.addWrite(WRITER, 5000, SECOND);
    history.addRead(READER, 12_000, moveToSecondHistory(FIRST));
    history.setFinalState(moveToSecondHistory(FIRST));

    CheckResult verdict = checkPromotion(ConstructedHistory.FIRST_HISTORY, lossStartMicros);
    assertThat(verdict.violationCounts()).isEqualTo(Map.of(Promise.P2, 1L));
    assertThat(verdict.lostWriteCount()).isEqualTo(1);
    assertThat(verdict.databaseLostWriteCount()).isZero();
  }

  @Test
  void excusesOnlyTheCommitsThatAPromotionLost() {
    history.usePlainSql();
    history.addWrite(WRITER, 1000, FIRST);
    history.addRemoteWrite(3000, createValue(3, 15));
    history.addWrite(WRITER, 5000, SECOND);
    history.addRead(WRITER, 12_000, moveToSecondHistory(FIRST));
    history.addRead(READER, 12_000, moveToSecondHistory(INITIAL));
    history.setFinalState(moveToSecondHistory(FIRST));

    CheckResult verdict = checkPromotion(ConstructedHistory.FIRST_HISTORY, 3_000_000);
    assertThat(verdict.violationCounts()).isEqualTo(Map.of(Promise.P2, 1L));
    assertThat(verdict.lostWriteCount()).isZero();
    assertThat(verdict.databaseLostWriteCount()).isEqualTo(1);
  }

  @Test
  void requiresWriteThatWasCommittedBeforeTheLastReplayedCommit() {
    history.usePlainSql();
    history.addWrite(WRITER, 1000, FIRST);
    history.addWrite(WRITER, 5000, SECOND);
    history.addRead(READER, 12_000, moveToSecondHistory(FIRST));
    history.setFinalState(moveToSecondHistory(FIRST));

    CheckResult excused = checkPromotion(ConstructedHistory.FIRST_HISTORY, 4_900_000);
    assertThat(excused.violationExamples()).isEmpty();
    assertThat(excused.databaseLostWriteCount()).isEqualTo(1);

    CheckResult replayed = checkPromotion(ConstructedHistory.FIRST_HISTORY, 5_100_000);
    assertThat(replayed.violationCounts()).isEqualTo(Map.of(Promise.P2, 1L));
    assertThat(replayed.lostWriteCount()).isEqualTo(1);
  }

  @Test
  void takesNoCommitTimeOfLostWriteFromOutboxRecordOfEarlierOne() {
    history.usePlainSql();
    history.addWrite(WRITER, 1000, FIRST);
    history.addUnauditedWrite(WRITER, 5000, SECOND);
    history.addRead(READER, 12_000, moveToSecondHistory(FIRST));
    history.setFinalState(moveToSecondHistory(FIRST));

    assertThat(checkPromotion(ConstructedHistory.FIRST_HISTORY, 4_900_000).violationExamples())
        .isEmpty();
    assertThat(checkPromotion(ConstructedHistory.FIRST_HISTORY, 5_100_000).lostWriteCount())
        .isEqualTo(1);
  }

  @Test
  void takesCommitTimeOfSqlWriteOnPromotedServerFromItsOutboxRecord() {
    history.usePlainSql();
    history.addWrite(WRITER, 1000, FIRST);
    history.addRemoteWrite(5000, SECOND);
    history.addRead(READER, 12_000, moveToSecondHistory(FIRST));
    history.setFinalState(moveToSecondHistory(SECOND));

    assertThat(checkPromotion(ConstructedHistory.FIRST_HISTORY, 2_000_000).violationCounts())
        .isEqualTo(Map.of(Promise.P2, 1L));
  }

  @Test
  void ordersAHistoryThatTheAuditMissedBeforeThePromotedOne() {
    history.usePlainSql();
    long crashHistoryId = 9;
    Row lostValue = new Row(FIRST.id(), FIRST.valueHash(), crashHistoryId, FIRST.version());
    history.addUnauditedWrite(WRITER, 1000, lostValue);
    history.addUnauditedWrite(WRITER, 2000, moveToSecondHistory(SECOND));
    history.addEmptyAuditBatch(2002, ConstructedHistory.SECOND_HISTORY);
    history.addRead(READER, 12_000, moveToSecondHistory(SECOND));
    history.setFinalState(moveToSecondHistory(SECOND));

    CheckResult verdict = checkPromotion(crashHistoryId, Long.MIN_VALUE);
    assertThat(verdict.violationExamples()).isEmpty();
    assertThat(verdict.databaseLostWriteCount()).isEqualTo(1);

    history.addRead(WRITER, 13_000, lostValue);
    assertThat(checkPromotion(crashHistoryId, Long.MIN_VALUE).violationCounts())
        .isEqualTo(Map.of(Promise.P2, 1L));
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1000})
  void ordersRepeatedCommitBeforeLaterWriteOfFirstHistory(long receiptIncrease) {
    long secondId = ConstructedHistory.SECOND_HISTORY;
    Row repeated =
        new Row(FIRST.id(), FIRST.valueHash(), secondId, FIRST.version() + receiptIncrease);
    Row raised = new Row(SECOND.id(), SECOND.valueHash(), secondId, SECOND.version() + 1000);
    history.addRead(READER, 500, INITIAL);
    history.addUnauditedWrite(WRITER, 1000, repeated);
    history.addUnauditedWrite(READER, 1000, SECOND);
    history.addRead(WRITER, 12_000, raised);
    history.setFinalState(raised);
    assertThat(checkPromotion(ConstructedHistory.FIRST_HISTORY, 2_000_000).violationExamples())
        .isEmpty();

    history.addRead(WRITER, 13_000, repeated);

    assertThat(checkPromotion(ConstructedHistory.FIRST_HISTORY, 2_000_000).violationCounts())
        .isEqualTo(Map.of(Promise.P2, 1L));
  }

  @Test
  void scoresOnlyCorrectTimelyAnswersOutsideClientOutages() {
    history.addWrite(WRITER, 1000, FIRST);
    history.addRead(READER, 1101, INITIAL);
    history.addRead(READER, 2000, 2011, FIRST);
    history.addRead(READER, 3000, SECOND);
    history.addRead(READER, 3990, 5000, FIRST);

    var pause =
        new FaultLog(
            List.of(),
            List.of(new FaultLog.ClientOutage(0, 4_000_000, 4_999_000)),
            List.of(),
            List.of());
    RunStatistics.PhaseStatistics phase =
        history.checkHistory(true, pause).statistics().phases().getFirst();
    RequestStatistics reads = phase.reads().computeTotal();
    assertThat(reads.getCount(Count.REQUESTS)).isEqualTo(3);
    assertThat(reads.getCount(Count.ON_TIME)).isEqualTo(1);
    assertThat(reads.getCount(Count.WITHIN_50_MS)).isEqualTo(2);
    assertThat(reads.staleness().getMaxMillis()).isEqualTo(100);
    assertThat(phase.visibility().getMaxMillis()).isEqualTo(100);
  }

  private CheckResult checkPromotion(long endedHistoryId, long lossStartMicros) {
    var ended = new EndedHistory(endedHistoryId, lossStartMicros);
    return history
        .checkHistory(false, new FaultLog(List.of(), List.of(), List.of(ended), List.of()))
        .verdict();
  }

  private void assertClean() {
    assertThat(history.computeCheckResult().violationExamples()).isEmpty();
  }

  private void assertOnlyViolation(Promise promise) {
    CheckResult verdict = history.computeCheckResult();
    assertThat(verdict.violationCounts())
        .as("%s", verdict.violationExamples())
        .isEqualTo(Map.of(promise, 1L));
  }
}
