package dev.fencecache.simulator.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.Receipt;
import dev.fencecache.core.data.Write;
import dev.fencecache.simulatedruntime.database.CommittedWrite;
import dev.fencecache.simulatedruntime.database.SimulatedHistory;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Gives the checkers a known violation of each invariant. */
class SessionCheckerTest {
  private static final Key KEY = Key.of("product:1");
  private static final long SECOND = 1_000_000_000;
  private static final long BOUND = 5 * SECOND;
  private static final Answer INITIAL = new Answer(1, null, 0, 0, 5);
  private static final Answer FIRST = new Answer(1, new byte[] {1}, 10, 10, 15);
  private static final Answer SECOND_VALUE = new Answer(1, new byte[] {2}, 20, 20, 25);
  private static final Answer DELETED = new Answer(1, null, 0, 30, 35);

  private final AnswerChecker answers = new AnswerChecker();
  private SessionChecker session = new SessionChecker(answers, "client-1", 0);

  @BeforeEach
  void commitTwoValuesAndDelete() {
    var history = new SimulatedHistory(1);
    history.addWrite(new CommittedWrite(KEY, new byte[] {1}, 10, 10, 1, SECOND));
    history.addWrite(new CommittedWrite(KEY, new byte[] {2}, 20, 20, 2, 2 * SECOND));
    history.addWrite(new CommittedWrite(KEY, null, 30, 30, 3, 3 * SECOND));
    answers.addHistory(history, 0);
  }

  @Test
  void acceptsStatesInOrderUpToTheBound() {
    checkRead(INITIAL, 6 * SECOND);
    checkRead(FIRST, 7 * SECOND);
    checkRead(SECOND_VALUE, 8 * SECOND);
    checkRead(DELETED, 100 * SECOND);

    assertThat(answers.checkAnswer("cache-1", KEY, DELETED)).isEqualTo(3);
  }

  @Test
  void rejectsValueOrVersionThatWasNeverCommitted() {
    assertViolation(
        Invariant.ANSWER_IS_COMMITTED,
        () -> checkRead(new Answer(1, new byte[] {9}, 10, 10, 15), BOUND));
    assertViolation(
        Invariant.ANSWER_IS_COMMITTED, () -> checkRead(new Answer(1, null, 30, 30, 35), BOUND));
  }

  @Test
  void rejectsRefusedWriteThatWasCommitted() {
    session.recordRefusedCommit(List.of(new Write(KEY, new byte[] {2}, Write.ANY_VERSION)));

    assertViolation(Invariant.REFUSED_WRITE_IS_NOT_COMMITTED, answers::checkRefusedWrites);
  }

  @Test
  void rejectsLostWrite() {
    assertViolation(Invariant.ACKNOWLEDGED_WRITE_IS_COMMITTED, () -> checkCommit(40));
  }

  @Test
  void rejectsValueOrAbsenceJustPastTheBound() {
    assertViolation(Invariant.BOUNDED_STALENESS, () -> checkRead(FIRST, 7 * SECOND + 1));
    assertViolation(Invariant.BOUNDED_STALENESS, () -> checkRead(SECOND_VALUE, 8 * SECOND + 1));
    var recreated = new SimulatedHistory(2);
    recreated.addWrite(new CommittedWrite(KEY, new byte[] {1}, 10, 10, 1, SECOND));
    answers.addHistory(recreated, 0);
    assertViolation(
        Invariant.BOUNDED_STALENESS, () -> checkRead(new Answer(2, null, 0, 0, 5), 6 * SECOND + 1));
  }

  @Test
  void rejectsAnswerOlderThanMaxStalenessOrReportedAge() {
    assertViolation(
        Invariant.BOUNDED_STALENESS,
        () -> session.checkRead(session.beginRead(KEY, SECOND, BOUND), FIRST, BOUND, BOUND));
    assertViolation(
        Invariant.BOUNDED_STALENESS,
        () -> session.checkRead(session.beginRead(KEY, BOUND, BOUND), FIRST, SECOND, BOUND));
  }

  @Test
  void rejectsAnswerThatPrecedesTheStartOfTheClient() {
    session = new SessionChecker(answers, "client-1", 4 * SECOND);

    assertViolation(Invariant.BOUNDED_STALENESS, () -> checkRead(SECOND_VALUE, BOUND));
  }

  @Test
  void rejectsMissedOwnWriteAlsoAfterTokenTransfer() {
    checkCommit(20);
    SessionChecker source = session;
    session = new SessionChecker(answers, "client-2", 0);
    session.inheritObligations(source);

    assertViolation(Invariant.READ_YOUR_WRITES, () -> checkRead(FIRST, BOUND));
  }

  @Test
  void rejectsBackwardReadUnlessTheReadsOverlap() {
    SessionChecker.Obligation overlapping = session.beginRead(KEY, BOUND, BOUND);
    checkRead(DELETED, BOUND);
    session.checkRead(overlapping, FIRST, BOUND, BOUND);

    assertViolation(Invariant.MONOTONIC_READS, () -> checkRead(SECOND_VALUE, BOUND));
  }

  @Test
  void rejectsFalseValidFromOrValidThrough() {
    assertViolation(Invariant.ANSWER_IS_PROVEN, () -> checkRead(FIRST.extendThrough(20), BOUND));
    assertViolation(Invariant.ANSWER_IS_PROVEN, () -> checkRead(INITIAL.extendThrough(35), BOUND));
  }

  @Test
  void rejectsEndedHistoryAndUnreportedHistoryChange() {
    answers.addHistory(new SimulatedHistory(2), BOUND);
    checkRead(DELETED, 2 * BOUND);
    assertViolation(Invariant.BOUNDED_STALENESS, () -> checkRead(DELETED, 2 * BOUND + 1));

    checkRead(new Answer(2, null, 0, 0, 0), 3 * BOUND);

    assertViolation(Invariant.HISTORY_CHANGE_IS_REPORTED, () -> session.checkIdleSession(false));
  }

  @Test
  void rejectsLostValueAfterCommitInNewHistory() {
    var restored = new SimulatedHistory(2);
    restored.addWrite(new CommittedWrite(KEY, new byte[] {3}, 40, 40, 1, BOUND));
    answers.addHistory(restored, BOUND);
    session.checkCommit(
        List.of(new Write(KEY, new byte[] {3}, Write.ANY_VERSION)),
        new Receipt(2, 40, true, new long[] {40}, new long[] {1}));

    assertViolation(Invariant.READ_YOUR_WRITES, () -> checkRead(SECOND_VALUE, BOUND));
  }

  private void checkRead(Answer answer, long nowNanos) {
    session.checkRead(session.beginRead(KEY, BOUND, nowNanos), answer, BOUND, nowNanos);
  }

  private void checkCommit(long position) {
    session.checkCommit(
        List.of(new Write(KEY, new byte[] {2}, Write.ANY_VERSION)),
        new Receipt(1, position, true, new long[] {position}, new long[] {2}));
  }

  private static void assertViolation(Invariant expected, Runnable action) {
    assertThatThrownBy(action::run)
        .isInstanceOfSatisfying(
            InvariantViolationException.class,
            violation -> assertThat(violation.getInvariant()).isEqualTo(expected));
  }
}
