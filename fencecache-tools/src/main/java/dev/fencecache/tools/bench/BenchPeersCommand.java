package dev.fencecache.tools.bench;

import dev.fencecache.benchmarks.harness.CpuLayout;
import dev.fencecache.benchmarks.harness.Dataset;
import dev.fencecache.benchmarks.peers.Comparison;
import dev.fencecache.benchmarks.peers.ComparisonKind;
import dev.fencecache.benchmarks.peers.PeerBenchmark;
import dev.fencecache.benchmarks.peers.PeerSettings;
import dev.fencecache.cli.common.Console;
import dev.fencecache.core.data.Limits;
import dev.fencecache.launcher.config.FileOperations;
import dev.fencecache.server.admin.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs a {@link PeerBenchmark}. */
@Command(
    name = "peers",
    description = "Compare fencecache with Valkey and memcached, and write peers.json.")
public final class BenchPeersCommand implements Callable<Integer> {
  @Mixin Console console = new Console();

  @Option(
      names = "--output",
      required = true,
      paramLabel = "DIRECTORY",
      description = "The directory for peers.json and the peers' logs.")
  Path outputDirectory = Path.of("");

  @Option(
      names = "--comparisons",
      split = ",",
      paramLabel = "NAME",
      description = "Run only these of: ${COMPLETION-CANDIDATES}.")
  List<ComparisonKind> kinds = new ArrayList<>();

  @Option(names = "--rows", description = "Number of rows.")
  int rowCount = 1_000_000;

  @Option(names = "--runs", description = "Number of alternating runs of each system.")
  int runCount = 9;

  @Option(names = "--run-ms", description = "Length of each run.")
  int runMillis = 1500;

  @Option(names = "--warmup-ms", description = "Length of each system's warm-up.")
  int warmupMillis = 8000;

  @Option(
      names = "--application-cores",
      description = "CPUs of the application in the client comparisons.")
  int applicationCpuCount = 1;

  @Option(names = "--reads-in-flight", description = "Concurrent reads of that application.")
  int readsInFlight = 128;

  @Override
  public Integer call() throws IOException {
    Limits.checkRange("--rows", rowCount, 1000, Dataset.MAX_ROW_COUNT);
    Limits.checkRange("--runs", runCount, 3, 100);
    Limits.checkRange("--run-ms", runMillis, 100, 600_000);
    Limits.checkRange("--warmup-ms", warmupMillis, 100, 600_000);
    var layout = new CpuLayout();
    Limits.checkRange("--application-cores", applicationCpuCount, 1, layout.getClientCpuCount());
    Limits.checkRange("--reads-in-flight", readsInFlight, 1, 16_384);
    Files.createDirectories(outputDirectory);
    var settings =
        new PeerSettings(
            kinds.isEmpty() ? EnumSet.allOf(ComparisonKind.class) : EnumSet.copyOf(kinds),
            rowCount,
            runCount,
            Duration.ofMillis(runMillis),
            Duration.ofMillis(warmupMillis),
            applicationCpuCount,
            readsInFlight,
            layout,
            outputDirectory);
    var comparisons = new ArrayList<Comparison>();
    PeerBenchmark.runComparisons(
        settings,
        comparison -> {
          console.getOut().println(comparison.formatText());
          comparisons.add(comparison);
          FileOperations.replaceFile(
              outputDirectory.resolve("peers.json"),
              Json.formatIndented(Map.of("comparisons", comparisons)));
        });
    return ExitCode.OK;
  }
}
