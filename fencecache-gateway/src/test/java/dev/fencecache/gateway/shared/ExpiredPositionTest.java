package dev.fencecache.gateway.shared;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.data.Lineage;
import dev.fencecache.core.data.LogPosition;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ExpiredPositionTest {
  private static final long PARENT_ID = 1;
  private static final long CHILD_ID = 2;

  @ParameterizedTest
  @CsvSource({
    "1, 30, true, 10, 20",
    "1, 15, true, 10, 15",
    "1, 5, true, 5, 5",
    "1, 15, false, 10, 10",
    "1, 5, false, 0, 0",
    "3, 30, true, 0, 0"
  })
  void keepsOnlyPositionsThatTheNewHistoryShares(
      long ancestorId, long fork, boolean canRewind, long expectedAtOnce, long expectedLater) {
    var parent = new ExpiredPosition();
    parent.addSample(0, 10);
    parent.addSample(Duration.ofSeconds(6).toNanos(), 20);
    var lineage = new Lineage(CHILD_ID, List.of(new LogPosition(ancestorId, fork)), canRewind);

    ExpiredPosition child = parent.copyThroughFork(PARENT_ID, lineage);

    assertThat(child.getPosition()).isEqualTo(expectedAtOnce);
    child.addSample(Duration.ofSeconds(12).toNanos(), 40);
    assertThat(child.getPosition()).isEqualTo(expectedLater);
  }
}
