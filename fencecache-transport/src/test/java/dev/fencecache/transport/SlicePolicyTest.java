package dev.fencecache.transport;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.data.Limits;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class SlicePolicyTest {
  @Test
  void neverSlicesOnceDisabled() {
    var policy = new SlicePolicy(0);
    policy.disableSlicing();

    policy.recordSmallHit();

    assertThat(policy.shouldSlice(Limits.MAX_VALUE_BYTES, 1)).isFalse();
  }

  @Test
  void slicesOnlyLargeValuesAndOnlyBesideSmallHits() {
    var policy = new SlicePolicy(0);
    assertThat(policy.shouldSlice(Limits.MAX_VALUE_BYTES, 0)).isFalse();

    policy.recordSmallHit();

    assertThat(policy.shouldSlice(SlicePolicy.SLICE_BYTES, 1)).isFalse();
    assertThat(policy.shouldSlice(Limits.MAX_VALUE_BYTES, 2)).isTrue();
    assertThat(policy.shouldSlice(Limits.MAX_VALUE_BYTES, Duration.ofSeconds(2).toNanos()))
        .isFalse();
  }
}
