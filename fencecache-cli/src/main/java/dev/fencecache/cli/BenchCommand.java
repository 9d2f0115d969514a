package dev.fencecache.cli;

import dev.fencecache.cli.bench.BenchConnectionsCommand;
import dev.fencecache.cli.bench.BenchCoresCommand;
import dev.fencecache.cli.bench.BenchOperationsCommand;
import dev.fencecache.cli.bench.BenchPeersCommand;
import dev.fencecache.cli.bench.BenchRestartCommand;
import dev.fencecache.cli.bench.BenchSocketsCommand;
import dev.fencecache.cli.bench.BenchSparseReadsCommand;
import dev.fencecache.cli.postgres.BenchPostgresCommand;
import dev.fencecache.cli.postgres.BenchViewsCommand;
import dev.fencecache.cli.store.BenchStoreCommand;
import picocli.CommandLine.Command;

/** Groups the benchmarks. */
@Command(
    name = "bench",
    description = "Run a benchmark.",
    subcommands = {
      BenchPeersCommand.class,
      BenchOperationsCommand.class,
      BenchCoresCommand.class,
      BenchConnectionsCommand.class,
      BenchSparseReadsCommand.class,
      BenchRestartCommand.class,
      BenchStoreCommand.class,
      BenchPostgresCommand.class,
      BenchViewsCommand.class,
      BenchRelayCommand.class,
      BenchSocketsCommand.class,
    })
final class BenchCommand {}
