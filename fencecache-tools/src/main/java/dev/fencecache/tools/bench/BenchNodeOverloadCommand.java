package dev.fencecache.tools.bench;

import dev.fencecache.benchmarks.overload.NodeOverloadBenchmark;
import dev.fencecache.cli.common.Console;
import dev.fencecache.core.data.Limits;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs a {@link NodeOverloadBenchmark}. */
@Command(
    name = "node-overload",
    description = "Offer cache nodes that share one CPU a multiple of their capacity.")
public final class BenchNodeOverloadCommand implements Callable<Integer> {
  @Mixin Console console = new Console();

  @Option(
      names = "--loads",
      split = ",",
      paramLabel = "FACTOR",
      description = "Offered rates, as multiples of the capacity.")
  List<Integer> loadFactors = new ArrayList<>(List.of(2, 10));

  @Option(names = "--nodes", description = "Number of cache nodes.")
  int nodeCount = 3;

  @Option(names = "--clients", description = "Number of clients.")
  int clientCount = 6;

  @Option(names = "--value-bytes", description = "Value size.")
  int valueBytes = 16 * 1024;

  @Option(names = "--run-ms", description = "Length of each overload.")
  int runMillis = 20_000;

  @Override
  public Integer call() {
    loadFactors.forEach(factor -> Limits.checkRange("--loads", factor, 1, 100));
    Limits.checkRange("--nodes", nodeCount, 1, 16);
    Limits.checkRange("--clients", clientCount, 1, 64);
    Limits.checkRange("--value-bytes", valueBytes, 16, 32 * 1024);
    Limits.checkRange("--run-ms", runMillis, 1000, 600_000);
    new NodeOverloadBenchmark(nodeCount, clientCount, valueBytes, Duration.ofMillis(runMillis))
        .runBenchmark(loadFactors, console.getOut()::println);
    return ExitCode.OK;
  }
}
