package dev.fencecache.store.raft;

import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatNoException;

import org.junit.jupiter.api.Test;

class DiskBudgetTest {
  private static final long MIB = 1 << 20;

  @Test
  void admitsOnlySmallSnapshotWithinLogReserve() {
    var budget = new DiskBudget(() -> 26 * MIB, 32 * MIB);

    assertThatNoException().isThrownBy(() -> budget.recordSnapshotProgress(0, MIB));
    assertThatIOException().isThrownBy(() -> budget.recordSnapshotProgress(0, 14 * MIB));
  }
}
