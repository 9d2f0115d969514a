package dev.fencecache.tools.bench;

import dev.fencecache.benchmarks.harness.CpuLayout;
import dev.fencecache.benchmarks.sockets.SocketBenchmark;
import dev.fencecache.cli.common.Console;
import dev.fencecache.core.data.Limits;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs a {@link SocketBenchmark} at several depths. */
@Command(
    name = "sockets",
    description = "Measure the kernel's CPU time per 1 KiB read on loopback.")
public final class BenchSocketsCommand implements Callable<Integer> {
  @Mixin Console console = new Console();

  @Option(names = "--batches", description = "Number of round trips at each depth.")
  int batchCount = 20_000;

  @Override
  public Integer call() throws IOException {
    Limits.checkRange("--batches", batchCount, 1, 10_000_000);
    for (int depth : List.of(1, 16, 64, 128)) {
      SocketBenchmark.Result result =
          new SocketBenchmark(depth, batchCount).measureCost(new CpuLayout());
      console
          .getOut()
          .printf(
              Locale.ROOT,
              "depth=%d client_us=%.2f server_us=%.2f%n",
              depth,
              result.clientMicros(),
              result.serverMicros());
    }
    return ExitCode.OK;
  }
}
