package dev.fencecache.store;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class HeapBudgetTest {
  private static final long GIB = 1L << 30;

  private final HeapBudget budget = new HeapBudget(8 * GIB);

  @Test
  void keepsTargetWhileReserveLasts() {
    assertThat(budget.computeTargetBytes(4 * GIB, 5 * GIB, 0.25))
        .isEqualTo(budget.computeTargetBytes(4 * GIB, 4 * GIB, 0.25));
  }

  @Test
  void prefaultsBeyondTargetUpToMaximumHeap() {
    assertThat(budget.computePrefaultBytes(4 * GIB, 6 * GIB)).isStrictlyBetween(6 * GIB, 7 * GIB);
    assertThat(budget.computePrefaultBytes(6 * GIB, 8 * GIB)).isEqualTo(8 * GIB);
  }

  @Test
  void prefaultsLittleForSmallStore() {
    assertThat(budget.computePrefaultBytes(GIB / 100, GIB)).isLessThan(GIB / 10);
  }

  @Test
  void raisesTargetBeyondReserveUpToMaximumHeap() {
    assertThat(budget.computeTargetBytes(4 * GIB, 6 * GIB, 0.25))
        .isStrictlyBetween(6 * GIB, 7 * GIB);
    assertThat(budget.computeTargetBytes(4 * GIB, 8 * GIB, 0.25)).isEqualTo(8 * GIB);
  }
}
