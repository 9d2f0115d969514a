package dev.fencecache.client.engine.near;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class NearFencesTest {
  private final NearFences fences = new NearFences(2);

  @Test
  void neverLowersFenceWhenWritesArriveOutOfOrder() {
    var random = new SplittableRandom(1);
    long[] expectedMinimums = new long[8];
    for (int step = 0; step < 2000; step++) {
      int writtenHash = random.nextInt(expectedMinimums.length);
      long position = step + random.nextLong(20);
      fences.raiseFence(writtenHash, position);
      expectedMinimums[writtenHash] = Math.max(expectedMinimums[writtenHash], position);

      for (int keyHash = 0; keyHash < expectedMinimums.length; keyHash++) {
        assertThat(fences.getFence(keyHash)).isGreaterThanOrEqualTo(expectedMinimums[keyHash]);
        expectedMinimums[keyHash] = fences.getFence(keyHash);
      }
    }
  }

  @Test
  void doesNotFenceOtherKeysOfCellWhileOneKeyIsWritten() {
    fences.raiseFence(2, 10);
    fences.raiseFence(2, 20);

    assertThat(fences.getFence(4)).isZero();
  }
}
