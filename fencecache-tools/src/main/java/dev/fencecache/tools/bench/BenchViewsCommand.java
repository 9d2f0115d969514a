package dev.fencecache.tools.bench;

import dev.fencecache.benchmarks.views.ViewBenchmark;
import dev.fencecache.cli.common.Console;
import dev.fencecache.cli.common.ExitCodes;
import dev.fencecache.core.data.Limits;
import java.io.IOException;
import java.sql.SQLException;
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

  @Mixin private final RepetitionOptions repetitions = new RepetitionOptions();

  @Override
  public Integer call() throws IOException, SQLException {
    Limits.checkRange("--products", productCount, 1, 1_000_000);
    ViewBenchmark.runBenchmark(
        parts,
        productCount,
        repetitions.getRunDuration(),
        repetitions.getRunCount(),
        console.getOut());
    return ExitCodes.SUCCESS;
  }
}
