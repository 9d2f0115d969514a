package dev.fencecache.tools.bench;

import dev.fencecache.benchmarks.store.RowGenerator;
import dev.fencecache.benchmarks.store.StoreBenchmark;
import dev.fencecache.cli.common.Console;
import dev.fencecache.core.data.Limits;
import dev.fencecache.launcher.config.ByteSize;
import dev.fencecache.launcher.config.FileOperations;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs a {@link StoreBenchmark}. */
@Command(
    name = "store",
    description = "Measure the commit latency, CPU cost and failover time of the built-in store.")
public final class BenchStoreCommand implements Callable<Integer> {
  @Mixin Console console = new Console();

  @Option(names = "--writes-per-s", description = "Offered rate of single-row commits.")
  int writesPerSecond = 25_000;

  @Option(names = "--rows", description = "Number of rows.")
  int rowCount = 300_000;

  @Option(names = "--value-bytes", description = "Mean value size.")
  int meanValueBytes = 1150;

  @Option(names = "--resize", description = "Give the row a new size at each write.")
  boolean resizeOnWrite;

  @Option(names = "--replicas", description = "Number of replicas.")
  int replicaCount = 6;

  @Option(names = "--store-heap", description = "Maximum heap of each process.")
  ByteSize storeHeap = ByteSize.ofMebibytes(2048);

  @Option(names = "--jvm-option", description = "A further option for each process; repeatable.")
  List<String> jvmOptions = new ArrayList<>();

  @Option(names = "--tls", description = "Use TLS on every link.")
  boolean tls;

  @Option(
      names = "--link-delay-ms",
      description =
          "Act as on separate machines: each node has its own address and delays what it sends.")
  int linkDelayMillis;

  @Option(names = "--interval-s", description = "Length of each reported interval.")
  int intervalSeconds = 10;

  @Option(
      names = "--intervals",
      description = "Number of intervals. The first includes JIT warm-up.")
  int intervalCount = 4;

  @Option(
      names = "--fault",
      description = "What happens to the leader in each later interval: ${COMPLETION-CANDIDATES}.")
  StoreBenchmark.Fault fault = StoreBenchmark.Fault.NONE;

  @Override
  public Integer call() throws IOException {
    Limits.checkRange("--writes-per-s", writesPerSecond, 1, 1_000_000);
    Limits.checkRange("--interval-s", intervalSeconds, 1, 1800);
    Limits.checkRange("--intervals", intervalCount, 0, Integer.MAX_VALUE);
    Limits.checkRange("--link-delay-ms", linkDelayMillis, 0, 100);
    var settings =
        new StoreBenchmark.Settings(
            replicaCount,
            storeHeap,
            jvmOptions,
            tls,
            Duration.ofMillis(linkDelayMillis),
            new RowGenerator(rowCount, meanValueBytes, resizeOnWrite),
            writesPerSecond,
            Duration.ofSeconds(intervalSeconds),
            intervalCount,
            fault);
    Path dataDirectory = Files.createTempDirectory("fencecache-bench-store-");
    try {
      StoreBenchmark.runBenchmark(settings, dataDirectory, console.getOut()::println);
    } finally {
      FileOperations.deleteRecursively(dataDirectory);
    }
    return ExitCode.OK;
  }
}
