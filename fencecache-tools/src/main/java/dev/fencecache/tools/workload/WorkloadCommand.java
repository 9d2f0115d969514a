package dev.fencecache.tools.workload;

import dev.fencecache.cli.common.Console;
import dev.fencecache.cli.common.ExitCodes;
import dev.fencecache.core.data.Limits;
import dev.fencecache.launcher.Lifetime;
import dev.fencecache.launcher.LocalCluster;
import dev.fencecache.launcher.config.ClusterConfig;
import dev.fencecache.workload.check.CheckResult;
import dev.fencecache.workload.database.TableLoader;
import dev.fencecache.workload.plan.RunPlan;
import dev.fencecache.workload.process.ManagedProcess;
import dev.fencecache.workload.report.MachineSummary;
import dev.fencecache.workload.report.RunReport;
import dev.fencecache.workload.run.MachineRun;
import dev.fencecache.workload.run.ServerRun;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code fencecache workload}: the parts of a run, each of which ends by itself. */
@Command(
    name = "workload",
    description = "Runs random fault schedules, and the parts of a run on many machines.",
    subcommands = RandomFaultsCommand.class)
public final class WorkloadCommand {
  @Mixin private final Console console = new Console();

  private static final String START_TIME_HELP =
      "When the run starts, in Unix seconds; the same on every machine. Default: once every machine is ready.";
  private static final String SUMMARY_HELP =
      "The directory for this machine's " + MachineSummary.FILE_NAME + ".";
  private static final Pattern CLIENT_RANGE = Pattern.compile("(\\d{1,6})(?:-(\\d{1,6}))?");

  static final class DataOption {
    @Option(
        names = "--data-dir",
        paramLabel = "D",
        required = true,
        showDefaultValue = Help.Visibility.NEVER,
        description = "The directory with the cluster's configuration file and secrets.")
    Path directory = Path.of("");
  }

  @Command(
      name = "plan",
      description =
          "Sizes a cluster's configuration for a workload, enables fault injection, and writes plan.json beside it.")
  void writePlan(@Mixin WorkloadOptions workload, @Mixin DataOption data) {
    RunPlan plan = RunPlan.createPlan(workload.toRunOptions());
    ClusterConfig config = plan.prepareDirectory(data.directory);
    console.printLine(
        "Planned: table %d MiB, cache_memory %d MiB per node, store_heap %s",
        plan.tableBytes() >> 20, config.cacheMemory().byteCount() >> 20, config.storeHeap());
  }

  @Command(
      name = "serve",
      description =
          "Runs this machine's servers through the whole run: starts them, loads the table, applies the faults and stops them.")
  void runServers(
      @Mixin DataOption data,
      @Option(names = "--output", paramLabel = "D", required = true, description = SUMMARY_HELP)
          Path outputDirectory,
      @Parameters(
              paramLabel = "NODE_ID",
              arity = "1..*",
              description = "The nodes of this machine.")
          List<String> nodeIds)
      throws IOException {
    ServerRun.runServers(data.directory, nodeIds, outputDirectory, console.getOut());
  }

  @Command(
      name = "load",
      description = "Loads the table into the running cluster. Run it on one machine.")
  void loadTable(@Mixin DataOption data) throws IOException {
    try (var machine = new MachineRun(data.directory, console.getOut())) {
      machine.loadTable(TableLoader::loadTable);
    }
  }

  @Command(
      name = "faults",
      description =
          "Applies the fault schedule to the nodes that run on this machine, and samples them.")
  void applyFaults(
      @Option(
              names = "--external-faults",
              description =
                  "Reports a node's unscheduled exit as a warning, for faults injected from outside.")
          boolean externalFaults,
      @Mixin DataOption data,
      @Option(names = "--start-time", paramLabel = "T", description = START_TIME_HELP)
          @Nullable Long startTime,
      @Option(names = "--output", paramLabel = "D", required = true, description = SUMMARY_HELP)
          Path outputDirectory)
      throws IOException {
    try (var machine = new MachineRun(data.directory, console.getOut());
        var cluster = LocalCluster.open(data.directory, Lifetime.DETACHED)) {
      List<ManagedProcess> nodes = machine.listNodes(cluster);
      if (nodes.isEmpty()) {
        throw new IllegalArgumentException(
            "no node of --data-dir=" + data.directory + " is running on this machine");
      }
      MachineSummary summary = machine.runServers(nodes, toInstant(startTime));
      (externalFaults ? summary.convertProblemsToWarnings() : summary).writeTo(outputDirectory);
    }
  }

  @Command(
      name = "generate",
      description =
          "Runs some of the client processes with their faults, audits the outbox, and logs both under --data-dir.")
  void generateLoad(
      @Mixin DataOption data,
      @Option(
              names = "--clients",
              paramLabel = "FIRST[-LAST]",
              required = true,
              description = "This machine's client numbers, from 1.")
          String clients,
      @Option(names = "--start-time", paramLabel = "T", description = START_TIME_HELP)
          @Nullable Long startTime,
      @Option(names = "--output", paramLabel = "D", required = true, description = SUMMARY_HELP)
          Path outputDirectory)
      throws IOException {
    List<Integer> clientIndexes = parseClientIndexes(clients);
    try (var machine = new MachineRun(data.directory, console.getOut())) {
      machine.runClients(clientIndexes, toInstant(startTime)).writeTo(outputDirectory);
    }
  }

  @Command(
      name = "check",
      description =
          "Checks the logs that generate left on this machine, and adds the result to its summary.")
  int checkLogs(
      @Mixin DataOption data,
      @Option(
              names = "--clock-error-ms",
              paramLabel = "MS",
              description =
                  "How far this machine's run clock can lag another's. Default: the bound that generate measured.")
          @Nullable Long clockErrorMillis,
      @Option(names = "--output", paramLabel = "D", required = true, description = SUMMARY_HELP)
          Path outputDirectory)
      throws IOException {
    if (clockErrorMillis != null) {
      Limits.checkRange("--clock-error-ms", clockErrorMillis, 0, 60_000);
    }
    MachineSummary summary =
        MachineSummary.readFile(outputDirectory.resolve(MachineSummary.FILE_NAME))
            .checkLogs(
                MachineRun.locateLogs(data.directory),
                clockErrorMillis == null ? null : clockErrorMillis * 1000);
    summary.writeTo(outputDirectory);
    CheckResult verdict = Objects.requireNonNull(summary.checkResult()).verdict();
    verdict.violationExamples().forEach(console.getOut()::println);
    console.getOut().println(verdict.formatSummary());
    return verdict.isClean() ? ExitCodes.SUCCESS : ExitCodes.FAILURE;
  }

  @Command(
      name = "merge",
      description = "Merges the summaries of a run's machines into report.json and report.html.")
  int mergeSummaries(
      @Parameters(
              paramLabel = "DIRECTORY",
              description = "Searched recursively for " + MachineSummary.FILE_NAME + ".")
          Path inputDirectory,
      @Option(
              names = "--output",
              paramLabel = "D",
              required = true,
              description = "The directory for the reports.")
          Path outputDirectory)
      throws IOException {
    var summaries = new ArrayList<MachineSummary>();
    try (Stream<Path> paths = Files.walk(inputDirectory)) {
      for (Path file :
          paths.filter(path -> path.endsWith(MachineSummary.FILE_NAME)).sorted().toList()) {
        summaries.add(MachineSummary.readFile(file));
      }
    }
    RunReport report = RunReport.mergeSummaries(summaries);
    report.writeFiles(outputDirectory);
    return ReportOutput.printReport(console, report, outputDirectory);
  }

  private static @Nullable Instant toInstant(@Nullable Long epochSeconds) {
    return epochSeconds == null ? null : Instant.ofEpochSecond(epochSeconds);
  }

  private static List<Integer> parseClientIndexes(String range) {
    Matcher matcher = CLIENT_RANGE.matcher(range);
    if (!matcher.matches()) {
      throw new IllegalArgumentException(
          "--clients=" + range + " must be a number, or a range such as 1-4");
    }
    int first = Integer.parseInt(matcher.group(1));
    int last = matcher.group(2) == null ? first : Integer.parseInt(matcher.group(2));
    Limits.checkRange("the end of --clients", last, first, Integer.MAX_VALUE);
    return IntStream.range(first - 1, last).boxed().toList();
  }
}
