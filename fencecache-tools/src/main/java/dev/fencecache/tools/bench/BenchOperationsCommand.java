package dev.fencecache.tools.bench;

import dev.fencecache.benchmarks.operations.OperationsBenchmark;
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

/** Runs an {@link OperationsBenchmark}. */
@Command(
    name = "operations",
    description = "Measure the latency and CPU cost of each kind of call at several value sizes.")
public final class BenchOperationsCommand implements Callable<Integer> {
  @Mixin Console console = new Console();

  @Option(names = "--value-bytes", split = ",", paramLabel = "SIZE", description = "Value sizes.")
  List<Integer> valueSizes =
      new ArrayList<>(List.of(100, 1024, 100 * 1024, Limits.MAX_VALUE_BYTES));

  @Option(names = "--table-size", description = "Total size of the rows of each value size.")
  ByteSize tableSize = ByteSize.ofMebibytes(64);

  @Option(names = "--tls", description = "Use TLS on every link.")
  boolean tls;

  @Option(names = "--run-ms", description = "Length of each measurement and of its warm-up.")
  int runMillis = 1000;

  @Override
  public Integer call() {
    valueSizes.forEach(size -> Limits.checkRange("--value-bytes", size, 1, Limits.MAX_VALUE_BYTES));
    Limits.checkRange("--table-size", tableSize.byteCount(), 1, 1L << 30);
    Limits.checkRange("--run-ms", runMillis, 10, 600_000);
    OperationsBenchmark.runBenchmark(
        new OperationsBenchmark.Settings(
            valueSizes, tableSize.byteCount(), tls, Duration.ofMillis(runMillis)),
        console.getOut()::println);
    return ExitCode.OK;
  }
}
