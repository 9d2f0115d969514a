package dev.fencecache.tools.bench;

import dev.fencecache.benchmarks.operations.RestartBenchmark;
import dev.fencecache.cli.common.Console;
import dev.fencecache.core.data.Limits;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs a {@link RestartBenchmark}. */
@Command(
    name = "restart",
    description = "Measure how soon a restarted cache node serves a client's reads, under load.")
public final class BenchRestartCommand implements Callable<Integer> {
  @Mixin Console console = new Console();

  @Option(names = "--caches", description = "Cache node count.")
  int cacheCount = 4;

  @Option(names = "--rows", description = "Count of cached rows of 1 KiB.")
  int rowCount = 150_000;

  @Option(names = "--reads-per-s", description = "Read rate; the write rate is a sixteenth.")
  int readsPerS = 10_000;

  @Option(names = "--tls", description = "Use TLS and authentication.")
  boolean tls;

  @Option(names = "--runs", description = "Restart count.")
  int runCount = 9;

  @Option(names = "--pause-ms", description = "Mean time for which a node stays down.")
  int pauseMillis = 1000;

  @Override
  public Integer call() {
    Limits.checkRange("--caches", cacheCount, 2, 256);
    Limits.checkRange("--rows", rowCount, 1, 1_000_000);
    Limits.checkRange("--reads-per-s", readsPerS, 100, 1_000_000);
    Limits.checkRange("--runs", runCount, 1, 1000);
    Limits.checkRange("--pause-ms", pauseMillis, 10, 60_000);
    console.getOut().println(RestartBenchmark.HEADER);
    new RestartBenchmark(
            new RestartBenchmark.Settings(
                cacheCount, rowCount, readsPerS, tls, runCount, Duration.ofMillis(pauseMillis)))
        .runBenchmark(console.getOut()::println);
    return ExitCode.OK;
  }
}
