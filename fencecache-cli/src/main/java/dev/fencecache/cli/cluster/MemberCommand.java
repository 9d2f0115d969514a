package dev.fencecache.cli.cluster;

import dev.fencecache.cli.ConfigOptions;
import dev.fencecache.cli.Console;
import dev.fencecache.core.cluster.Role;
import dev.fencecache.launcher.ClusterDirectory;
import dev.fencecache.launcher.Lifetime;
import dev.fencecache.launcher.LocalCluster;
import dev.fencecache.launcher.Membership;
import dev.fencecache.launcher.config.ClusterConfig;
import dev.fencecache.launcher.config.ConfigFile;
import dev.fencecache.launcher.config.Deployment;
import dev.fencecache.launcher.config.HostBundle;
import dev.fencecache.launcher.config.MemberConfig;
import dev.fencecache.launcher.config.PostgresConfig;
import dev.fencecache.launcher.process.Polling;
import dev.fencecache.launcher.process.PortReservation;
import java.nio.file.Files;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code member} commands. On a local cluster they also start and stop the processes. */
@Command(
    name = "member",
    description = "Add, drain, remove or replace a node of a running cluster.")
public final class MemberCommand {
  private static final Duration DRAIN_PERIOD = Duration.ofSeconds(2);

  @Mixin private final Console console = new Console();

  /** A mixin with the address of a new node. */
  static final class AddressOptions {
    @Option(
        names = "--host",
        paramLabel = "HOST",
        description = "The node's host. Required unless the cluster is on loopback.")
    private @Nullable String host;

    @Option(
        names = "--first-port",
        paramLabel = "PORT",
        description = "The first of the node's ports. By default, unused ports are chosen.")
    private @Nullable Integer firstPort;

    MemberConfig createMember(ClusterConfig config, String nodeId, Role role) {
      if (host == null && !config.isLoopbackOnly()) {
        throw new IllegalArgumentException(
            "--host is required, because the cluster is not on loopback");
      }
      String memberHost = Objects.requireNonNullElse(host, MemberConfig.LOOPBACK_HOST);
      List<Integer> usedPorts =
          config.members().stream()
              .filter(member -> member.host().equals(memberHost))
              .flatMap(member -> member.listPorts().stream())
              .toList();
      // Ports next to those in use lie in a block that other local clusters avoid.
      Stream<Integer> ports =
          firstPort != null
              ? Stream.iterate(firstPort, port -> port + 1)
              : Stream.iterate(
                      usedPorts.isEmpty()
                          ? MemberConfig.DEFAULT_FIRST_PORT
                          : Collections.min(usedPorts),
                      port -> port + 1)
                  .filter(
                      port ->
                          !usedPorts.contains(port)
                              && (!config.isLoopbackOnly() || PortReservation.isFree(port)));
      return MemberConfig.create(nodeId, role, memberHost, ports.iterator());
    }
  }

  @Command(name = "add", description = "Add a node, and send it traffic once it serves.")
  void addMember(
      @Mixin ConfigOptions options,
      @Mixin AddressOptions address,
      @Mixin StartTimeoutOption timeoutOption,
      @Parameters(
              paramLabel = "ROLE",
              description =
                  "cache, replica, relay or gateway; primary_group for the backup origin of a PostgreSQL cluster.")
          Role role,
      @Option(
              names = "--id",
              paramLabel = "NODE_ID",
              description = "By default, the role with the lowest unused number.")
          @Nullable String requestedId,
      @Option(
              names = "--postgres-replica-url",
              paramLabel = "JDBC_URL",
              description = "The standby of a new replica of a PostgreSQL cluster.")
          @Nullable String postgresUrl) {
    Deployment deployment = options.loadDeployment();
    ClusterConfig config = deployment.config();
    if (role == Role.PRIMARY_GROUP && config.postgres() == null) {
      throw new IllegalArgumentException(
          "the primary group has a fixed size; use `member replace`");
    }
    String nodeId =
        requestedId != null
            ? requestedId
            : IntStream.iterate(1, number -> number + 1)
                .mapToObj(number -> MemberConfig.formatId(role, number))
                .filter(id -> config.findMember(id).isEmpty())
                .findFirst()
                .orElseThrow();
    if (config.findMember(nodeId).isPresent()) {
      throw new IllegalArgumentException(
          "--id="
              + nodeId
              + " is already a member; `member enable` returns a drained node to service");
    }
    MemberConfig member =
        address.createMember(config, nodeId, role).withDrained(role != Role.PRIMARY_GROUP);
    if ((role == Role.REPLICA && config.postgres() != null) != (postgresUrl != null)) {
      throw new IllegalArgumentException(
          "--postgres-replica-url is required for a replica of a PostgreSQL cluster, and only for that");
    }
    if (postgresUrl != null) {
      PostgresConfig.addStandby(deployment, nodeId, postgresUrl);
    }
    deployment = Deployment.save(deployment.configFile(), config.withMember(member));
    if (postgresUrl != null) {
      restartOrigins(deployment, config, timeoutOption);
    }
    if (isLocal(deployment)) {
      enableMember(options, timeoutOption, nodeId);
    } else {
      console.printLine(
          "Added %s, drained. %s Then run: fencecache member enable %s",
          nodeId, describeManualStart(deployment, member), nodeId);
    }
  }

  @Command(name = "enable", description = "Send traffic to a drained node.")
  void enableMember(
      @Mixin ConfigOptions options,
      @Mixin StartTimeoutOption timeoutOption,
      @Parameters(paramLabel = "NODE_ID") String nodeId) {
    Deployment deployment = options.loadDeployment();
    MemberConfig member = deployment.config().getMember(nodeId);
    runIfLocal(deployment, cluster -> startNode(cluster, nodeId, timeoutOption));
    Membership.checkServing(deployment, List.of(member), "it cannot be enabled");
    Membership.publishConfig(deployment, deployment.config().withMember(member.withDrained(false)));
    console.printLine("%s is serving at %s", nodeId, member.formatAddress(member.port()));
  }

  @Command(
      name = "drain",
      description = "Move a node's traffic to the others. Its process keeps running.")
  void drainMember(
      @Mixin ConfigOptions options, @Parameters(paramLabel = "NODE_ID") String nodeId) {
    Deployment deployment = options.loadDeployment();
    Membership.publishConfig(
        deployment,
        deployment.config().withMember(deployment.config().getMember(nodeId).withDrained(true)));
    Polling.sleep(DRAIN_PERIOD);
    console.printLine("%s is drained", nodeId);
  }

  @Command(
      name = "remove",
      description = "Drain a node, stop it and remove it from the configuration.")
  void removeMember(
      @Mixin ConfigOptions options,
      @Parameters(paramLabel = "NODE_ID") String nodeId,
      @Mixin StartTimeoutOption timeoutOption) {
    drainMember(options, nodeId);
    Deployment deployment = options.loadDeployment();
    boolean isStandby =
        deployment.config().postgres() != null
            && deployment.config().getMember(nodeId).role() == Role.REPLICA;
    runIfLocal(deployment, cluster -> cluster.stopNode(nodeId));
    deployment =
        Deployment.save(deployment.configFile(), deployment.config().withoutMember(nodeId));
    deployment.secrets().deleteCertificate(nodeId);
    runIfLocal(deployment, LocalCluster::writeProcessList);
    if (isStandby) {
      restartOrigins(deployment, deployment.config(), timeoutOption);
    }
    console.printLine("%s is removed%s", nodeId, isLocal(deployment) ? "" : "; stop its process");
  }

  @Command(
      name = "replace",
      description =
          "Replace a primary group member with an empty one, which copies the data from the other two.")
  void replaceMember(
      @Mixin ConfigOptions options,
      @Mixin AddressOptions address,
      @Mixin StartTimeoutOption timeoutOption,
      @Parameters(paramLabel = "NODE_ID") String nodeId) {
    Deployment deployment = options.loadDeployment();
    ClusterConfig config = deployment.config();
    MemberConfig member = config.getMember(nodeId);
    if (config.postgres() != null) {
      throw new IllegalArgumentException(
          "`member replace` applies only to the built-in store; edit the file and run `config publish`");
    }
    if (member.role() != Role.PRIMARY_GROUP) {
      throw new IllegalArgumentException(
          "node_id="
              + nodeId
              + " is not in the primary group; use `member add` and `member remove`");
    }
    MemberConfig replacement =
        address.host == null && address.firstPort == null
            ? member
            : address.createMember(config, nodeId, member.role());
    ClusterConfig newConfig = config.withMember(replacement);
    Membership.checkQuorumWithout(deployment, nodeId);
    runIfLocal(deployment, cluster -> cluster.stopNode(nodeId));
    Membership.checkStopped(deployment, member);
    if (!replacement.host().equals(member.host())) {
      deployment.secrets().deleteCertificate(nodeId);
    }
    deployment = Membership.publishConfig(deployment, newConfig);
    runIfLocal(
        deployment,
        cluster -> {
          cluster.wipeNode(nodeId);
          startNode(cluster, nodeId, timeoutOption);
        });
    console.printLine(
        "Replaced %s. %s",
        nodeId,
        isLocal(deployment) ? "It has caught up." : describeManualStart(deployment, replacement));
  }

  /** Origins read at start-up which standbys they must watch for a promotion. */
  private void restartOrigins(
      Deployment deployment, ClusterConfig config, StartTimeoutOption timeoutOption) {
    List<String> nodeIds =
        Stream.of(Role.PRIMARY_GROUP, Role.REPLICA)
            .flatMap(role -> config.getMembers(role).stream())
            .map(MemberConfig::id)
            .toList();
    if (!isLocal(deployment)) {
      console.printLine("Update the files of %s and restart these nodes.", nodeIds);
    }
    runIfLocal(
        deployment,
        cluster -> {
          for (String nodeId : nodeIds) {
            if (cluster.findProcess(nodeId).isPresent()) {
              cluster.stopNode(nodeId);
              startNode(cluster, nodeId, timeoutOption);
            }
          }
        });
  }

  private static void startNode(
      LocalCluster cluster, String nodeId, StartTimeoutOption timeoutOption) {
    cluster.startNode(nodeId);
    cluster.waitUntilServing(List.of(nodeId), timeoutOption.getTimeout());
  }

  private static String describeManualStart(Deployment deployment, MemberConfig member) {
    return member.isLoopbackOnly()
        ? "Start it with `fencecache node`."
        : "Copy %s to its host and start it there."
            .formatted(HostBundle.getBundlesDirectory(deployment).resolve(member.host()));
  }

  /** Returns whether {@code up} manages every process of the cluster. */
  private static boolean isLocal(Deployment deployment) {
    return deployment.config().isLoopbackOnly()
        && deployment.configFile().endsWith(ConfigFile.DEFAULT_NAME)
        && Files.exists(getDirectory(deployment).getProcessListFile());
  }

  private static void runIfLocal(Deployment deployment, Consumer<LocalCluster> action) {
    if (isLocal(deployment)) {
      try (LocalCluster cluster =
          LocalCluster.open(getDirectory(deployment).root(), Lifetime.DETACHED)) {
        action.accept(cluster);
      }
    }
  }

  private static ClusterDirectory getDirectory(Deployment deployment) {
    return new ClusterDirectory(deployment.configFile().toAbsolutePath().resolveSibling(""));
  }
}
