package dev.fencecache.workload.format;

import java.util.List;

/** A distribution of integers: a bucket by weight, then a uniform value within the bucket. */
public final class SizeHistogram {
  /** The integers from {@code min} to {@code max} inclusive. */
  public record Bucket(int min, int max, double weight) {}

  private final List<Bucket> buckets;
  private final double totalWeight;

  /** Requires ascending buckets, at least one of which has a positive weight. */
  public SizeHistogram(List<Bucket> buckets) {
    this.buckets = buckets.stream().filter(bucket -> bucket.weight() > 0).toList();
    this.totalWeight = buckets.stream().mapToDouble(Bucket::weight).sum();
  }

  public static SizeHistogram ofConstant(int value) {
    return new SizeHistogram(List.of(new Bucket(value, value, 1)));
  }

  /** Returns the value at {@code quantile}, which is in [0, 1). */
  public int findValue(double quantile) {
    double remainingWeight = quantile * totalWeight;
    for (Bucket bucket : buckets) {
      if (remainingWeight < bucket.weight()) {
        int width = bucket.max() - bucket.min() + 1;
        return bucket.min() + (int) (remainingWeight / bucket.weight() * width);
      }
      remainingWeight -= bucket.weight();
    }
    return getMax();
  }

  public int getMax() {
    return buckets.getLast().max();
  }

  public double computeMean() {
    return buckets.stream()
            .mapToDouble(bucket -> bucket.weight() * (bucket.min() + bucket.max()) / 2)
            .sum()
        / totalWeight;
  }
}
