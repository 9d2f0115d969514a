package dev.fencecache.workload.statistics;

import java.util.HashMap;
import java.util.Map;

/** The reads or the writes of one phase, by stream and by second of the phase. Not thread-safe. */
public record TrafficStatistics(
    Map<String, RequestStatistics> byStream, Map<Integer, RequestStatistics> bySecond) {
  private static final int STREAM_DIGIT_COUNT = 2;
  // Keeps the summaries of hundreds of machines small.
  private static final int SECOND_DIGIT_COUNT = 1;

  static TrafficStatistics createEmpty() {
    return new TrafficStatistics(new HashMap<>(), new HashMap<>());
  }

  RequestStatistics getStream(String name) {
    return byStream.computeIfAbsent(name, _ -> RequestStatistics.createEmpty(STREAM_DIGIT_COUNT));
  }

  public RequestStatistics getSecond(int second) {
    return bySecond.computeIfAbsent(second, _ -> RequestStatistics.createEmpty(SECOND_DIGIT_COUNT));
  }

  public RequestStatistics computeTotal() {
    RequestStatistics total = RequestStatistics.createEmpty(STREAM_DIGIT_COUNT);
    byStream.values().forEach(total::addAll);
    return total;
  }

  void addAll(TrafficStatistics other) {
    other.byStream.forEach((name, statistics) -> getStream(name).addAll(statistics));
    other.bySecond.forEach((second, statistics) -> getSecond(second).addAll(statistics));
  }
}
