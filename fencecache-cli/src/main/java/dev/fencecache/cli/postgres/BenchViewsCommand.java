package dev.fencecache.cli.postgres;

import dev.fencecache.benchmarks.views.ViewBenchmark;
import dev.fencecache.cli.Console;
import dev.fencecache.cli.FenceCacheCommand;
import dev.fencecache.core.data.Limits;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.EnumSet;
import java.util.Set;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code bench views} command. */
@Command(
    name = "views",
    description =
        "Compare views with SQL joins, and measure what they cost writers, on a temporary PostgreSQL server.")
public final class BenchViewsCommand implements Callable<Integer> {
  @Mixin private final Console console = new Console();

  @Option(
      names = "--parts",
      paramLabel = "PART",
      split = ",",
      description = "Any of interfaces, reads, edits and bulk.")
  private Set<ViewBenchmark.Part> parts = EnumSet.allOf(ViewBenchmark.Part.class);

  @Option(names = "--products", paramLabel = "N", description = "The products in the catalog.")
  private int productCount = 500_000;

  @Option(names = "--seconds", paramLabel = "N", description = "The duration of each run.")
  private int runSeconds = 5;

  @Option(names = "--runs", paramLabel = "N", description = "The runs of each case.")
  private int runCount = 3;

  @Override
  public Integer call() throws IOException, SQLException {
    Limits.checkRange("--products", productCount, 1, 1_000_000);
    Limits.checkRange("--seconds", runSeconds, 1, 3600);
    Limits.checkRange("--runs", runCount, 1, 100);
    ViewBenchmark.runBenchmark(
        parts, productCount, Duration.ofSeconds(runSeconds), runCount, console.getOut());
    return FenceCacheCommand.EXIT_SUCCESS;
  }
}
