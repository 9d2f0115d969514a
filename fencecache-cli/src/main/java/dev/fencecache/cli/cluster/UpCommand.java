package dev.fencecache.cli.cluster;

import dev.fencecache.cli.Console;
import dev.fencecache.cli.DataDirectoryOption;
import dev.fencecache.core.cluster.Role;
import dev.fencecache.launcher.ClusterDirectory;
import dev.fencecache.launcher.Lifetime;
import dev.fencecache.launcher.LocalCluster;
import dev.fencecache.launcher.Membership;
import dev.fencecache.launcher.config.ClusterConfig;
import dev.fencecache.launcher.config.ConfigFile;
import dev.fencecache.launcher.config.Deployment;
import dev.fencecache.launcher.config.FileOperations;
import dev.fencecache.launcher.config.MemberConfig;
import dev.fencecache.launcher.config.Secrets;
import dev.fencecache.launcher.config.Topology;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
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

  @Override
  public void run() {
    Duration timeout = timeoutOption.getTimeout();
    ClusterDirectory directory = dataDirectory.getDirectory();
    boolean existing = Files.exists(directory.getConfigFile());
    try (LocalCluster cluster = existing ? openCluster(directory) : createCluster(directory)) {
      if (nodeIds == null) {
        startAll(cluster, timeout);
        printEndpoints(cluster);
      } else {
        cluster.startNodes(nodeIds);
        cluster.waitUntilServing(nodeIds, timeout);
        console.printLine("Serving: %s", String.join(", ", nodeIds));
      }
    } catch (RuntimeException e) {
      // A new cluster that never served must not make the next attempt's options an error.
      if (!existing && nodeIds == null) {
        FileOperations.deleteRecursively(directory.getConfigFile());
      }
      throw e;
    }
  }

  private LocalCluster createCluster(ClusterDirectory directory) {
    ClusterConfig.Builder settings =
        clusterOptions.overrideSettings(
            configFile == null ? ClusterConfig.builder() : ConfigFile.readBuilder(configFile));
    clusterOptions.getPostgresOptions().saveUrls(directory.getConfigFile(), console);
    if (configFile == null || !settings.hasMembers()) {
      return LocalCluster.create(
          directory.root(),
          clusterOptions.overrideTopology(ClusterOptions.DEFAULT_TOPOLOGY),
          settings,
          Lifetime.DETACHED);
    }
    ClusterConfig config = settings.build();
    config.checkPrimaryGroup();
    if (!matchesNodeCounts(config)) {
      throw new IllegalArgumentException(
          "the node counts given differ from the members of --config=" + configFile);
    }
    new Deployment(configFile, config, Secrets.locate(configFile))
        .copyTo(directory.getConfigFile());
    return dataDirectory.openCluster();
  }

  /** Opens an existing cluster. An option that contradicts it is an error, and is never ignored. */
  private LocalCluster openCluster(ClusterDirectory directory) {
    ClusterConfig existing = ConfigFile.read(directory.getConfigFile());
    ClusterConfig.Builder requested =
        clusterOptions.overrideSettings(
            configFile == null ? existing.toBuilder() : ConfigFile.readBuilder(configFile));
    if (!requested.hasMembers()) {
      requested.members(existing.members());
    }
    if (!requested.hasAuthenticationSetting()) {
      requested.authentication(existing.authentication());
    }
    if (!matchesNodeCounts(existing)
        || !requested.publishedVersion(existing.publishedVersion()).build().equals(existing)
        || !clusterOptions.getPostgresOptions().matchesUrls(directory.getConfigFile())) {
      throw new IllegalArgumentException(
          "the options differ from the existing cluster in "
              + directory.getConfigFile()
              + "; omit them, use `member add`, edit that file, or choose another --data-dir");
    }
    return dataDirectory.openCluster();
  }

  private boolean matchesNodeCounts(ClusterConfig config) {
    Topology topology = Topology.of(config);
    return clusterOptions.overrideTopology(topology).equals(topology);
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
    // A published member list overrides the file, so edits to the file take effect only this way.
    if (cluster.getConfig().publishedVersion() > 0) {
      Membership.publishConfig(cluster.getDeployment(), cluster.getConfig());
    }
  }

  private void printEndpoints(LocalCluster cluster) {
    Deployment deployment = cluster.getDeployment();
    ClusterConfig config = cluster.getConfig();
    console.printLine("The cluster is serving with %d nodes.", config.members().size());
    var rows = new ArrayList<List<String>>();
    rows.add(List.of("  Data directory", cluster.getDirectory().root().toString()));
    rows.add(List.of("  Client seeds", String.join(",", deployment.listSeeds())));
    for (MemberConfig gateway : config.getMembers(Role.GATEWAY)) {
      String suffix = config.tls() ? "s://" : "://";
      rows.add(
          List.of(
              "  " + gateway.id(),
              "redis"
                  + suffix
                  + gateway.formatAddress(Objects.requireNonNull(gateway.respPort()))
                  + "  http"
                  + suffix
                  + gateway.formatAddress(Objects.requireNonNull(gateway.httpPort()))));
    }
    MemberConfig pageHost =
        config.getMembers(Role.RELAY).stream().findFirst().orElse(config.members().getFirst());
    rows.add(List.of("  Status page", deployment.getAdminUri(pageHost).toString()));
    console.printTable(rows);
  }
}
