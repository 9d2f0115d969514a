package dev.fencecache.tools.bench;

import dev.fencecache.benchmarks.operations.CoresBenchmark;
import dev.fencecache.cli.common.Console;
import dev.fencecache.core.data.Limits;
import dev.fencecache.launcher.config.ByteSize;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs a {@link CoresBenchmark} for each core count. */
@Command(
    name = "cores",
    description = "Measure one cache node's highest hit rate by its core count.")
public final class BenchCoresCommand implements Callable<Integer> {
  private static final int MAX_ROW_COUNT = 1_000_000;

  @Mixin Console console = new Console();

  @Option(
      names = "--cores",
      split = ",",
      paramLabel = "COUNT",
      description = "CPU counts of the cache node.")
  List<Integer> coreCounts = new ArrayList<>(List.of(1, 2, 4, 8));

  @Option(names = "--value-bytes", description = "Value size.")
  int valueBytes = 1024;

  @Option(names = "--table-size", description = "Total size of the rows that are read.")
  ByteSize tableSize = ByteSize.ofMebibytes(128);

  @Option(names = "--run-ms", description = "Length of each run.")
  int runMillis = 1000;

  @Override
  public Integer call() {
    coreCounts.forEach(count -> Limits.checkRange("--cores", count, 1, 16));
    Limits.checkRange("--value-bytes", valueBytes, 1, Limits.MAX_VALUE_BYTES);
    Limits.checkRange("--table-size", tableSize.byteCount(), 1, 1L << 30);
    Limits.checkRange("--run-ms", runMillis, 10, 600_000);
    int rowCount = Math.clamp(tableSize.byteCount() / valueBytes, 1, MAX_ROW_COUNT);
    int availableCount = Runtime.getRuntime().availableProcessors();
    console.getOut().println(CoresBenchmark.HEADER);
    coreCounts.stream()
        .map(count -> Math.min(count, availableCount))
        .distinct()
        .forEach(
            count ->
                CoresBenchmark.runBenchmark(
                    count,
                    valueBytes,
                    rowCount,
                    Duration.ofMillis(runMillis),
                    console.getOut()::println));
    return ExitCode.OK;
  }
}
