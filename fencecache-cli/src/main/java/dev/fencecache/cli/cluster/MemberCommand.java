package dev.fencecache.cli.cluster;

import dev.fencecache.cli.common.ConfigOptions;
import dev.fencecache.cli.common.Console;
import dev.fencecache.core.cluster.Role;
import dev.fencecache.launcher.config.ClusterConfig;
import dev.fencecache.launcher.config.HostSeparation;
import dev.fencecache.launcher.config.MemberConfig;
import dev.fencecache.launcher.config.PostgresConfig;
import dev.fencecache.transport.PortReservation;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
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

    @Option(
        names = "--zone",
        paramLabel = "ZONE",
        description =
            "The node's zone, in a cluster with zones. By default, that of its host's other nodes.")
    private @Nullable String zone;

    private @Nullable String findZone(ClusterConfig config, MemberConfig member) {
      if (config.listZones().isEmpty()) {
        if (zone != null) {
          throw new IllegalArgumentException(
              "--zone="
                  + zone
                  + " needs a cluster with zones; give every member a zone in the file, and run `config publish`");
        }
        return null;
      }
      List<String> hostZones =
          config.members().stream()
              .filter(other -> other.host().equals(member.host()))
              .map(MemberConfig::zone)
              .distinct()
              .toList();
      if (zone == null && hostZones.size() != 1) {
        throw new IllegalArgumentException(
            "--zone is required, because the cluster has zones=" + config.listZones());
      }
      return zone == null ? hostZones.getFirst() : zone;
    }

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
      MemberConfig member = MemberConfig.create(nodeId, role, memberHost, ports.iterator());
      if (config.isLoopbackOnly() && !config.tls() && !member.isLoopbackOnly()) {
        throw new IllegalArgumentException(
            "--host="
                + host
                + " would send the credentials of a loopback cluster over the network unencrypted; set tls=true first");
      }
      return member.withZone(findZone(config, member));
    }
  }

  /** A mixin that selects one node, or the nodes of a zone. */
  static final class Selection {
    @Parameters(paramLabel = "NODE_ID", arity = "0..1")
    private @Nullable String nodeId;

    @Option(
        names = "--zone",
        paramLabel = "ZONE",
        description = "All nodes of this zone at once, except members of the primary group.")
    private @Nullable String zone;

    List<String> listNodeIds(ClusterConfig config) {
      if ((nodeId == null) == (zone == null)) {
        throw new IllegalArgumentException("give either NODE_ID or --zone");
      }
      if (nodeId != null) {
        return List.of(nodeId);
      }
      List<String> ids =
          config.members().stream()
              .filter(
                  member ->
                      Objects.equals(member.zone(), zone) && member.role() != Role.PRIMARY_GROUP)
              .map(MemberConfig::id)
              .toList();
      if (ids.isEmpty()) {
        throw new IllegalArgumentException(
            "--zone=%s has no node outside the primary group; the cluster has zones=%s"
                .formatted(zone, config.listZones()));
      }
      return ids;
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
                  "cache, replica, relay or gateway; primary_group for the fallback origin of a PostgreSQL cluster.")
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
    Duration timeout = timeoutOption.getTimeout();
    options.changeDeployment(
        deployment -> {
          ClusterConfig config = deployment.config();
          if (role == Role.PRIMARY_GROUP && config.postgres() == null) {
            throw new IllegalArgumentException(
                "the primary group has a fixed size; use `member replace`");
          }
          Predicate<String> isReserved =
              id ->
                  postgresUrl != null
                      && PostgresConfig.isReservedReplicaId(deployment.secrets(), id);
          String nodeId =
              requestedId != null
                  ? requestedId
                  : IntStream.iterate(1, number -> number + 1)
                      .mapToObj(number -> MemberConfig.formatId(role, number))
                      .filter(id -> config.findMember(id).isEmpty() && !isReserved.test(id))
                      .findFirst()
                      .orElseThrow();
          if (config.findMember(nodeId).isPresent()) {
            throw new IllegalArgumentException(
                "--id="
                    + nodeId
                    + " is already a member; `member enable` returns a drained node to service");
          }
          if (isReserved.test(nodeId)) {
            throw new IllegalArgumentException(
                "--id=%s is that of a removed replica or the fallback origin, for which an origin with an older file would take it; choose another"
                    .formatted(nodeId));
          }
          MemberConfig member =
              address.createMember(config, nodeId, role).withDrained(role != Role.PRIMARY_GROUP);
          if ((role == Role.REPLICA && config.postgres() != null) != (postgresUrl != null)) {
            throw new IllegalArgumentException(
                "--postgres-replica-url is required for a replica of a PostgreSQL cluster, and only for that");
          }
          new MemberChange(deployment, console).addMember(member, postgresUrl, timeout);
        });
  }

  @Command(name = "enable", description = "Send traffic to a drained node.")
  void enableMember(
      @Mixin ConfigOptions options,
      @Mixin StartTimeoutOption timeoutOption,
      @Mixin Selection selection) {
    Duration timeout = timeoutOption.getTimeout();
    options.changeDeployment(
        deployment ->
            new MemberChange(deployment, console)
                .enableMembers(selection.listNodeIds(deployment.config()), timeout));
  }

  @Command(
      name = "drain",
      description = "Move a node's traffic to the others. Its process keeps running.")
  void drainMember(@Mixin ConfigOptions options, @Mixin Selection selection) {
    options.changeDeployment(
        deployment ->
            new MemberChange(deployment, console)
                .drainMembers(selection.listNodeIds(deployment.config())));
  }

  @Command(
      name = "remove",
      description = "Drain a node, stop it and remove it from the configuration.")
  void removeMember(
      @Mixin ConfigOptions options,
      @Parameters(paramLabel = "NODE_ID") String nodeId,
      @Mixin StartTimeoutOption timeoutOption) {
    Duration timeout = timeoutOption.getTimeout();
    options.changeDeployment(
        deployment -> new MemberChange(deployment, console).removeMember(nodeId, timeout));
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
    Duration timeout = timeoutOption.getTimeout();
    options.changeDeployment(
        deployment -> {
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
                  ? (address.zone == null
                      ? member
                      : member.withZone(address.findZone(config, member)))
                  : address.createMember(config, nodeId, member.role()).inheritBindHost(member);
          if (!config.isLoopbackOnly()
              && !replacement.host().equalsIgnoreCase(member.host())
              && hasOtherStoreMember(config, replacement)) {
            throw new IllegalArgumentException(
                "--host=%s has another primary group member, so its loss would lose acknowledged writes; choose another host"
                    .formatted(replacement.host()));
          }
          new MemberChange(deployment, console)
              .replaceMember(replacement, address.host != null, timeout);
        });
  }

  private static boolean hasOtherStoreMember(ClusterConfig config, MemberConfig moved) {
    return config.getMembers(Role.PRIMARY_GROUP).stream()
        .filter(member -> !member.id().equals(moved.id()))
        .anyMatch(member -> HostSeparation.isSameHost(member.host(), moved.host()));
  }
}
