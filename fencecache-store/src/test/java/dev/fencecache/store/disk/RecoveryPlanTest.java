package dev.fencecache.store.disk;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.store.disk.LogVerifier.VerifiedSegment;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RecoveryPlanTest {
  private static final int SEGMENT_BYTES = 8 * 1024 * 1024;

  @Test
  void replaysNothingThatCouldBeUncommitted() {
    int uncommittedCount = (int) (RecoveryPlan.MAX_UNCOMMITTED_BYTES / SEGMENT_BYTES) + 1;

    assertThat(createPlan(uncommittedCount).findLastReplayedIndex()).isEmpty();
    assertThat(createPlan(uncommittedCount + 3).findLastReplayedIndex()).hasValue(3);
    assertThat(createPlan(uncommittedCount + 3).getReplayedBytes()).isEqualTo(3L * SEGMENT_BYTES);
  }

  private static RecoveryPlan createPlan(int segmentCount) {
    List<VerifiedSegment> segments =
        IntStream.rangeClosed(1, segmentCount)
            .mapToObj(index -> new VerifiedSegment(Path.of("log_" + index), SEGMENT_BYTES, index))
            .toList();
    return new RecoveryPlan(null, segments);
  }
}
