package dev.fencecache.tools.workload;

import dev.fencecache.cli.common.Console;
import dev.fencecache.workload.report.RunReport;
import dev.fencecache.workload.run.LocalRun;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code fencecache run}. */
@Command(
    name = "run",
    description = "Runs a workload on a fresh local cluster and checks every answer.")
public final class RunCommand implements Callable<Integer> {
  @Mixin private final Console console = new Console();

  @Mixin private final WorkloadOptions workload = new WorkloadOptions();

  @Option(
      names = "--output",
      paramLabel = "D",
      description = "The directory for report.json, report.html and the nodes' logs.")
  private Path outputDirectory = Path.of("out/run");

  @Override
  public Integer call() throws IOException {
    RunReport report =
        LocalRun.runWorkload(workload.toRunOptions(), outputDirectory, console.getOut());
    return ReportOutput.printReport(console, report, outputDirectory);
  }
}
