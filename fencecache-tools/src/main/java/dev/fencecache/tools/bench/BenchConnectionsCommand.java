package dev.fencecache.tools.bench;

import dev.fencecache.benchmarks.operations.ConnectionsBenchmark;
import dev.fencecache.cli.common.Console;
import dev.fencecache.core.data.Limits;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs a {@link ConnectionsBenchmark}. */
@Command(
    name = "connections",
    description = "Measure a cache node's CPU per read on many nearly idle connections.")
public final class BenchConnectionsCommand implements Callable<Integer> {
  @Mixin Console console = new Console();

  @Option(names = "--connections", description = "Connection count.")
  int connectionCount = 1000;

  @Option(names = "--reads-per-s", description = "Read rate of all connections together.")
  int readsPerS = 4000;

  @Option(names = "--tls", description = "Use TLS and authentication.")
  boolean tls;

  @Option(names = "--run-ms", description = "Length of each run.")
  int runMillis = 4000;

  @Override
  public Integer call() {
    Limits.checkRange("--connections", connectionCount, 1, 4000);
    Limits.checkRange("--reads-per-s", readsPerS, 1, 1_000_000);
    Limits.checkRange("--run-ms", runMillis, 10, 60_000);
    ConnectionsBenchmark.runBenchmark(
        connectionCount, readsPerS, tls, Duration.ofMillis(runMillis), console.getOut()::println);
    return ExitCode.OK;
  }
}
