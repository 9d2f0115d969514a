package dev.fencecache.tools.workload;

import dev.fencecache.workload.format.Overrides;
import dev.fencecache.workload.format.WorkloadParser;
import dev.fencecache.workload.plan.DatabaseKind;
import dev.fencecache.workload.plan.RunOptions;
import dev.fencecache.workload.system.ClientInterface;
import dev.fencecache.workload.system.SystemKind;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The workload file and its run-time overrides. */
final class WorkloadOptions {
  @Parameters(
      index = "0",
      paramLabel = "WORKLOAD",
      description = "The workload file.",
      showDefaultValue = Visibility.NEVER)
  private Path workloadFile = Path.of("");

  @Option(
      names = "--scale",
      paramLabel = "X",
      description = "Multiplies rows, sessions and all rates.")
  private @Nullable Double scale;

  @Option(
      names = "--read-scale",
      paramLabel = "X",
      description = "Multiplies the rates of read streams alone.")
  private @Nullable Double readScale;

  @Option(names = "--seed", paramLabel = "N", description = "Replaces the workload's seed.")
  private @Nullable Long seed;

  @Option(
      names = "--cache-count",
      paramLabel = "N",
      description = "Replaces the number of cache processes.")
  private @Nullable Integer cacheCount;

  @Option(
      names = "--client-count",
      paramLabel = "N",
      description = "Replaces the number of client processes.")
  private @Nullable Integer clientCount;

  @Option(
      names = "--phases",
      paramLabel = "NAME",
      split = ",",
      description = "Runs only these phases and the warm-up phases.")
  private @Nullable List<String> phases;

  @Option(
      names = "--set",
      paramLabel = "FIELD=JSON",
      description = "Sets a field of the cluster's configuration, such as copy_count=1.")
  private @Nullable Map<String, String> clusterSettings;

  @Option(
      names = "--system",
      paramLabel = "NAME",
      description = "The cache: ${COMPLETION-CANDIDATES}.")
  private SystemKind system = SystemKind.FENCECACHE;

  @Option(
      names = "--interface",
      paramLabel = "NAME",
      description =
          "How clients call the cache: ${COMPLETION-CANDIDATES}. The last two use blocking workers.")
  private ClientInterface clientInterface = ClientInterface.JAVA;

  @Option(
      names = "--database",
      paramLabel = "NAME",
      description = "The database: ${COMPLETION-CANDIDATES}.")
  private DatabaseKind database = DatabaseKind.BUILTIN;

  RunOptions toRunOptions() {
    return new RunOptions(
        WorkloadParser.readDocument(workloadFile),
        new Overrides(scale, readScale, seed, cacheCount, clientCount, phases),
        system,
        clientInterface,
        database,
        Objects.requireNonNullElse(clusterSettings, Map.of()));
  }
}
