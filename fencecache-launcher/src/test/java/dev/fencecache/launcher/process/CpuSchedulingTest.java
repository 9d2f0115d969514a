package dev.fencecache.launcher.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;

class CpuSchedulingTest {
  @Test
  void dividesAllowedCpusIntoGroupsOfAtLeastThree() {
    BitSet cpus = BitSet.valueOf(new long[] {0b1111_0111_00});

    assertThat(CpuScheduling.selectCpuGroup(cpus, 0).stream()).containsExactly(2, 3, 4);
    assertThat(CpuScheduling.selectCpuGroup(cpus, 1).stream()).containsExactly(6, 7, 8, 9);
    assertThat(CpuScheduling.selectCpuGroup(cpus, 2).stream()).containsExactly(2, 3, 4);
    assertThat(CpuScheduling.selectCpuGroup(cpus.get(0, 4), 5).stream()).containsExactly(2, 3);
    assertThat(CpuScheduling.selectCpuGroup(new BitSet(), 5).stream()).isEmpty();
  }

  @Test
  void visitsThreadThatStartsDuringTheIteration() {
    var threadIds = new ArrayList<>(List.of(1, 2));
    var visitedIds = new ArrayList<Integer>();

    CpuScheduling.forEachThread(
        () -> List.copyOf(threadIds),
        threadId -> {
          visitedIds.add(threadId);
          if (threadId == 1) {
            threadIds.add(3);
          }
        });

    assertThat(visitedIds).containsExactly(1, 2, 3);
  }
}
