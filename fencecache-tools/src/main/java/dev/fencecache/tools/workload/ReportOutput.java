package dev.fencecache.tools.workload;

import dev.fencecache.cli.common.Console;
import dev.fencecache.cli.common.ExitCodes;
import dev.fencecache.workload.report.RunReport;
import dev.fencecache.workload.report.TextReport;
import java.nio.file.Path;

/** The terminal output and exit code that the workload commands share. */
final class ReportOutput {
  private ReportOutput() {}

  /** Prints {@code report} and returns the command's exit code. */
  static int printReport(Console console, RunReport report, Path outputDirectory) {
    TextReport.printReport(report, outputDirectory, console.getOut());
    return report.isPassed() ? ExitCodes.SUCCESS : ExitCodes.FAILURE;
  }
}
