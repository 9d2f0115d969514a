package dev.fencecache.store.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;

class ConflictLogTest {
  @Test
  void lastTermWithDifferenceDecides() {
    assertThat(createLog(1, 5, 0, 2).compareConflicts(createLog(1, 0, 1, 2), 0)).isEqualTo(-1);
  }

  @Test
  void ignoresTermsBelowMinTerm() {
    assertThat(createLog(1, 5, 0, 2).compareConflicts(createLog(1, 0, 1, 2), 3)).isZero();
  }

  @Test
  void ignoresEntriesThatOnlyOneLogCovers() {
    assertThat(createLog(1, 5, 1).compareConflicts(createLog(2, 1), 0)).isZero();
  }

  /** Returns a decoded log with one entry per term, whose index equals its term. */
  private static ConflictLog createLog(long firstTerm, int... conflictCounts) {
    var log = new ConflictLog();
    for (int offset = 0; offset < conflictCounts.length; offset++) {
      log.beginEntry(firstTerm + offset, firstTerm + offset);
      for (int count = 0; count < conflictCounts[offset]; count++) {
        log.recordConflict();
      }
    }
    return ConflictLog.decode(ByteBuffer.wrap(log.encode()));
  }
}
