package dev.fencecache.workload.statistics;

import dev.fencecache.workload.log.LogRecord;
import dev.fencecache.workload.log.Outcome;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.Map;

/**
 * Mergeable totals over a set of requests. Not thread-safe.
 *
 * @param counts indexed like {@link Count}
 * @param errorLatency the latency of the requests that failed
 * @param lateness the time from the scheduled start until the generator sent the request
 * @param staleness of the requests that missed a write
 */
public record RequestStatistics(
    long[] counts,
    Map<Outcome, Long> errorCounts,
    Distribution latency,
    Distribution errorLatency,
    Distribution lateness,
    Distribution staleness) {

  /** What is counted. */
  public enum Count {
    REQUESTS(0),
    KEYS(1),
    ON_TIME(2),
    WITHIN_2_MS(3),
    WITHIN_50_MS(4),
    WITHIN_250_MS(5),
    VIOLATIONS(6),
    /** Like {@link #ON_TIME}, but with wrong answers counted as correct. */
    ANSWERED_ON_TIME(7),
    ANSWERED_WITHIN_50_MS(8);

    private final int index;

    Count(int index) {
      this.index = index;
    }
  }

  static RequestStatistics createEmpty(int significantDigitCount) {
    return new RequestStatistics(
        new long[Count.values().length],
        new EnumMap<>(Outcome.class),
        new Distribution(significantDigitCount),
        new Distribution(significantDigitCount),
        new Distribution(significantDigitCount),
        new Distribution(significantDigitCount));
  }

  void recordRequest(ScoredRequest request) {
    LogRecord.Operation operation = request.operation();
    counts[Count.REQUESTS.index]++;
    counts[Count.KEYS.index] += operation.keyCount();
    counts[Count.ON_TIME.index] += request.isCorrectWithin(request.getDeadlineMicros()) ? 1 : 0;
    counts[Count.WITHIN_2_MS.index] += request.isCorrectWithin(2_000) ? 1 : 0;
    counts[Count.WITHIN_50_MS.index] += request.isCorrectWithin(50_000) ? 1 : 0;
    counts[Count.WITHIN_250_MS.index] += request.isCorrectWithin(250_000) ? 1 : 0;
    counts[Count.VIOLATIONS.index] += request.violationCount();
    counts[Count.ANSWERED_ON_TIME.index] +=
        request.isAnsweredWithin(request.getDeadlineMicros()) ? 1 : 0;
    counts[Count.ANSWERED_WITHIN_50_MS.index] += request.isAnsweredWithin(50_000) ? 1 : 0;
    latency.recordMicros(request.getLatencyMicros());
    lateness.recordMicros(operation.startMicros() - operation.scheduledMicros());
    if (request.getOutcome() != Outcome.OK) {
      errorCounts.merge(request.getOutcome(), 1L, Long::sum);
      errorLatency.recordMicros(request.getLatencyMicros());
    }
    if (request.stalenessMicros() > 0) {
      staleness.recordMicros(request.stalenessMicros());
    }
  }

  void addAll(RequestStatistics other) {
    Arrays.setAll(counts, index -> counts[index] + other.counts[index]);
    other.errorCounts.forEach((outcome, count) -> errorCounts.merge(outcome, count, Long::sum));
    latency.addAll(other.latency);
    errorLatency.addAll(other.errorLatency);
    lateness.addAll(other.lateness);
    staleness.addAll(other.staleness);
  }

  public long getCount(Count count) {
    return counts[count.index];
  }

  /** Returns the share of requests with {@code count}; 1 if there is no request. */
  public double computeShare(Count count) {
    return getCount(Count.REQUESTS) == 0 ? 1 : (double) getCount(count) / getCount(Count.REQUESTS);
  }

  public double computeErrorShare() {
    return (double) errorLatency.getCount() / Math.max(1, getCount(Count.REQUESTS));
  }
}
