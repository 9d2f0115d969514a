package dev.fencecache.cli.cluster;

import dev.fencecache.cli.common.Console;
import dev.fencecache.core.cluster.Role;
import dev.fencecache.launcher.ClusterDirectory;
import dev.fencecache.launcher.LocalCluster;
import dev.fencecache.launcher.config.ClusterConfig;
import dev.fencecache.launcher.config.ConfigFile;
import dev.fencecache.launcher.config.ConfigLock;
import dev.fencecache.launcher.config.Deployment;
import dev.fencecache.launcher.config.HostBundle;
import dev.fencecache.launcher.config.HostSeparation;
import dev.fencecache.launcher.config.MemberConfig;
import dev.fencecache.launcher.config.Topology;
import dev.fencecache.launcher.status.ZoneCheck;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code init} command. */
@Command(
    name = "init",
    description =
        "Generate a cluster's configuration, credentials and certificates. A role with its own host list gets one node per entry.")
public final class InitCommand implements Runnable {
  @Mixin private final ClusterOptions clusterOptions = new ClusterOptions();
  @Mixin private final Console console = new Console();

  @Option(
      names = "--output",
      paramLabel = "DIRECTORY",
      required = true,
      description = "Where to write the files.",
      showDefaultValue = CommandLine.Help.Visibility.NEVER)
  private Path outputDirectory = Path.of("");

  @Option(
      names = "--hosts",
      paramLabel = "HOST",
      split = ",",
      defaultValue = MemberConfig.LOOPBACK_HOST,
      description = "The hosts of the roles that have no list of their own.")
  private List<String> sharedHosts = new ArrayList<>();

  @Option(
      names = "--zones",
      paramLabel = "ZONE",
      split = ",",
      description =
          "The availability zones. The hosts of --hosts are in these zones in turn, and so are the further hosts of each role's list.")
  private List<String> zones = new ArrayList<>();

  @Option(
      names = "--first-port",
      paramLabel = "PORT",
      description = "Each host's ports are numbered from this one.")
  private int firstPort = MemberConfig.DEFAULT_FIRST_PORT;

  private final Map<Role, List<String>> hostsByRole = new EnumMap<>(Role.class);

  @Option(
      names = "--primary-hosts",
      paramLabel = "HOST",
      split = ",",
      description =
          "The three hosts of the primary group. On PostgreSQL, those of the primary's origin and of the fallback origin.")
  void setPrimaryHosts(List<String> hosts) {
    hostsByRole.put(Role.PRIMARY_GROUP, hosts);
  }

  @Option(
      names = "--replica-hosts",
      paramLabel = "HOST",
      split = ",",
      description = "The hosts of the replicas.")
  void setReplicaHosts(List<String> hosts) {
    hostsByRole.put(Role.REPLICA, hosts);
  }

  @Option(
      names = "--relay-hosts",
      paramLabel = "HOST",
      split = ",",
      description = "The hosts of the relays.")
  void setRelayHosts(List<String> hosts) {
    hostsByRole.put(Role.RELAY, hosts);
  }

  @Option(
      names = "--cache-hosts",
      paramLabel = "HOST",
      split = ",",
      description = "The hosts of the cache nodes.")
  void setCacheHosts(List<String> hosts) {
    hostsByRole.put(Role.CACHE, hosts);
  }

  @Option(
      names = "--gateway-hosts",
      paramLabel = "HOST",
      split = ",",
      description = "The hosts of the gateways.")
  void setGatewayHosts(List<String> hosts) {
    hostsByRole.put(Role.GATEWAY, hosts);
  }

  @Override
  public void run() {
    Path configFile = outputDirectory.resolve(ConfigFile.DEFAULT_NAME);
    Topology topology = clusterOptions.overrideTopology(Topology.fromCounts(this::countNodes));
    List<MemberConfig> members =
        new HostLayout(sharedHosts, hostsByRole, zones)
            .createMembers(
                topology, firstPort, !clusterOptions.getPostgresOptions().listUrls().isEmpty());
    ClusterConfig config =
        clusterOptions
            .overrideSettings(ClusterConfig.builder())
            .generateClusterId()
            .members(members)
            .build();
    config.checkPrimaryGroup();
    checkReachability(members);
    if (config.postgres() == null) {
      HostSeparation.checkHosts(config.getMembers(Role.PRIMARY_GROUP));
    }
    ConfigLock.runExclusively(configFile, () -> writeFiles(configFile, config));
    for (String zone : config.listZones()) {
      console.printLine(
          "%s: %s",
          zone,
          members.stream()
              .filter(member -> zone.equals(member.zone()))
              .map(member -> member.id() + " on " + member.host())
              .collect(Collectors.joining(", ")));
    }
    ZoneCheck.listWarnings(config)
        .forEach(warning -> console.getErr().println("warning: " + warning));
  }

  private void writeFiles(Path configFile, ClusterConfig config) {
    if (Files.exists(configFile)) {
      throw new IllegalArgumentException(
          "--output=" + outputDirectory + " already holds " + ConfigFile.DEFAULT_NAME);
    }
    LocalCluster.checkUnused(new ClusterDirectory(outputDirectory));
    List<MemberConfig> members = config.members();
    clusterOptions.getPostgresOptions().saveUrls(configFile, console);
    Deployment deployment = Deployment.save(configFile, config);
    console.printLine(
        "Wrote %s with %d members, and its secrets to %s",
        configFile, members.size(), deployment.secrets().directory());
    if (members.stream().allMatch(MemberConfig::isLoopbackOnly)) {
      console.printLine("Start it with: fencecache up --data-dir %s", outputDirectory);
    } else {
      console.printLine(
          "Copy %s/HOST to each host, and run there for each of its nodes:%n  fencecache node --config %s --id NODE_ID",
          HostBundle.getBundlesDirectory(deployment), ConfigFile.DEFAULT_NAME);
    }
  }

  private static void checkReachability(List<MemberConfig> members) {
    // No node connects to a gateway.
    List<MemberConfig> servers =
        members.stream().filter(member -> member.role() != Role.GATEWAY).toList();
    List<String> loopbackIds =
        servers.stream().filter(MemberConfig::isLoopbackOnly).map(MemberConfig::id).toList();
    if (!loopbackIds.isEmpty() && loopbackIds.size() < servers.size()) {
      throw new IllegalArgumentException(
          "node_ids=%s have a loopback address, which the other hosts cannot reach; set --hosts or the host list of their role"
              .formatted(loopbackIds));
    }
  }

  private int countNodes(Role role) {
    List<String> hosts = hostsByRole.get(role);
    return hosts == null
        ? ClusterOptions.createDefaultTopology(zones.size()).getCount(role)
        : hosts.size();
  }
}
