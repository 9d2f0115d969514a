package dev.fencecache.tools.workload;

import dev.fencecache.cli.common.Console;
import dev.fencecache.workload.plan.RunOptions;
import dev.fencecache.workload.run.LocalRun;
import dev.fencecache.workload.scenario.DemoWorkload;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code fencecache demo}. */
@Command(
    name = "demo",
    description =
        "Runs a one-minute flash sale through four failures on a small local cluster, and checks every answer.")
public final class DemoCommand implements Callable<Integer> {
  @Mixin private final Console console = new Console();

  @Option(
      names = "--output",
      paramLabel = "D",
      description = "The directory for report.json, report.html and the nodes' logs.")
  private Path outputDirectory = Path.of("out/demo");

  @Override
  public Integer call() throws IOException {
    RunOptions options = DemoWorkload.createOptions(Runtime.getRuntime().availableProcessors());
    return ReportOutput.printReport(
        console, LocalRun.runWorkload(options, outputDirectory, console.getOut()), outputDirectory);
  }
}
