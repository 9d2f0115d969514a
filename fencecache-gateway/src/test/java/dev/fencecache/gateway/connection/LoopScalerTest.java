package dev.fencecache.gateway.connection;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LoopScalerTest {
  private final LoopScaler scaler = new LoopScaler(1, 4);

  @Test
  void keepsModerateLoadOnFirstLoop() {
    addSamples(100, 0.65, 0, 0, 0);

    assertThat(scaler.computeShare(0, 64)).isEqualTo(64);
    assertThat(scaler.computeShare(1, 64)).isZero();
  }

  @Test
  void usesEveryLoopWithinTwoSamplesOfSaturation() {
    addSamples(1, 1, 0, 0, 0);
    addSamples(1, 1, 1, 1, 0);

    assertThat(scaler.getLoopCount()).isEqualTo(4);
    assertThat(scaler.computeShare(3, 64)).isEqualTo(16);
  }

  @Test
  void returnsToFirstLoopOnlyAfterLastingLowLoad() {
    addSamples(2, 1, 1, 1, 1);

    addSamples(20, 0.1, 0.1, 0.1, 0.1);
    assertThat(scaler.getLoopCount()).isEqualTo(4);
    addSamples(20, 0.1, 0.1, 0.1, 0.1);
    assertThat(scaler.getLoopCount()).isOne();
    assertThat(scaler.computeShare(0, 64)).isEqualTo(64);
  }

  @Test
  void takesConnectionsOffFirstLoopWhileClientSaturatesIt() {
    addSamples(20, 1, 0.5, 0.5, 0.5);

    assertThat(scaler.computeShare(0, 63)).isZero();
    assertThat(scaler.computeShare(1, 63)).isEqualTo(21);
  }

  private void addSamples(int sampleCount, double... utilizations) {
    for (int count = 0; count < sampleCount; count++) {
      scaler.addSample(utilizations);
    }
  }
}
