package dev.fencecache.tools.bench;

import dev.fencecache.benchmarks.relay.RelayBenchmark;
import dev.fencecache.cli.common.Console;
import dev.fencecache.cli.common.ExitCodes;
import dev.fencecache.core.data.Limits;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeoutException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs {@link RelayBenchmark}. */
@Command(name = "relay", description = "Measure how fast a relay drains an invalidation backlog.")
final class BenchRelayCommand implements Callable<Integer> {
  @Mixin private final Console console = new Console();

  @Option(names = "--subscribers", paramLabel = "N", description = "The number of subscribers.")
  private int subscriberCount = 80;

  @Option(names = "--runs", paramLabel = "N", description = "The number of backlogs to drain.")
  private int runCount = 3;

  @Override
  public Integer call() throws InterruptedException, TimeoutException {
    Limits.checkRange("--runs", runCount, 1, 100);
    try (var benchmark = new RelayBenchmark()) {
      benchmark.start(subscriberCount);
      for (int run = 1; run <= runCount; run++) {
        console.printLine(
            "run=%d subscribers=%d records_per_s=%.0f",
            run, subscriberCount, benchmark.measureDrainRate());
      }
    }
    return ExitCodes.SUCCESS;
  }
}
