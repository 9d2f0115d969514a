package dev.fencecache.tools.workload;

import com.fasterxml.jackson.databind.JsonNode;
import dev.fencecache.cli.common.Console;
import dev.fencecache.cli.common.ExitCodes;
import dev.fencecache.core.data.Limits;
import dev.fencecache.launcher.config.FileOperations;
import dev.fencecache.server.admin.Json;
import dev.fencecache.workload.format.Overrides;
import dev.fencecache.workload.plan.DatabaseKind;
import dev.fencecache.workload.plan.RunOptions;
import dev.fencecache.workload.report.RunReport;
import dev.fencecache.workload.report.TextReport;
import dev.fencecache.workload.run.LocalRun;
import dev.fencecache.workload.scenario.RandomFaultWorkload;
import dev.fencecache.workload.system.ClientInterface;
import dev.fencecache.workload.system.SystemKind;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code fencecache workload random-faults}. */
@Command(
    name = "random-faults",
    description =
        "Runs seeded random fault schedules over every role on a small local cluster. Each must break no promise and end in recovery.")
final class RandomFaultsCommand implements Callable<Integer> {
  @Mixin private final Console console = new Console();

  @Option(names = "--first-seed", paramLabel = "N", description = "The seed of the first schedule.")
  private long firstSeed = 1;

  @Option(names = "--seed-count", paramLabel = "N", description = "The number of schedules.")
  private int seedCount = 1;

  @Option(
      names = "--duration-s",
      paramLabel = "S",
      description = "The length of each schedule, rounded up to 40 s.")
  private int durationSeconds = 120;

  @Option(
      names = "--scale",
      paramLabel = "X",
      description = "Multiplies rows, sessions and all rates.")
  private double scale = 1;

  @Option(
      names = "--output",
      paramLabel = "D",
      description = "Receives seed-N/ with workload.json and the reports.")
  private Path outputDirectory = Path.of("out/random-faults");

  @Override
  public Integer call() throws IOException {
    Limits.checkRange("--seed-count", seedCount, 1, Integer.MAX_VALUE);
    Limits.checkRange("--duration-s", durationSeconds, 1, Duration.ofDays(1).toSeconds());
    PrintWriter output = console.getOut();
    var failedSeeds = new ArrayList<Long>();
    for (int index = 0; index < seedCount; index++) {
      if (!runSeed(firstSeed + index, output)) {
        failedSeeds.add(firstSeed + index);
      }
    }
    output.println(failedSeeds.isEmpty() ? "Every seed passed." : "Failed seeds: " + failedSeeds);
    return failedSeeds.isEmpty() ? ExitCodes.SUCCESS : ExitCodes.FAILURE;
  }

  private boolean runSeed(long seed, PrintWriter output) throws IOException {
    Path seedDirectory = outputDirectory.resolve("seed-" + seed);
    Path workloadFile = seedDirectory.resolve("workload.json");
    JsonNode document =
        RandomFaultWorkload.createDocument(
                seed, Math.ceilDiv(durationSeconds, RandomFaultWorkload.ROUND_SECONDS))
            .put("scale", scale);
    FileOperations.replaceFile(workloadFile, Json.formatIndented(document));
    output.println("Seed " + seed + ": " + workloadFile);
    var options =
        new RunOptions(
            document,
            Overrides.NONE,
            SystemKind.FENCECACHE,
            ClientInterface.JAVA,
            DatabaseKind.BUILTIN,
            Map.of());
    RunReport report = LocalRun.runWorkload(options, seedDirectory, output);
    TextReport.printReport(report, seedDirectory, output);
    boolean recovered = RandomFaultWorkload.hasRecovered(report);
    output.println(
        recovered
            ? "The cluster recovered.\n"
            : "FAILED: requests still fail after the last fault.\n");
    return report.isPassed() && recovered;
  }
}
