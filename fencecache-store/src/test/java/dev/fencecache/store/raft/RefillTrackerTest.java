package dev.fencecache.store.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.simulatedruntime.SimulatedNetwork;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class RefillTrackerTest {
  private final SimulatedNetwork network = new SimulatedNetwork(1);
  private final RefillTracker tracker =
      new RefillTracker(network.startProcess("leader").getClock());

  @Test
  void appendsAloneStartNoRefill() {
    tracker.recordAppend("primary-2");

    assertThat(tracker.isRefillRunning()).isFalse();
  }

  @Test
  void refillExpiresWithoutProgress() {
    tracker.recordChunk("primary-2");
    network.runFor(RefillTracker.PROGRESS_TIMEOUT.minusSeconds(1));
    tracker.recordAppend("primary-2");
    network.runFor(RefillTracker.PROGRESS_TIMEOUT.minusSeconds(1));
    assertThat(tracker.isRefillRunning()).isTrue();

    network.runFor(Duration.ofSeconds(2));

    assertThat(tracker.isRefillRunning()).isFalse();
  }
}
