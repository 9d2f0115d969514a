package dev.fencecache.tools.bench;

import picocli.CommandLine.Command;

/** Groups the benchmarks. */
@Command(
    name = "bench",
    description = "Run a benchmark.",
    subcommands = {
      BenchPeersCommand.class,
      BenchOperationsCommand.class,
      BenchCoresCommand.class,
      BenchNodeOverloadCommand.class,
      BenchConnectionsCommand.class,
      BenchSparseReadsCommand.class,
      BenchRestartCommand.class,
      BenchStoreCommand.class,
      BenchPostgresCommand.class,
      BenchViewsCommand.class,
      BenchRelayCommand.class,
      BenchSocketsCommand.class,
    })
public final class BenchCommand {}
