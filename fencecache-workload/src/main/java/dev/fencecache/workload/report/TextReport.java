package dev.fencecache.workload.report;

import dev.fencecache.workload.check.Promise;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The verdict and the table of phases, for the terminal and for report.html. */
public final class TextReport {
  private record Column(String title, String format, ToDoubleFunction<PhaseReport> value) {}

  private static final List<Column> COLUMNS =
      List.of(
          new Column("reads", "%.0f", phase -> (double) phase.readRequestCount()),
          new Column("excluded", "%.0f", phase -> (double) phase.excludedRequestCount()),
          new Column("on time %", "%.3f", phase -> toPercent(phase.onTimeShare())),
          new Column(
              "worst s %", "%.1f", phase -> Math.floor(1000 * phase.worstSecondOnTimeShare()) / 10),
          new Column("error %", "%.3f", phase -> 100 * phase.errorShare()),
          new Column("p50 ms", "%.2f", phase -> phase.latencyMs().p50()),
          new Column("p99", "%.1f", phase -> phase.latencyMs().p99()),
          new Column("p99.9", "%.1f", phase -> phase.latencyMs().p999()),
          new Column("gen p99.9", "%.1f", phase -> phase.generatorLatenessMs().p999()),
          new Column("writes %", "%.3f", phase -> toPercent(phase.writeOnTimeShare())),
          new Column("stale ms", "%.0f", PhaseReport::maxStalenessMs),
          new Column("vis p99", "%.0f", PhaseReport::visibilityP99Ms),
          new Column("inval lag", "%.0f", PhaseReport::maxInvalidationLagMs),
          new Column("repl lag", "%.0f", PhaseReport::maxReplicaLagMs),
          new Column("bypass", "%.0f", phase -> (double) phase.bypassReadCount()),
          new Column("primary/s", "%.0f", PhaseReport::primaryReadsPerSecondPeak),
          new Column("db/1000", "%.1f", PhaseReport::databaseReadsPer1000Keys),
          new Column("local %", "%.0f", phase -> 100 * phase.clientCosts().localKeyShare()),
          new Column("cpu us", "%.1f", PhaseReport::cpuUsPerKey),
          new Column("wrong", "%.0f", phase -> (double) phase.violationCount()));

  private TextReport() {}

  public static void printReport(RunReport report, Path outputDirectory, PrintWriter output) {
    printTable(createTable(report), output);
    listDetails(report).forEach(output::println);
    output.println(formatCheckResult(report));
    output.println(formatScore(report));
    output.println("Report: " + outputDirectory.resolve(RunReport.HTML_FILE_NAME));
    output.flush();
  }

  private static void printTable(List<List<String>> rows, PrintWriter output) {
    int[] widths =
        IntStream.range(0, rows.getFirst().size())
            .map(
                column ->
                    rows.stream().mapToInt(row -> row.get(column).length()).max().orElseThrow())
            .toArray();
    output.println();
    for (List<String> row : rows) {
      var line = new StringBuilder(row.getFirst()).repeat(' ', widths[0] - row.getFirst().length());
      for (int column = 1; column < row.size(); column++) {
        line.repeat(' ', 2 + widths[column] - row.get(column).length()).append(row.get(column));
      }
      output.println(line);
    }
    output.println();
  }

  /** Returns a row of titles and a row for each phase. */
  static List<List<String>> createTable(RunReport report) {
    var columns = new ArrayList<>(COLUMNS);
    if (report.phases().stream().anyMatch(phase -> phase.crossZoneByteShare() != null)) {
      columns.add(
          new Column(
              "x-zone %",
              "%.0f",
              phase -> 100 * Objects.requireNonNullElse(phase.crossZoneByteShare(), Double.NaN)));
    }
    var rows = new ArrayList<List<String>>();
    rows.add(Stream.concat(Stream.of("phase"), columns.stream().map(Column::title)).toList());
    for (PhaseReport phase : report.phases()) {
      rows.add(
          Stream.concat(
                  Stream.of(phase.warmup() ? "(" + phase.name() + ")" : phase.name()),
                  columns.stream()
                      .map(
                          column ->
                              String.format(
                                  Locale.ROOT,
                                  column.format(),
                                  column.value().applyAsDouble(phase))))
              .toList());
    }
    return rows;
  }

  static String formatCheckResult(RunReport report) {
    String summary = report.verdict().formatSummary();
    if (!report.isPassed()) {
      return "FAILED: " + summary;
    }
    return String.format(
        Locale.ROOT,
        "Every promise held: %s The stalest answer was %.1f s old, and the bound is %.0f s.",
        summary,
        report.phases().stream().mapToDouble(PhaseReport::maxStalenessMs).max().orElse(0) / 1e3,
        Promise.MAX_STALENESS_MICROS / 1e6);
  }

  static String formatScore(RunReport report) {
    List<String> lateWritePhases =
        report.phases().stream()
            .filter(phase -> !phase.meetsWriteCondition())
            .map(PhaseReport::name)
            .toList();
    String reason =
        report.isPassed()
            ? "over 0.1% of writes were late in " + String.join(", ", lateWritePhases)
            : "the run failed";
    return String.format(
        Locale.ROOT,
        "Speed: %.3f%% of reads were on time in the worst phase.%s",
        toPercent(report.score()),
        report.scoreCounts() ? "" : " Do not compare this score with others: " + reason + ".");
  }

  static List<String> listDetails(RunReport report) {
    var details = new ArrayList<>(report.verdict().violationExamples());
    for (PhaseReport phase : report.phases()) {
      Double usefulShare = phase.usefulCapacityShare();
      if (usefulShare != null && !phase.warmup()) {
        details.add(
            String.format(
                Locale.ROOT,
                "%s: refusals took %.0f ms at p99; meanwhile %.1f%% of the reachable database"
                    + " capacity yielded returned answers",
                phase.name(),
                phase.errorLatencyMs().p99(),
                100 * usefulShare));
      }
    }
    long excludedCount =
        report.phases().stream().mapToLong(PhaseReport::excludedRequestCount).sum();
    if (excludedCount > 0) {
      details.add(
          String.format(
              Locale.ROOT,
              "%,d requests of killed, restarting or paused clients are excluded from the score",
              excludedCount));
    }
    Double lowStealScore = report.lowStealScore();
    if (lowStealScore != null && report.machineCount() > 1) {
      details.add(
          String.format(
              Locale.ROOT,
              "Score of the load machines with under 5%% steal time in each phase: %.3f%%",
              toPercent(lowStealScore)));
    }
    report.problems().forEach(problem -> details.add("problem: " + problem));
    report.warnings().forEach(warning -> details.add("warning: " + warning));
    if (report.verdict().databaseLostWriteCount() > 0) {
      details.add(
          "the database itself may have lost up to "
              + report.verdict().databaseLostWriteCount()
              + " acknowledged writes in a promotion");
    }
    return details;
  }

  /** Rounds down, so that a share never appears to meet a target that it misses. */
  private static double toPercent(double share) {
    return Math.floor(share * 100_000) / 1000;
  }
}
