package dev.fencecache.tools.bench;

import dev.fencecache.cli.common.Console;
import dev.fencecache.cli.common.ExitCodes;
import dev.fencecache.core.data.Limits;
import dev.fencecache.workload.postgres.PostgresBenchmark;
import java.io.IOException;
import java.sql.SQLException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code bench postgres} command. */
@Command(
    name = "postgres",
    description = "Measure the trigger's cost and the write rate on a temporary PostgreSQL server.")
public final class BenchPostgresCommand implements Callable<Integer> {
  @Mixin private final Console console = new Console();

  @Option(names = "--rows", paramLabel = "N", description = "The rows in each table.")
  private int rowCount = 1_000_000;

  @Option(names = "--own-writes", description = "Measure only the reads that follow a SQL write.")
  private boolean ownWrites;

  @Mixin private final RepetitionOptions repetitions = new RepetitionOptions();

  @Override
  public Integer call() throws IOException, SQLException {
    Limits.checkRange("--rows", rowCount, 2, Integer.MAX_VALUE);
    new PostgresBenchmark(
            rowCount, repetitions.getRunDuration(), repetitions.getRunCount(), console.getOut())
        .runBenchmark(ownWrites);
    return ExitCodes.SUCCESS;
  }
}
