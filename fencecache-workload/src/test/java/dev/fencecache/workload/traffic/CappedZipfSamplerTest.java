package dev.fencecache.workload.traffic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import dev.fencecache.workload.TestWorkloads;
import dev.fencecache.workload.format.Workload;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CappedZipfSamplerTest {
  private static final int SAMPLE_COUNT = 2_000_000;
  private static final double MAX_KEY_SHARE = 0.02;

  @ParameterizedTest
  @CsvSource({"0.99, 1000000", "1, 5000", "1.5, 100", "0.99, 50"})
  void passesTheExcessOfEachRankToTheNext(double exponent, int keyCount) {
    Workload workload =
        TestWorkloads.createWorkload(
            "{'op': 'write', 'keys_per_s': 1000, 'max_key_rate_hz': 20, 'distribution': 'zipf', 'zipf_exponent': %s, 'key_count': %s}"
                .formatted(exponent, keyCount));
    var sampler =
        new CappedZipfSampler(new SplittableRandom(1), workload.listStreams().getFirst().keys());
    int[] counts = new int[keyCount + 1];
    for (int index = 0; index < SAMPLE_COUNT; index++) {
      counts[sampler.sample()]++;
    }

    double totalWeight =
        IntStream.rangeClosed(1, keyCount).mapToDouble(rank -> Math.pow(rank, -exponent)).sum();
    double excess = 0;
    for (int rank = 1; rank <= 50; rank++) {
      excess += Math.pow(rank, -exponent) / totalWeight;
      double expectedShare = Math.min(MAX_KEY_SHARE, excess);
      excess -= expectedShare;
      assertThat((double) counts[rank] / SAMPLE_COUNT)
          .as("rank %d", rank)
          .isCloseTo(expectedShare, withinPercentage(8));
    }
  }
}
