package dev.fencecache.workload.report;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import dev.fencecache.core.cluster.Role;
import dev.fencecache.launcher.config.FileOperations;
import dev.fencecache.launcher.config.MemberConfig;
import dev.fencecache.server.admin.Json;
import dev.fencecache.workload.check.CheckResult;
import dev.fencecache.workload.format.Fault;
import dev.fencecache.workload.format.Overrides;
import dev.fencecache.workload.format.Workload;
import dev.fencecache.workload.log.FaultLog;
import dev.fencecache.workload.monitor.ValueTable;
import dev.fencecache.workload.plan.RunPlan;
import dev.fencecache.workload.system.MemoryBudget;
import dev.fencecache.workload.system.SystemKind;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The contents of report.json. docs/workloads.md defines the fields. */
public record RunReport(
    String workload,
    String system,
    String database,
    long seed,
    double scale,
    Overrides overrides,
    Map<String, String> clusterSettings,
    String startTime,
    int machineCount,
    int processorCount,
    double deadlineMs,
    Workload.Topology topology,
    long tableBytes,
    MemoryBudget cacheMemory,
    long violationCount,
    @JsonUnwrapped CheckResult verdict,
    double score,
    @Nullable Double lowStealScore,
    boolean scoreCounts,
    List<String> problems,
    List<String> warnings,
    List<FaultReport> faults,
    List<PhaseReport> phases,
    ValueTable peakResidentMib) {
  public static final String HTML_FILE_NAME = "report.html";
  private static final String JSON_FILE_NAME = "report.json";

  /** A fault with the processes that it selected. */
  public record FaultReport(
      String label, double startS, double endS, List<String> targets, List<String> peers) {}

  public static RunReport mergeSummaries(List<MachineSummary> summaries) {
    MergedResults results = MergedResults.mergeSummaries(summaries);
    RunPlan plan = summaries.getFirst().plan();
    Workload workload = results.workload();
    CheckResult verdict = results.verdict();
    List<PhaseReport> phases =
        IntStream.range(0, workload.phases().size())
            .mapToObj(index -> PhaseReport.fromResults(results, index))
            .toList();
    var warnings =
        new ArrayList<>(
            summaries.stream().flatMap(summary -> summary.warnings().stream()).distinct().toList());
    int cacheCount =
        results.resources().peakResidentMib().getGroup(MemberConfig.formatRole(Role.CACHE)).size();
    if (summaries.size() > 1 && cacheCount < workload.topology().cacheCount()) {
      warnings.add(
          "the summaries cover %d of %d cache nodes, so counters and CPU are incomplete"
              .formatted(cacheCount, workload.topology().cacheCount()));
    }
    var problems = new ArrayList<>(results.problems());
    // Another system lacks some of the roles that a fault can name.
    List<FaultReport> faults =
        listFaults(
            workload,
            summaries,
            plan.options().system() == SystemKind.FENCECACHE ? problems : warnings,
            warnings);
    return new RunReport(
        workload.name(),
        plan.options().formatSystem(),
        plan.options().database().toString(),
        workload.seed(),
        workload.scale(),
        plan.options().overrides(),
        plan.options().clusterSettings(),
        Instant.ofEpochMilli(summaries.getFirst().startEpochMillis()).toString(),
        summaries.size(),
        summaries.stream().mapToInt(MachineSummary::processorCount).sum(),
        workload.deadlineMicros() / 1e3,
        workload.topology(),
        plan.tableBytes(),
        plan.memory(),
        verdict.countViolations(),
        verdict,
        phases.stream()
            .filter(phase -> !phase.warmup())
            .mapToDouble(PhaseReport::onTimeShare)
            .min()
            .orElse(1),
        phases.stream()
            .filter(phase -> !phase.warmup())
            .map(PhaseReport::lowStealOnTimeShare)
            .filter(Objects::nonNull)
            .min(Double::compare)
            .orElse(null),
        verdict.isClean()
            && problems.isEmpty()
            && phases.stream().allMatch(PhaseReport::meetsWriteCondition),
        problems.stream().distinct().toList(),
        warnings,
        faults,
        phases,
        results.resources().peakResidentMib());
  }

  /** Returns whether the run was valid and no promise was broken. Speed does not matter here. */
  public boolean isPassed() {
    return verdict.isClean() && problems.isEmpty();
  }

  public void writeFiles(Path outputDirectory) {
    FileOperations.replaceFile(outputDirectory.resolve(JSON_FILE_NAME), Json.formatIndented(this));
    FileOperations.replaceFile(
        outputDirectory.resolve(HTML_FILE_NAME), HtmlReport.formatPage(this));
  }

  /** Deletes the reports of an earlier run, so that they cannot pass for those of a failed one. */
  public static void deleteFiles(Path outputDirectory) throws IOException {
    Files.deleteIfExists(outputDirectory.resolve(JSON_FILE_NAME));
    Files.deleteIfExists(outputDirectory.resolve(HTML_FILE_NAME));
  }

  private static List<FaultReport> listFaults(
      Workload workload,
      List<MachineSummary> summaries,
      List<String> problems,
      List<String> warnings) {
    Map<Integer, List<FaultLog.AppliedFault>> selections =
        summaries.stream()
            .flatMap(summary -> summary.faultLog().faults().stream())
            .distinct()
            .collect(Collectors.groupingBy(FaultLog.AppliedFault::faultIndex));
    var reports = new ArrayList<FaultReport>();
    for (Fault fault : workload.listFaults()) {
      List<FaultLog.AppliedFault> applied = selections.getOrDefault(reports.size(), List.of());
      var report =
          new FaultReport(
              fault.formatLabel(),
              fault.startMicros() / 1e6,
              Math.min(fault.endMicros(), workload.getEndMicros()) / 1e6,
              applied.stream()
                  .flatMap(selection -> selection.targetIds().stream())
                  .distinct()
                  .toList(),
              applied.stream()
                  .flatMap(selection -> selection.peerIds().stream())
                  .distinct()
                  .toList());
      String name = "the fault '%s' at %s s".formatted(report.label(), report.startS());
      if (applied.size() > 1) {
        // The machines would not agree on who sends the requests of lost clients.
        (fault.losesClients() ? problems : warnings)
            .add(name + " selected different processes on different machines");
      }
      if (report.targets().isEmpty() || (fault.peer() != null && report.peers().isEmpty())) {
        (workload.mayLackPrimary(fault) ? warnings : problems)
            .add(name + " was not applied: it selected no process");
      }
      reports.add(report);
    }
    return reports;
  }
}
