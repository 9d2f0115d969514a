package dev.fencecache.workload.traffic;

import dev.fencecache.workload.format.TrafficStream.KeySelection;
import java.util.random.RandomGenerator;
import org.apache.commons.rng.sampling.distribution.DiscreteSampler;
import org.apache.commons.rng.sampling.distribution.RejectionInversionZipfSampler;

/**
 * Draws Zipf ranks from 1, none with a probability above {@code maxKeyShare}. Each rank passes its
 * excess to the next, so the first ranks are all at the cap, one is below it, and the rest keep
 * their probabilities.
 */
final class CappedZipfSampler implements DiscreteSampler {
  private static final int EXACT_TERM_COUNT = 1000;

  private final RandomGenerator random;
  private final DiscreteSampler uncapped;
  private final double maxKeyShare;
  // The ranks whose probabilities change, and the sum of those probabilities.
  private int headRankCount;
  private double headShare;

  CappedZipfSampler(RandomGenerator random, KeySelection keys) {
    this.random = random;
    uncapped =
        RejectionInversionZipfSampler.of(random::nextLong, keys.keyCount(), keys.zipfExponent());
    maxKeyShare = keys.maxKeyShare();
    if (maxKeyShare < 1) {
      double totalWeight = sumWeights(keys.keyCount(), keys.zipfExponent());
      do {
        headShare += Math.pow(++headRankCount, -keys.zipfExponent()) / totalWeight;
      } while (headShare > headRankCount * maxKeyShare && headRankCount < keys.keyCount());
    }
  }

  @Override
  public int sample() {
    int rank = uncapped.sample();
    return rank > headRankCount
        ? rank
        : Math.min(headRankCount, 1 + (int) (random.nextDouble(headShare) / maxKeyShare));
  }

  /** The midpoint rule gives the terms after the first thousand to seven digits. */
  private static double sumWeights(int rankCount, double exponent) {
    int exactCount = Math.min(rankCount, EXACT_TERM_COUNT);
    double sum = 0;
    for (int rank = 1; rank <= exactCount; rank++) {
      sum += Math.pow(rank, -exponent);
    }
    double logRatio = Math.log((rankCount + 0.5) / (exactCount + 0.5));
    double power = 1 - exponent;
    return sum
        + (power == 0
            ? logRatio
            : Math.pow(exactCount + 0.5, power) * Math.expm1(power * logRatio) / power);
  }
}
