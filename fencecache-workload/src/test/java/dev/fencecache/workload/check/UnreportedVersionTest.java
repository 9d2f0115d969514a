package dev.fencecache.workload.check;

import static dev.fencecache.workload.check.ConstructedHistory.createValue;
import static dev.fencecache.workload.log.LogRecord.UNREPORTED_VERSION;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.workload.log.FaultLog;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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
}
