package dev.fencecache.workload.report;

import dev.fencecache.workload.check.AuditTimeline;
import dev.fencecache.workload.check.CheckResult;
import dev.fencecache.workload.check.Checker;
import dev.fencecache.workload.format.Workload;
import dev.fencecache.workload.monitor.ResourceStatistics;
import dev.fencecache.workload.statistics.RunStatistics;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.TreeSet;
import java.util.stream.IntStream;

/** The sum of the summaries of a run's machines. */
record MergedResults(
    List<MachineSummary> summaries,
    Workload workload,
    CheckResult verdict,
    RunStatistics statistics,
    ResourceStatistics resources,
    AuditTimeline timeline,
    List<String> problems) {

  static MergedResults mergeSummaries(List<MachineSummary> summaries) {
    List<Checker.Result> checkResults =
        summaries.stream().map(MachineSummary::checkResult).filter(Objects::nonNull).toList();
    if (checkResults.isEmpty()) {
      throw new IllegalArgumentException(
          "no summary has checked requests; run `workload check` on each load machine first");
    }
    MachineSummary first = summaries.getFirst();
    Workload workload = first.plan().options().parseWorkload();
    var statistics = RunStatistics.createEmpty(workload);
    checkResults.forEach(result -> statistics.addAll(result.statistics()));
    var resources = ResourceStatistics.createEmpty(workload);
    var problems = new ArrayList<String>();
    var uncheckedClients =
        new TreeSet<>(IntStream.rangeClosed(1, workload.topology().clientCount()).boxed().toList());
    for (MachineSummary summary : summaries) {
      if (summary.startEpochMillis() != first.startEpochMillis()
          || !summary.plan().equals(first.plan())) {
        throw new IllegalArgumentException(
            "the summaries are of different runs: their start times or plans differ");
      }
      resources.addAll(summary.resources());
      problems.addAll(summary.problems());
      if (summary.checkSettings() != null && summary.checkResult() != null) {
        for (int clientIndex : summary.checkSettings().clientIndexes()) {
          if (!uncheckedClients.remove(clientIndex + 1)) {
            throw new IllegalArgumentException(
                "two summaries have the requests of client " + (clientIndex + 1));
          }
        }
      }
    }
    if (!uncheckedClients.isEmpty()) {
      problems.add("no summary has the checked requests of clients " + uncheckedClients);
    }
    CheckResult verdict =
        checkResults.stream()
            .map(Checker.Result::verdict)
            .reduce(CheckResult::mergeWith)
            .orElseThrow();
    AuditTimeline timeline =
        new AuditTimeline(
            checkResults.stream().flatMap(result -> result.timeline().points().stream()).toList());
    return new MergedResults(
        summaries, workload, verdict, statistics, resources, timeline, problems);
  }
}
