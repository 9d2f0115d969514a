package dev.fencecache.workload.report;

import dev.fencecache.workload.log.Outcome;
import dev.fencecache.workload.statistics.RequestStatistics;
import dev.fencecache.workload.statistics.RequestStatistics.Count;
import java.util.Map;

/** One stream of one phase in report.json. A write is on time within 100 ms. */
public record StreamReport(
    String name,
    String op,
    long requestCount,
    long keyCount,
    double onTimeShare,
    double answeredOnTimeShare,
    Percentiles latencyMs,
    Map<Outcome, Long> errors) {
  static StreamReport fromStatistics(String name, String op, RequestStatistics statistics) {
    return new StreamReport(
        name,
        op,
        statistics.getCount(Count.REQUESTS),
        statistics.getCount(Count.KEYS),
        statistics.computeShare(Count.ON_TIME),
        statistics.computeShare(Count.ANSWERED_ON_TIME),
        Percentiles.fromDistribution(statistics.latency()),
        statistics.errorCounts());
  }
}
