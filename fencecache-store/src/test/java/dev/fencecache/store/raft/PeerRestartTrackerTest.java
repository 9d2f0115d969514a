package dev.fencecache.store.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.LongConsumer;
import org.junit.jupiter.api.Test;

class PeerRestartTrackerTest {
  private final PeerRestartTracker tracker = new PeerRestartTracker();

  @Test
  void restartsOfOnePeerLoseNoWrite() {
    tracker.recordRestart("primary-2").accept(10);
    tracker.recordRestart("primary-2").accept(20);

    assertThat(tracker.mayHaveLostWrites(5)).isFalse();
  }

  @Test
  void restartCountsUntilLaterEntryIsApplied() {
    tracker.recordRestart("primary-2").accept(10);
    var _ = tracker.recordRestart("primary-3");

    assertThat(tracker.mayHaveLostWrites(10)).isTrue();
    assertThat(tracker.mayHaveLostWrites(11)).isFalse();
  }

  @Test
  void delayedBoundDoesNotApplyToLaterRestart() {
    LongConsumer firstRestart = tracker.recordRestart("primary-2");
    tracker.recordRestart("primary-2").accept(20);
    tracker.recordRestart("primary-3").accept(20);

    firstRestart.accept(10);

    assertThat(tracker.mayHaveLostWrites(15)).isTrue();
  }
}
