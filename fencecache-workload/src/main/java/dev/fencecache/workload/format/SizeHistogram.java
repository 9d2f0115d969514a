package dev.fencecache.workload.format;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.List;

/** A distribution of integers: a bucket by weight, then a uniform value within the bucket. */
public final class SizeHistogram {
  /** The integers from {@code min} to {@code max} inclusive. */
  public record Bucket(int min, int max, double weight) {
    public Bucket {
      FieldChecks.checkRange("max", max, min, Integer.MAX_VALUE);
      FieldChecks.checkRange("weight", weight, 0, Long.MAX_VALUE);
    }
  }

  @JsonValue private final List<Bucket> buckets;
  private final double totalWeight;

  /** Call {@link #checkBounds} before using a histogram from a file. */
  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  public SizeHistogram(List<Bucket> buckets) {
    this.buckets = List.copyOf(buckets);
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

  public int getMin() {
    return findValue(0);
  }

  public int getMax() {
    return buckets.stream()
        .filter(bucket -> bucket.weight() > 0)
        .mapToInt(Bucket::max)
        .max()
        .orElseThrow();
  }

  public double computeMean() {
    return buckets.stream()
            .mapToDouble(bucket -> bucket.weight() * (bucket.min() + bucket.max()) / 2)
            .sum()
        / totalWeight;
  }

  /** Checks that the field {@code name} has ascending buckets from {@code min} to {@code max}. */
  void checkBounds(String name, int min, int max) {
    FieldChecks.checkField(totalWeight > 0, name + " must have a bucket with a weight above 0");
    for (int index = 0; index < buckets.size(); index++) {
      Bucket bucket = buckets.get(index);
      Bucket previous = buckets.get(Math.max(0, index - 1));
      FieldChecks.checkRange(name + "[" + index + "].min", bucket.min(), min, max);
      FieldChecks.checkRange(name + "[" + index + "].max", bucket.max(), min, max);
      FieldChecks.checkField(
          bucket.min() >= previous.min() && bucket.max() >= previous.max(),
          name
              + " must be in ascending order, but bucket "
              + index
              + " is below the one before it");
    }
  }
}
