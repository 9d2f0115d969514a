package dev.fencecache.transport;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PollPacerTest {
  private static final long INTERVAL_NANOS = 1_000_000;
  private static final long DURATION_NANOS = 10_000 * INTERVAL_NANOS;
  private static final long EVENT_GAP_NANOS = INTERVAL_NANOS / 10;

  private final PollPacer pacer = new PollPacer(INTERVAL_NANOS, 2, 0);

  @Test
  void pollsOncePerIntervalUnderOpenLoopLoad() {
    assertThat(countPolls(/* openLoop= */ true)).isBetween(10_000, 11_000);
  }

  @Test
  void barelySlowsSenderThatAwaitsEachReply() {
    assertThat(countPolls(/* openLoop= */ false)).isGreaterThan(90_000);
  }

  private int countPolls(boolean openLoop) {
    int pollCount = 0;
    for (long nowNanos = 0; nowNanos < DURATION_NANOS; pollCount++) {
      long waitNanos = Math.max(EVENT_GAP_NANOS, pacer.computeDelayNanos(nowNanos));
      nowNanos += waitNanos;
      pacer.recordPoll(nowNanos, openLoop ? (int) (waitNanos / EVENT_GAP_NANOS) : 1);
    }
    return pollCount;
  }
}
