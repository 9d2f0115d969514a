package dev.fencecache.simulator.check;

import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.Permit;
import dev.fencecache.core.data.Write;
import dev.fencecache.simulatedruntime.database.CommittedWrite;
import dev.fencecache.simulatedruntime.database.SimulatedHistory;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each commit's position is also its time. */
class PermitCheckerTest {
  private static final Write DELETE = new Write(Key.of("key"), null, Write.ANY_VERSION);

  private final AnswerChecker answers = new AnswerChecker();
  private final PermitChecker checker = new PermitChecker(answers);
  private SimulatedHistory history = new SimulatedHistory(1);

  @BeforeEach
  void addHistory() {
    answers.addHistory(history, 0);
  }

  @Test
  void acceptsEitherOrderOfConcurrentDraws() {
    List<Write> first = addEdit(10, 20);
    commitWrites(5, List.of(DELETE));
    commitWrites(30, addEdit(15, 25));
    commitWrites(40, first);

    assertThatCode(checker::checkEdits).doesNotThrowAnyException();
  }

  @Test
  void acceptsLaterEditOfAnotherKeyAtTheSamePositionAndTime() {
    List<Write> first = addEdit(1, 2);
    List<Write> second = addEdit(10, 20);
    List<Write> unrelated = List.of(new Write(Key.of("edit:25"), new byte[1], Write.ANY_VERSION));
    checker.addEdit(new PermitChecker.Edit(new Permit(1, 25), 25, 30, unrelated));
    commitWrites(40, unrelated);
    commitWrites(40, first);
    commitWrites(50, second);

    assertThatCode(checker::checkEdits).doesNotThrowAnyException();
  }

  @Test
  void rejectsCommitAfterEditOfLaterDraw() {
    commitWrites(40, addEdit(25, 30));
    commitWrites(50, addEdit(10, 20));

    assertThatThrownBy(checker::checkEdits).hasMessageContaining("has reverted");
  }

  @Test
  void rejectsCommitAfterWriteWithoutPermit() {
    commitWrites(30, List.of(DELETE));
    commitWrites(40, addEdit(10, 20));

    assertThatThrownBy(checker::checkEdits).hasMessageContaining("has reverted");
  }

  @Test
  void rejectsCommitAfterWriteWithoutPermitThatEqualsSimultaneousEdit() {
    commitWrites(30, addEdit(1, 2));
    commitWrites(30, List.of(DELETE));
    commitWrites(40, addEdit(10, 20));

    assertThatThrownBy(checker::checkEdits).hasMessageContaining("has reverted");
  }

  @Test
  void rejectsSecondCommit() {
    List<Write> writes = addEdit(10, 20);
    commitWrites(30, writes);
    commitWrites(40, writes);

    assertThatThrownBy(checker::checkEdits).hasMessageContaining("commit_count=2");
  }

  @Test
  void rejectsPartialCommit() {
    commitWrites(30, List.of(addEdit(10, 20).getLast()));

    assertThatThrownBy(checker::checkEdits).hasMessageContaining("without its write");
  }

  @Test
  void rejectsCommitInLaterHistory() {
    history = history.continueHistory(2, 0);
    answers.addHistory(history, 25);
    commitWrites(30, addEdit(10, 20));

    assertThatThrownBy(checker::checkEdits).hasMessageContaining("later historyId=2");
  }

  private List<Write> addEdit(long drawStartNanos, long drawEndNanos) {
    List<Write> writes =
        List.of(
            DELETE, new Write(Key.of("edit:" + drawStartNanos), new byte[1], Write.ANY_VERSION));
    checker.addEdit(
        new PermitChecker.Edit(
            new Permit(1, drawStartNanos), drawStartNanos, drawEndNanos, writes));
    return writes;
  }

  private void commitWrites(long position, List<Write> writes) {
    writes.forEach(
        write ->
            history.addWrite(
                new CommittedWrite(write.key(), write.value(), position, position, 0, position)));
  }
}
