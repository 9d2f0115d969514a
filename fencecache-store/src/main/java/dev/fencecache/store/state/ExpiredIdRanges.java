package dev.fencecache.store.state;

import java.nio.LongBuffer;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongConsumer;

/**
 * A superset of the seconds in which the dropped request ids were generated. It has several ranges,
 * so that a client with a wrong clock does not make the ids of other clients count as forgotten.
 */
final class ExpiredIdRanges {
  private static final int MAX_RANGE_COUNT = 32;

  // The first and last second of each range. The ranges are disjoint.
  private final TreeMap<Long, Long> ranges = new TreeMap<>();

  boolean containsSecond(long second) {
    Map.Entry<Long, Long> range = ranges.floorEntry(second);
    return range != null && second <= range.getValue();
  }

  void addSecond(long second) {
    if (!containsSecond(second)) {
      addRange(second, second);
    }
  }

  /** The range must overlap no other. */
  void addRange(long firstSecond, long lastSecond) {
    ranges.put(firstSecond, lastSecond);
    if (ranges.size() > MAX_RANGE_COUNT) {
      mergeClosestRanges();
    }
  }

  void encodeRanges(LongConsumer out) {
    out.accept(ranges.size());
    ranges.forEach(
        (firstSecond, lastSecond) -> {
          out.accept(firstSecond);
          out.accept(lastSecond);
        });
  }

  void decodeRanges(LongBuffer in) {
    for (long count = in.get(); count > 0; count--) {
      addRange(in.get(), in.get());
    }
  }

  private void mergeClosestRanges() {
    List<Long> starts = List.copyOf(ranges.keySet());
    List<Long> ends = List.copyOf(ranges.values());
    int closest = 1;
    for (int i = 2; i < starts.size(); i++) {
      if (starts.get(i) - ends.get(i - 1) < starts.get(closest) - ends.get(closest - 1)) {
        closest = i;
      }
    }
    ranges.remove(starts.get(closest));
    ranges.put(starts.get(closest - 1), ends.get(closest));
  }
}
