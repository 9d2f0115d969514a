package dev.fencecache.cli.cluster;

import dev.fencecache.cli.common.Console;
import dev.fencecache.cli.common.DataDirectoryOption;
import dev.fencecache.cli.postgres.PostgresOptions;
import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.data.Limits;
import dev.fencecache.launcher.ClusterDirectory;
import dev.fencecache.launcher.Lifetime;
import dev.fencecache.launcher.LocalCluster;
import dev.fencecache.launcher.MembershipAdmin;
import dev.fencecache.launcher.MembershipCheck;
import dev.fencecache.launcher.config.ClusterConfig;
import dev.fencecache.launcher.config.ConfigFile;
import dev.fencecache.launcher.config.ConfigLock;
import dev.fencecache.launcher.config.Deployment;
import dev.fencecache.launcher.config.FileOperations;
import dev.fencecache.launcher.config.PostgresConfig;
import dev.fencecache.launcher.config.Secrets;
import dev.fencecache.launcher.config.Topology;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code up} command. */
@Command(
    name = "up",
    description = "Start a local cluster, creating it if necessary, and return when it serves.")
public final class UpCommand implements Runnable {
  private static final int MAX_ZONE_COUNT = 64;

  @Mixin private final DataDirectoryOption dataDirectory = new DataDirectoryOption();
  @Mixin private final ClusterOptions clusterOptions = new ClusterOptions();
  @Mixin private final StartTimeoutOption timeoutOption = new StartTimeoutOption();
  @Mixin private final Console console = new Console();

  @Option(
      names = "--config",
      paramLabel = "FILE",
      description =
          "The settings of a new cluster. If the file has no members, they are generated on free ports.")
  private @Nullable Path configFile;

  @Option(
      names = "--nodes",
      paramLabel = "NODE_ID",
      split = ",",
      description = "Start only these nodes, for a cluster that spans several hosts.")
  private @Nullable List<String> nodeIds;

  @Option(
      names = "--zone-count",
      paramLabel = "N",
      description = "Assign each role's nodes to zone-1 ... zone-N in turn (default: no zones).")
  private @Nullable Integer zoneCount;

  @Override
  public void run() {
    if (zoneCount != null) {
      Limits.checkRange("--zone-count", zoneCount, 0, MAX_ZONE_COUNT);
    }
    Duration timeout = timeoutOption.getTimeout();
    ClusterDirectory directory = dataDirectory.getDirectory();
    if (nodeIds == null) {
      ConfigLock.runExclusively(directory.getConfigFile(), () -> startCluster(directory, timeout));
    } else {
      startNodes(directory, nodeIds, timeout);
    }
  }

  private void startCluster(ClusterDirectory directory, Duration timeout) {
    boolean existing = Files.exists(directory.getConfigFile());
    boolean wasUnused = !existing && !LocalCluster.isInUse(directory);
    try (LocalCluster cluster = prepareCluster(directory)) {
      startAll(cluster, timeout);
      console.printLine("The cluster is serving with %d nodes.", cluster.getNodeIds().size());
      ConnectionGuide.printGuide(cluster, console);
    } catch (RuntimeException e) {
      // A new cluster that never served must not make the next attempt's options an error.
      if (!existing && Files.exists(directory.getConfigFile())) {
        if (wasUnused) {
          discardNodes(directory);
        }
        FileOperations.deleteRecursively(directory.getConfigFile());
      }
      throw e;
    }
  }

  /** The files are renamed and not deleted, because the store may have accepted commits. */
  private static void discardNodes(ClusterDirectory directory) {
    LocalCluster.stopAll(directory);
    Path nodesDirectory = directory.getNodesDirectory();
    try {
      if (LocalCluster.isInUse(directory)) {
        FileOperations.moveDurably(
            nodesDirectory,
            nodesDirectory.resolveSibling("nodes.failed-" + Instant.now().toEpochMilli()));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void startNodes(ClusterDirectory directory, List<String> selectedIds, Duration timeout) {
    ConfigLock.runExclusively(
        directory.getConfigFile(),
        () -> {
          try (LocalCluster cluster = prepareCluster(directory)) {
            cluster.startNodes(selectedIds);
            cluster.waitUntilListening(selectedIds, timeout);
          }
        });
    // The wait holds no lock, because these nodes may need those of another command.
    try (LocalCluster cluster = dataDirectory.openCluster()) {
      cluster.waitUntilServing(selectedIds, timeout);
    }
    console.printLine("Serving: %s", String.join(", ", selectedIds));
  }

  private LocalCluster prepareCluster(ClusterDirectory directory) {
    return Files.exists(directory.getConfigFile())
        ? openCluster(directory)
        : createCluster(directory);
  }

  private LocalCluster createCluster(ClusterDirectory directory) {
    ClusterConfig.Builder settings =
        clusterOptions.overrideSettings(
            configFile == null ? ClusterConfig.builder() : ConfigFile.readBuilder(configFile));
    PostgresOptions postgres = clusterOptions.getPostgresOptions();
    if (configFile == null || !settings.hasMembers()) {
      Topology topology =
          clusterOptions.overrideTopology(
              ClusterOptions.createDefaultTopology(Objects.requireNonNullElse(zoneCount, 0)));
      if (zoneCount != null
          && Arrays.stream(Role.values()).allMatch(role -> topology.getCount(role) < zoneCount)) {
        throw new IllegalArgumentException(
            "--zone-count=" + zoneCount + " exceeds the node count of every role");
      }
      LocalCluster.checkUnused(directory);
      postgres.saveUrls(directory.getConfigFile(), console);
      return LocalCluster.create(
          directory.root(), topology, settings.generateClusterId(), Lifetime.DETACHED);
    }
    ClusterConfig config = ConfigFile.buildConfig(configFile, settings);
    config.checkPrimaryGroup();
    if (!matchesNodeCounts(config)) {
      throw new IllegalArgumentException(
          "the node counts given differ from the members of --config=" + configFile);
    }
    var source = new Deployment(configFile, config, Secrets.locate(configFile));
    List<String> sourceUrls = PostgresConfig.readUrls(source);
    if (!sourceUrls.isEmpty() && !postgres.matchesUrls(sourceUrls)) {
      throw new IllegalArgumentException(
          "the PostgreSQL URLs given differ from those in %s; to use only the settings of --config=%s, copy the file to a directory without secrets"
              .formatted(source.secrets().directory(), configFile));
    }
    postgres.saveUrls(directory.getConfigFile(), console);
    source.copyTo(directory.getConfigFile());
    return dataDirectory.openCluster();
  }

  /** Opens an existing cluster. An option that contradicts it is an error, and is never ignored. */
  private LocalCluster openCluster(ClusterDirectory directory) {
    ClusterConfig existing = ConfigFile.read(directory.getConfigFile());
    ClusterConfig.Builder requested =
        clusterOptions.overrideSettings(
            configFile == null ? existing.toBuilder() : ConfigFile.readBuilder(configFile));
    requested.clusterId(existing.clusterId());
    if (!requested.hasMembers()) {
      requested.members(existing.members());
    }
    if (!requested.hasAuthenticationSetting()) {
      requested.authentication(existing.authentication());
    }
    if (!matchesNodeCounts(existing)
        || !requested.publishedVersion(existing.publishedVersion()).build().equals(existing)
        || !matchesUrls(Deployment.load(directory.getConfigFile()))) {
      throw new IllegalArgumentException(
          "the options differ from the existing cluster in "
              + directory.getConfigFile()
              + "; omit them, use `member add`, edit that file and apply it with `config publish` or `restart`, or choose another --data-dir");
    }
    PostgresConfig.requireFailoverMode(Deployment.load(directory.getConfigFile()));
    return dataDirectory.openCluster();
  }

  /** Returns whether the URLs given, as options or as secrets of {@code --config}, are these. */
  private boolean matchesUrls(Deployment existing) {
    List<String> urls = PostgresConfig.readUrls(existing);
    List<String> sourceUrls =
        configFile != null && ConfigFile.readBuilder(configFile).hasMembers()
            ? PostgresConfig.readUrls(
                new Deployment(configFile, existing.config(), Secrets.locate(configFile)))
            : List.of();
    return clusterOptions.getPostgresOptions().matchesUrls(urls)
        && (sourceUrls.isEmpty() || sourceUrls.equals(urls));
  }

  private boolean matchesNodeCounts(ClusterConfig config) {
    Topology topology = Topology.of(config);
    return clusterOptions.overrideTopology(topology).equals(topology)
        && (zoneCount == null || zoneCount == topology.zoneCount());
  }

  private static void startAll(LocalCluster cluster, Duration timeout) {
    List<String> stoppedIds =
        cluster.getNodeIds().stream()
            .filter(nodeId -> cluster.findProcess(nodeId).isEmpty())
            .toList();
    try {
      cluster.startAll(timeout);
    } catch (RuntimeException e) {
      stoppedIds.forEach(cluster::killNode);
      throw e;
    }
    // A published member list overrides the file, and a running node has read an earlier file.
    List<String> earlierIds =
        cluster.getNodeIds().stream().filter(id -> !stoppedIds.contains(id)).toList();
    if (cluster.getConfig().publishedVersion() > 0
        || (!earlierIds.isEmpty()
            && !MembershipAdmin.fetchReadPolicy(cluster.getDeployment())
                .equals(cluster.getConfig().toReadPolicy()))
        || MembershipCheck.hasOtherMembership(cluster.getDeployment(), earlierIds)) {
      MembershipAdmin.publishConfig(cluster.getDeployment(), cluster.getConfig());
    }
  }
}
