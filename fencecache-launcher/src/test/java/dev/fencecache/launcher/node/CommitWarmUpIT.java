package dev.fencecache.launcher.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class CommitWarmUpIT {
  /** A refused commit would leave the rest of the path cold. */
  @Test
  void commitsEveryTransactionAndEnds() {
    assertThat(CommitWarmUp.startRun())
        .succeedsWithin(Duration.ofMinutes(2))
        .isEqualTo(CommitWarmUp.COMMIT_COUNT);
  }
}
