package dev.fencecache.tools;

import dev.fencecache.cli.common.Console;
import dev.fencecache.cli.common.ExitCodes;
import dev.fencecache.core.data.Limits;
import dev.fencecache.simulator.Simulation;
import dev.fencecache.simulator.SimulationResult;
import dev.fencecache.simulator.check.InvariantViolationException;
import java.util.Collections;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs seeds of the deterministic simulation in parallel. */
@Command(
    name = "simulate",
    description = "Run the production state machines under seeded faults and check every answer.")
final class SimulateCommand implements Callable<Integer> {
  private static final int PROGRESS_INTERVAL_SEED_COUNT = 5000;

  @Mixin private final Console console = new Console();

  @Option(names = "--first-seed", paramLabel = "N", description = "The first seed.")
  private long firstSeed = 1;

  @Option(names = "--seed-count", paramLabel = "N", description = "The number of seeds.")
  private long seedCount = 200;

  @Option(
      names = "--cache-count",
      paramLabel = "N",
      description = "Cache nodes; 0 lets each seed choose up to nine.")
  private int cacheCount;

  @Option(names = "--threads", paramLabel = "N", description = "Seeds that run at once.")
  private int threadCount = Runtime.getRuntime().availableProcessors();

  @Option(
      names = "--max-failures",
      paramLabel = "N",
      description = "Stop after this many failed seeds.")
  private int maxFailureCount = 10;

  @Option(
      names = "--counts",
      description = "Print how often each fault and counted branch occurred.")
  private boolean countsPrinted;

  @Option(
      names = "--trace",
      description = "Run only the first seed, and print each message and fault.")
  private boolean traced;

  private final Map<String, Long> counts = new TreeMap<>();
  private long startedCount;
  private long finishedCount;
  private long failureCount;
  private long digest;

  @Override
  public Integer call() throws InterruptedException, ExecutionException {
    Limits.checkRange("--seed-count", seedCount, 1, Integer.MAX_VALUE);
    Limits.checkRange("--cache-count", cacheCount, 0, 1000);
    Limits.checkRange("--threads", threadCount, 1, 1024);
    Limits.checkRange("--max-failures", maxFailureCount, 1, Integer.MAX_VALUE);
    try (ExecutorService executor = Executors.newFixedThreadPool(threadCount)) {
      for (Future<Object> worker :
          executor.invokeAll(
              Collections.nCopies(threadCount, Executors.callable(this::runSeeds)))) {
        worker.get();
      }
    }
    if (countsPrinted) {
      counts.forEach((name, count) -> printLine("%,15d  %s".formatted(count, name)));
    }
    printLine(
        "seeds=%d failed=%d checked_reads=%d simulated_s=%d digest=%016x"
            .formatted(
                finishedCount,
                failureCount,
                counts.getOrDefault("client checked_reads_total", 0L),
                counts.getOrDefault("simulation time_ms", 0L) / 1000,
                digest));
    return failureCount == 0 ? ExitCodes.SUCCESS : ExitCodes.FAILURE;
  }

  private void runSeeds() {
    for (OptionalLong seed = takeSeed(); seed.isPresent(); seed = takeSeed()) {
      recordResult(
          Simulation.runSeed(seed.getAsLong(), cacheCount, traced ? this::printLine : null));
    }
  }

  private synchronized OptionalLong takeSeed() {
    return startedCount < (traced ? 1 : seedCount) && failureCount < maxFailureCount
        ? OptionalLong.of(firstSeed + startedCount++)
        : OptionalLong.empty();
  }

  private synchronized void recordResult(SimulationResult result) {
    finishedCount++;
    digest += result.traceDigest();
    result.counts().forEach((name, count) -> counts.merge(name, count, Long::sum));
    InvariantViolationException violation = result.violation();
    if (violation != null) {
      failureCount++;
      printLine("FAILED seed=" + result.seed() + " " + violation.getMessage());
      if (traced) {
        violation.printStackTrace(console.getOut());
      } else {
        printLine(
            "  replay: fencecache simulate --first-seed %d --cache-count %d --trace"
                .formatted(result.seed(), cacheCount));
      }
    }
    if (finishedCount % PROGRESS_INTERVAL_SEED_COUNT == 0 && finishedCount < seedCount) {
      printLine("%d of %d seeds run, %d failed".formatted(finishedCount, seedCount, failureCount));
    }
  }

  private void printLine(String line) {
    console.getOut().println(line);
  }
}
