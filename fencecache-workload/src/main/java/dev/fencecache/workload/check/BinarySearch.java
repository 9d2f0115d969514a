package dev.fencecache.workload.check;

import java.util.function.IntToLongFunction;

/** Binary search over an implicit sorted sequence. */
public final class BinarySearch {
  private BinarySearch() {}

  /** Returns how many of the {@code size} ascending {@code values} are below {@code limit}. */
  public static int countBelow(int size, IntToLongFunction values, long limit) {
    int low = 0;
    int high = size;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (values.applyAsLong(middle) < limit) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
