package dev.fencecache.workload.report;

import dev.fencecache.server.admin.Json;
import dev.fencecache.workload.check.CheckSettings;
import dev.fencecache.workload.check.Checker;
import dev.fencecache.workload.log.FaultLog;
import dev.fencecache.workload.log.RunLogs;
import dev.fencecache.workload.monitor.ResourceStatistics;
import dev.fencecache.workload.plan.RunPlan;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * One machine's results, small enough to collect from hundreds of machines.
 *
 * @param problems what makes the run invalid, such as a process that exited by itself
 * @param warnings what limits the check without making the run invalid
 * @param checkSettings null if the machine ran no client
 * @param checkResult null until the machine's logs are checked
 */
public record MachineSummary(
    RunPlan plan,
    long startEpochMillis,
    int processorCount,
    ResourceStatistics resources,
    FaultLog faultLog,
    List<String> problems,
    List<String> warnings,
    @Nullable CheckSettings checkSettings,
    Checker.@Nullable Result checkResult) {
  public static final String FILE_NAME = "summary.json.gz";

  public static MachineSummary readFile(Path file) throws IOException {
    try (var input = new GZIPInputStream(Files.newInputStream(file))) {
      return Json.parse(input.readAllBytes(), MachineSummary.class);
    }
  }

  public void writeTo(Path outputDirectory) throws IOException {
    Files.createDirectories(outputDirectory);
    try (var output =
        new GZIPOutputStream(Files.newOutputStream(outputDirectory.resolve(FILE_NAME)))) {
      output.write(Json.formatCompact(this));
    }
  }

  public MachineSummary convertProblemsToWarnings() {
    List<String> allWarnings = Stream.concat(warnings.stream(), problems.stream()).toList();
    return new MachineSummary(
        plan,
        startEpochMillis,
        processorCount,
        resources,
        faultLog,
        List.of(),
        allWarnings,
        checkSettings,
        checkResult);
  }

  /**
   * Checks the machine's logs, and returns this summary with the result.
   *
   * @param clockErrorMicros null for the error that was measured at the start of the run
   */
  public MachineSummary checkLogs(RunLogs logs, @Nullable Long clockErrorMicros) {
    if (checkSettings == null) {
      throw new IllegalArgumentException(
          "the summary is of a machine that ran no client, so there is nothing to check");
    }
    Checker.Result result =
        Checker.checkLogs(
            plan.options().parseWorkload(),
            logs,
            clockErrorMicros == null
                ? checkSettings
                : checkSettings.withClockError(clockErrorMicros));
    return new MachineSummary(
        plan,
        startEpochMillis,
        processorCount,
        resources,
        faultLog,
        problems,
        warnings,
        checkSettings,
        result);
  }
}
