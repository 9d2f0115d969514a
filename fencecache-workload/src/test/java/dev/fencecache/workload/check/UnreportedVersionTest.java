package dev.fencecache.workload.check;

import static dev.fencecache.workload.check.ConstructedHistory.createValue;
import static dev.fencecache.workload.log.LogRecord.UNREPORTED_VERSION;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.workload.log.FaultLog;
import dev.fencecache.workload.log.FaultLog.EndedHistory;
import dev.fencecache.workload.log.LogRecord.Row;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Answers without a version, as those of {@code GET}, are judged by their bytes. */
class UnreportedVersionTest {
  @TempDir Path directory;

  @Test
  void findsStaleAnswerAndValueThatNobodyWrote() {
    var history = new ConstructedHistory(directory);
    history.addWrite(0, 100, createValue(1, 10));
    history.addRead(0, 150, createValue(1, UNREPORTED_VERSION));
    history.addWrite(0, 200, createValue(2, 11));
    history.addRead(0, 300, createValue(1, UNREPORTED_VERSION));
    history.addRead(0, 400, createValue(3, UNREPORTED_VERSION));

    assertThat(history.computeCheckResult().violationCounts())
        .containsEntry(Promise.P3, 1L)
        .containsEntry(Promise.P1, 1L);
  }

  @Test
  void takesVersionOfUnacknowledgedWriteOnlyFromAnswersThatHaveOne() {
    var history = new ConstructedHistory(directory);
    history.addRemoteWrite(100, createValue(1, 10));
    history.addRead(0, 200, createValue(1, UNREPORTED_VERSION));
    history.addRead(0, 300, createValue(1, 10));
    history.addRemoteWrite(400, createValue(2, 11));
    history.addRead(0, 500, createValue(2, UNREPORTED_VERSION));

    CheckResult result =
        history.checkHistory(/* exactPositions= */ false, FaultLog.EMPTY).verdict();

    assertThat(result.violationCounts().values()).allMatch(count -> count == 0);
    assertThat(result.unorderedReadCount()).isOne();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void findsStaleValueOfAnotherMachine(boolean exactPositions) {
    var history = new ConstructedHistory(directory);
    history.addRemoteWrite(100, createValue(1, 10));
    history.addRead(0, 150, createAnswer(1));
    history.addRemoteWrite(200, createValue(2, 11));
    history.addRead(1, 250, createAnswer(2));
    history.addRead(0, 5100, createAnswer(1));
    history.addRead(0, 5300, createAnswer(1));

    assertViolations(history, exactPositions, Promise.P2);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void findsSessionThatGoesBackward(boolean exactPositions) {
    var history = new ConstructedHistory(directory);
    history.addRemoteWrite(100, createValue(1, 10));
    history.addRead(0, 150, createAnswer(1));
    history.addRead(0, 160, ConstructedHistory.INITIAL);
    history.addRemoteWrite(200, createValue(2, 11));
    history.addRead(0, 250, createAnswer(2));
    history.addRead(0, 300, createAnswer(1));
    history.addRead(1, 310, createAnswer(1));
    history.addWrite(1, 400, createValue(3, 12));
    history.addRead(1, 500, createAnswer(2));

    assertViolations(history, exactPositions, Promise.P3, Promise.P4, Promise.P4);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void findsValueOfAttemptThatNeverCommitted(boolean exactPositions) {
    var history = new ConstructedHistory(directory);
    history.addRemoteWrite(100, createValue(1, 10));
    history.addAttempt(200, createValue(2, 11));
    history.addRead(0, 300, createAnswer(2));

    assertViolations(history, exactPositions, Promise.P1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void findsValueThatIsReadBeforeItsWrite(boolean exactPositions) {
    var history = new ConstructedHistory(directory);
    history.addRead(0, 50, createAnswer(1));
    history.addRemoteWrite(100, createValue(1, 10));

    assertViolations(history, exactPositions, Promise.P1);
  }

  @Test
  void findsMoreValuesThanOutboxRecords() {
    var history = new ConstructedHistory(directory);
    history.addAttempt(99, createValue(1, 10));
    history.addRemoteWrite(100, createValue(2, 10));
    history.addRead(0, 200, createAnswer(1));
    history.addRead(1, 300, createAnswer(2));

    assertViolations(history, /* exactPositions= */ true, Promise.P1);
  }

  @Test
  void findsStaleValueOfOverlappingWritesFromAuditAlone() {
    var history = new ConstructedHistory(directory);
    history.addRemoteWrite(100, createValue(1, 10));
    history.addRemoteWrite(101, createValue(2, 11));
    history.addRemoteWrite(200, createValue(3, 12));
    history.addRemoteWrite(201, createValue(4, 13));
    history.addRead(0, 5300, createAnswer(2));

    assertViolations(history, /* exactPositions= */ true, Promise.P2);
  }

  @Test
  void acceptsOlderValueAfterPromotionThatMayHaveLostTheNewer() {
    var history = new ConstructedHistory(directory);
    history.addRemoteWrite(100, createValue(1, 10));
    history.addRead(0, 150, createAnswer(1));
    history.addAttempt(200, createValue(2, 11));
    history.addRead(0, 250, createAnswer(2));
    history.addRead(0, 9000, createAnswer(1));
    var ended = new EndedHistory(ConstructedHistory.FIRST_HISTORY, 190_000);

    assertThat(
            history
                .checkHistory(false, new FaultLog(List.of(), List.of(), List.of(ended), List.of()))
                .verdict()
                .violationExamples())
        .isEmpty();
  }

  /** The writes overlap and commit out of order, and some fail. Each read lags by under 5 s. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void acceptsRandomCorrectHistories(boolean exactPositions) throws IOException {
    record Commit(long commitMillis, int tag) {}
    for (int seed = 0; seed < 100; seed++) {
      var random = new Random(seed);
      var history = new ConstructedHistory(Files.createTempDirectory(directory, ""));
      var commits = new ArrayList<Commit>();
      long startMillis = 0;
      for (int tag = 1; tag <= 30; tag++) {
        startMillis += 1 + random.nextInt(600);
        history.addAttempt(startMillis, createAnswer(tag));
        if (random.nextInt(12) > 0) {
          commits.add(new Commit(startMillis + random.nextInt(500), tag));
        }
      }
      commits.sort(Comparator.comparingLong(Commit::commitMillis));
      long observedMillis = 0;
      for (int index = 0; index < commits.size(); index++) {
        observedMillis =
            Math.max(observedMillis, commits.get(index).commitMillis() + random.nextInt(200));
        history.addOutboxRecord(observedMillis, 10 + index);
      }
      long[] lagsMillis = {0, 300, 4900};
      for (long readMillis = 0; readMillis < 20_000; readMillis += 2 + random.nextInt(200)) {
        int session = random.nextInt(lagsMillis.length);
        long visibleMillis = readMillis - lagsMillis[session];
        int count = (int) commits.stream().filter(c -> c.commitMillis() <= visibleMillis).count();
        long version = random.nextInt(20) == 0 ? 9 + count : UNREPORTED_VERSION;
        history.addRead(
            session,
            readMillis,
            count == 0
                ? ConstructedHistory.INITIAL
                : createValue(commits.get(count - 1).tag(), version));
      }

      assertViolations(history, exactPositions);
    }
  }

  private static Row createAnswer(long tag) {
    return createValue(tag, UNREPORTED_VERSION);
  }

  private static void assertViolations(
      ConstructedHistory history, boolean exactPositions, Promise... expected) {
    assertThat(history.checkHistory(exactPositions, FaultLog.EMPTY).verdict().violationExamples())
        .map(example -> Promise.valueOf(example.substring(0, 2)))
        .containsExactlyInAnyOrder(expected);
  }
}
