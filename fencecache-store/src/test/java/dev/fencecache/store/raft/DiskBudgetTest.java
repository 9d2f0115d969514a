package dev.fencecache.store.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatNoException;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class DiskBudgetTest {
  private static final long MIB = 1 << 20;

  @Test
  void admitsOnlySmallSnapshotWithinLogReserve() {
    var budget = new DiskBudget(() -> 26 * MIB, 32 * MIB);

    assertThatNoException().isThrownBy(() -> budget.recordSnapshotProgress(0, MIB));
    assertThatIOException().isThrownBy(() -> budget.recordSnapshotProgress(0, 14 * MIB));
  }

  @Test
  void keepsSpaceForDeletesAcrossRestarts() {
    var freeBytes = new AtomicLong(416 * MIB);

    for (int startCount = 0; startCount < 30; startCount++) {
      var budget = new DiskBudget(freeBytes::get, 32 * MIB);
      budget.setDataBytes(1024 * MIB);
      budget.markCaughtUp();
      budget.updateSpareBytes();
      freeBytes.addAndGet(-budget.getSpareBytes());
    }

    assertThat(freeBytes).hasValue(48 * MIB);
  }

  @Test
  void givesHalfOfFreeSpaceToOverwritesOnlyIfNoSnapshotHasFitted() {
    var freeMebibytes = new AtomicLong();
    var budget = new DiskBudget(() -> freeMebibytes.get() * MIB, 32 * MIB);
    budget.setDataBytes(1024 * MIB);
    budget.markCaughtUp();

    // The last shortage can be the running snapshot of another member on the same disk.
    var spareMebibytes = new ArrayList<Long>();
    for (long mebibytes : List.of(416L, 217L, 216L, 1204L, 1000L)) {
      freeMebibytes.set(mebibytes);
      budget.updateSpareBytes();
      spareMebibytes.add(budget.getSpareBytes() / MIB);
    }

    assertThat(spareMebibytes).containsExactly(32L, 1L, 0L, 100L, 0L);
  }
}
