package dev.fencecache.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TakeoverPolicyTest {
  private final TakeoverPolicy policy = new TakeoverPolicy();
  private boolean isActive;
  private int takeoverCount;

  @Test
  void stepsDownAtFirstReplyAfterEachIsolatedOutage() {
    for (int outage = 1; outage <= 2; outage++) {
      runProbes(/* probeCount= */ 30, /* probesPerReply= */ 30);
      assertThat(takeoverCount).isEqualTo(outage);
      assertThat(isActive).isFalse();
      runProbes(/* probeCount= */ 600, /* probesPerReply= */ 10);
    }
  }

  @Test
  void keepsServingWhileOriginIsRepeatedlyLate() {
    runProbes(/* probeCount= */ 3000, /* probesPerReply= */ 20);
    assertThat(takeoverCount).isEqualTo(2);
    assertThat(isActive).isTrue();

    runProbes(/* probeCount= */ 200, /* probesPerReply= */ 1);
    assertThat(isActive).isFalse();
  }

  private void runProbes(int probeCount, int probesPerReply) {
    for (int number = 1; number <= probeCount; number++) {
      if (policy.recordProbe() && !isActive) {
        isActive = true;
        takeoverCount++;
        policy.recordTakeover();
      }
      if (number % probesPerReply == 0) {
        policy.recordReply();
        if (isActive && policy.canStepDown()) {
          isActive = false;
          policy.recordStepDown();
        }
      }
    }
  }
}
