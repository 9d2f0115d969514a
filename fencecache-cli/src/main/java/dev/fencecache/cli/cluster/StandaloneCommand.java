package dev.fencecache.cli.cluster;

import dev.fencecache.cli.common.Console;
import dev.fencecache.cli.common.DataDirectoryOption;
import dev.fencecache.cli.common.ExitCodes;
import dev.fencecache.cli.postgres.PostgresOptions;
import dev.fencecache.launcher.ClusterDirectory;
import dev.fencecache.launcher.JvmOptions;
import dev.fencecache.launcher.Lifetime;
import dev.fencecache.launcher.LocalCluster;
import dev.fencecache.launcher.config.ByteSize;
import dev.fencecache.launcher.config.ClusterConfig;
import dev.fencecache.launcher.config.ConfigLock;
import dev.fencecache.launcher.config.GatewayConfig;
import dev.fencecache.launcher.config.PostgresConfig;
import dev.fencecache.launcher.config.Topology;
import dev.fencecache.launcher.node.StandaloneMain;
import dev.fencecache.launcher.process.JavaCommand;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code standalone} command. */
@Command(
    name = "standalone",
    description =
        "Serve PostgreSQL from one process in the foreground, for a trial or a small shop. SIGTERM stops it gracefully.")
public final class StandaloneCommand implements Callable<Integer> {
  private static final ByteSize DEFAULT_CACHE_MEMORY = ByteSize.ofMebibytes(64);
  private static final GatewayConfig GATEWAY_CONFIG =
      GatewayConfig.DEFAULTS.withMemory(ByteSize.ofMebibytes(32), ByteSize.ofMebibytes(8));

  @Mixin private final DataDirectoryOption dataDirectory = new DataDirectoryOption();
  @Mixin private final PostgresOptions postgres = new PostgresOptions();
  @Mixin private final Console console = new Console();

  @Option(
      names = "--cache-memory",
      paramLabel = "SIZE",
      description = "The memory for cached values (default: 64MiB).")
  private @Nullable ByteSize cacheMemory;

  @Override
  public Integer call() throws IOException {
    ClusterDirectory directory = dataDirectory.getDirectory();
    ConfigLock.runExclusively(directory.getConfigFile(), () -> prepareCluster(directory));
    List<String> arguments = StandaloneMain.createArguments(directory);
    List<String> jvmOptions;
    try (LocalCluster cluster = dataDirectory.openCluster()) {
      console.printLine("The cluster starts in this process.");
      ConnectionGuide.printGuide(cluster, console);
      jvmOptions = JvmOptions.createForStandalone(cluster.getConfig());
    }
    ForegroundProcess.runServer(
        JavaCommand.create(jvmOptions, StandaloneMain.class, arguments),
        () -> StandaloneMain.main(arguments.toArray(String[]::new)));
    return ExitCodes.SUCCESS;
  }

  private void prepareCluster(ClusterDirectory directory) {
    if (!Files.exists(directory.getConfigFile())) {
      createCluster(directory);
    }
    try (LocalCluster cluster = dataDirectory.openCluster()) {
      checkCluster(cluster);
      cluster.writeProcessList();
    }
  }

  private void createCluster(ClusterDirectory directory) {
    List<String> urls = postgres.listUrls();
    if (urls.isEmpty()) {
      throw new IllegalArgumentException(
          "--postgres-url is required, because data_directory=%s holds no cluster"
              .formatted(directory.root()));
    }
    ClusterConfig.Builder settings =
        ClusterConfig.builder().cacheMemory(DEFAULT_CACHE_MEMORY).gateway(GATEWAY_CONFIG);
    overrideSettings(settings);
    LocalCluster.checkUnused(directory);
    postgres.saveUrls(directory.getConfigFile(), console);
    var topology = new Topology(1, urls.size() - 1, 1, 1, 1);
    LocalCluster.create(directory.root(), topology, settings.generateClusterId(), Lifetime.DETACHED)
        .close();
  }

  private void checkCluster(LocalCluster cluster) {
    ClusterConfig config = cluster.getConfig();
    ClusterDirectory directory = cluster.getDirectory();
    if (config.postgres() == null) {
      throw new IllegalArgumentException(
          "the cluster in data_directory=%s uses the built-in store; start it with `fencecache up`"
              .formatted(directory.root()));
    }
    ClusterConfig.Builder requested = config.toBuilder();
    overrideSettings(requested);
    if (!requested.build().equals(config)
        || !postgres.matchesUrls(PostgresConfig.readUrls(cluster.getDeployment()))) {
      throw new IllegalArgumentException(
          "the options differ from the existing cluster in %s; omit them, edit that file, or choose another --data-dir"
              .formatted(directory.getConfigFile()));
    }
    if (LocalCluster.hasRunningNodes(directory)) {
      throw new IllegalStateException(
          "the cluster in data_directory=%s is running; stop it with `fencecache down`"
              .formatted(directory.root()));
    }
    PostgresConfig.requireFailoverMode(cluster.getDeployment());
  }

  private void overrideSettings(ClusterConfig.Builder settings) {
    if (cacheMemory != null) {
      settings.cacheMemory(cacheMemory);
    }
    postgres.overrideSettings(settings);
  }
}
