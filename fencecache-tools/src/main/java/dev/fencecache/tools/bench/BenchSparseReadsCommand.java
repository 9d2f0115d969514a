package dev.fencecache.tools.bench;

import dev.fencecache.benchmarks.operations.SparseReadsBenchmark;
import dev.fencecache.cli.common.Console;
import dev.fencecache.core.data.Limits;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs a {@link SparseReadsBenchmark}. */
@Command(
    name = "sparse-reads",
    description = "Measure CPU and packets per remote read over TLS from four new applications.")
public final class BenchSparseReadsCommand implements Callable<Integer> {
  @Mixin Console console = new Console();

  @Option(names = "--caches", description = "Cache node count.")
  int cacheCount = 16;

  @Option(names = "--reads-per-s", description = "Read rate of each application.")
  int readsPerS = 4000;

  @Option(names = "--run-ms", description = "Length of each of the three windows.")
  int runMillis = 8000;

  @Override
  public Integer call() throws IOException {
    Limits.checkRange("--caches", cacheCount, 1, 256);
    Limits.checkRange("--reads-per-s", readsPerS, 1, 1_000_000);
    Limits.checkRange("--run-ms", runMillis, 10, 60_000);
    SparseReadsBenchmark.runBenchmark(
        cacheCount, readsPerS, Duration.ofMillis(runMillis), console.getOut()::println);
    return ExitCode.OK;
  }
}
