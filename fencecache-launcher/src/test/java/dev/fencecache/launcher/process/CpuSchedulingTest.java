package dev.fencecache.launcher.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class CpuSchedulingTest {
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
