package dev.fencecache.store.raft;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.simulatedruntime.SimulatedNetwork;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class CatchUpPacerTest {
  private static final int ENTRY_BYTES = 300_000;
  private static final int REQUEST_BYTES = 1_000_000;
  private static final int STEP_COUNT = 1000;

  private final SimulatedNetwork network = new SimulatedNetwork(1);
  private final CatchUpPacer pacer = new CatchUpPacer(network.startProcess("leader").getClock());

  @Test
  void raisesLimitWhileCommitsAreFast() {
    countSentRequests(Duration.ofMillis(5));
    assertThat(countSentRequests(Duration.ofMillis(5))).isEqualTo(STEP_COUNT);
  }

  @Test
  void keepsDoublingWhenEachPollRestoresAllowance() {
    long sentBytes = 0;
    for (int step = 0; step < 600; step++) {
      network.runFor(Duration.ofMillis(5));
      pacer.recordCommit(1000, Duration.ofMillis(5).toNanos());
      for (; pacer.canSend(); sentBytes += 100_000) {
        pacer.recordSend(100_000);
      }
    }

    assertThat(sentBytes).isBetween(500_000_000L, 700_000_000L);
  }

  @Test
  void limitsToSlightlyMoreThanLogGrowthWhileCommitsAreSlow() {
    countSentRequests(Duration.ofMillis(5));
    double sentBytes = (double) countSentRequests(Duration.ofMillis(80)) * REQUEST_BYTES;

    assertThat(sentBytes / (STEP_COUNT * ENTRY_BYTES)).isBetween(1.2, 1.4);
  }

  @Test
  void allowsLogGrowthWhenSlowCommitsCompleteTogether() {
    int requestCount = 0;
    for (int step = 0; step < 100; step++) {
      network.runFor(Duration.ofMillis(100));
      for (int entryCount = 0; entryCount < 25; entryCount++) {
        pacer.recordCommit(ENTRY_BYTES, Duration.ofMillis(100).toNanos());
      }
      for (; pacer.canSend(); requestCount++) {
        pacer.recordSend(ENTRY_BYTES);
      }
    }

    assertThat(requestCount).isBetween(2700, 3000);
  }

  @Test
  void removesLimitWhenNothingCommits() {
    pacer.recordCommit(ENTRY_BYTES, Duration.ofMillis(80).toNanos());
    pacer.recordSend(100 * REQUEST_BYTES);
    assertThat(pacer.canSend()).isFalse();

    network.runFor(Duration.ofSeconds(1));

    assertThat(pacer.canSend()).isTrue();
  }

  @Test
  void ignoresOccasionalSlowCommits() {
    Duration[] latencies = {Duration.ofMillis(80), Duration.ofMillis(40), Duration.ofMillis(5)};
    countSentRequests(latencies);

    assertThat(countSentRequests(latencies)).isGreaterThan(STEP_COUNT * 9 / 10);
  }

  private int countSentRequests(Duration... commitLatencies) {
    int requestCount = 0;
    for (int step = 0; step < STEP_COUNT; step++) {
      network.runFor(Duration.ofMillis(10));
      pacer.recordCommit(ENTRY_BYTES, commitLatencies[step % commitLatencies.length].toNanos());
      if (pacer.canSend()) {
        pacer.recordSend(REQUEST_BYTES);
        requestCount++;
      }
    }
    return requestCount;
  }
}
