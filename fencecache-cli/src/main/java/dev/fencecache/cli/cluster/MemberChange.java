package dev.fencecache.cli.cluster;

import dev.fencecache.cli.common.Console;
import dev.fencecache.core.cluster.Role;
import dev.fencecache.launcher.ClusterDirectory;
import dev.fencecache.launcher.Lifetime;
import dev.fencecache.launcher.LocalCluster;
import dev.fencecache.launcher.MembershipAdmin;
import dev.fencecache.launcher.config.ClusterConfig;
import dev.fencecache.launcher.config.Deployment;
import dev.fencecache.launcher.config.HostBundle;
import dev.fencecache.launcher.config.MemberConfig;
import dev.fencecache.launcher.config.PostgresConfig;
import dev.fencecache.launcher.process.Polling;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The steps of one {@code member} command. Each method checks what it can before its first change.
 * Not thread-safe.
 */
final class MemberChange {
  private static final Duration DRAIN_PERIOD = Duration.ofSeconds(2);

  private final Console console;
  private Deployment deployment;

  MemberChange(Deployment deployment, Console console) {
    this.deployment = deployment;
    this.console = console;
    LocalCluster.checkNotStandalone(ClusterDirectory.ofConfigFile(deployment.configFile()));
  }

  /** Adds {@code member}. Only a replica of a PostgreSQL cluster has a {@code postgresUrl}. */
  void addMember(MemberConfig member, @Nullable String postgresUrl, Duration timeout) {
    String nodeId = member.id();
    ClusterConfig oldConfig = deployment.config();
    // The file can still list the id of a removed replica as unpromotable.
    ClusterConfig newConfig =
        (postgresUrl == null ? oldConfig : oldConfig.withoutMember(nodeId)).withMember(member);
    member.checkNewHost();
    deployment.checkMemberSecrets(member);
    if (postgresUrl != null) {
      PostgresConfig.addStandby(deployment, nodeId, postgresUrl);
    }
    new Deployment(deployment.configFile(), newConfig, deployment.secrets())
        .writeMemberFiles(member);
    deployment = deployment.updateConfig(newConfig);
    try {
      if (postgresUrl != null) {
        restartOrigins(oldConfig, timeout);
      }
      if (isLocal()) {
        enableMembers(List.of(nodeId), timeout);
        return;
      }
      if (postgresUrl != null) {
        // The standby can be promoted before it is enabled.
        publishConfig(newConfig);
      }
    } catch (RuntimeException e) {
      console
          .getErr()
          .printf("%1$s is in the configuration; finish with `member enable %1$s`%n", nodeId);
      throw e;
    }
    console.printLine(
        "Added %s, drained. %s Then run: fencecache member enable %s",
        nodeId, describeManualStart(member), nodeId);
  }

  void enableMembers(List<String> nodeIds, Duration timeout) {
    List<MemberConfig> members = nodeIds.stream().map(deployment.config()::getMember).toList();
    runIfLocal(
        cluster -> {
          cluster.startNodes(nodeIds);
          cluster.waitUntilServing(nodeIds, timeout);
        });
    MembershipAdmin.checkServing(deployment, members, "it cannot be enabled");
    publishDrained(nodeIds, false);
    members.forEach(
        member ->
            console.printLine(
                "%s is serving at %s", member.id(), member.formatAddress(member.port())));
  }

  void drainMembers(List<String> nodeIds) {
    publishDrained(nodeIds, true);
    Polling.sleep(DRAIN_PERIOD);
    nodeIds.forEach(nodeId -> console.printLine("%s is drained", nodeId));
  }

  private void publishDrained(List<String> nodeIds, boolean drained) {
    ClusterConfig config = deployment.config();
    nodeIds.forEach(config::getMember);
    publishConfig(
        config.toBuilder()
            .members(
                config.members().stream()
                    .map(
                        member ->
                            nodeIds.contains(member.id()) ? member.withDrained(drained) : member)
                    .toList())
            .build());
  }

  void removeMember(String nodeId, Duration timeout) {
    boolean isStandby =
        deployment.config().postgres() != null
            && deployment.config().getMember(nodeId).role() == Role.REPLICA;
    if (isStandby) {
      checkNotPromoted(nodeId);
      PostgresConfig.reserveReplicaId(deployment.secrets(), nodeId);
    }
    drainMembers(List.of(nodeId));
    // A standby's origin can hold the evidence that this commit needs, so the node stops after it.
    try (LocalCluster cluster = isLocal() ? openCluster() : null) {
      publishConfig(deployment.config().withoutMember(nodeId));
      if (cluster != null) {
        cluster.stopNode(nodeId);
      }
    }
    deployment.secrets().deleteNodeFiles(nodeId);
    runIfLocal(LocalCluster::writeProcessList);
    if (isStandby) {
      restartOrigins(deployment.config(), timeout);
    }
    console.printLine("%s is removed%s", nodeId, isLocal() ? "" : "; stop its process");
  }

  /** With {@code hasHostOption}, an interrupted call may already have saved the new host. */
  void replaceMember(MemberConfig replacement, boolean hasHostOption, Duration timeout) {
    String nodeId = replacement.id();
    MemberConfig member = deployment.config().getMember(nodeId);
    ClusterConfig newConfig = deployment.config().withMember(replacement);
    if (hasHostOption) {
      replacement.checkNewHost();
      deployment.checkMemberSecrets(replacement);
    }
    MembershipAdmin.checkQuorumWithout(deployment, nodeId);
    runIfLocal(cluster -> cluster.stopNode(nodeId));
    MembershipAdmin.checkStopped(deployment, member);
    publishConfig(newConfig);
    if (hasHostOption) {
      deployment.writeMemberFiles(replacement);
    }
    runIfLocal(
        cluster -> {
          cluster.wipeNode(nodeId);
          startNode(cluster, nodeId, timeout);
        });
    console.printLine(
        "Replaced %s. %s",
        nodeId, isLocal() ? "It has caught up." : describeManualStart(replacement));
  }

  private void publishConfig(ClusterConfig config) {
    deployment = MembershipAdmin.publishConfig(deployment, config);
  }

  /** The fallback origin can serve a promoted replica's server, but only while it has its URL. */
  private void checkNotPromoted(String nodeId) {
    if (PostgresConfig.findPrimary(deployment).nodeId().equals(nodeId)) {
      throw new IllegalStateException(
          "node_id=" + nodeId + " cannot be removed, because its PostgreSQL server is the primary");
    }
  }

  /** Origins read their standbys' URLs at start-up. */
  private void restartOrigins(ClusterConfig config, Duration timeout) {
    List<String> nodeIds =
        Stream.of(Role.PRIMARY_GROUP, Role.REPLICA)
            .flatMap(role -> config.getMembers(role).stream())
            .map(MemberConfig::id)
            .toList();
    if (!isLocal()) {
      console.printLine("Update the files of %s and restart these nodes.", nodeIds);
    }
    runIfLocal(
        cluster -> {
          for (String nodeId : nodeIds) {
            if (cluster.findProcess(nodeId).isPresent()) {
              cluster.stopNode(nodeId);
              startNode(cluster, nodeId, timeout);
            }
          }
        });
  }

  private static void startNode(LocalCluster cluster, String nodeId, Duration timeout) {
    cluster.startNode(nodeId);
    cluster.waitUntilServing(List.of(nodeId), timeout);
  }

  private String describeManualStart(MemberConfig member) {
    return member.isLoopbackOnly()
        ? "Start it with `fencecache node`."
        : "Copy %s to its host and start it there."
            .formatted(HostBundle.getBundlesDirectory(deployment).resolve(member.host()));
  }

  /** Returns whether {@code up} manages every process of the cluster. */
  private boolean isLocal() {
    return deployment.config().isLoopbackOnly()
        && ClusterDirectory.isStartedFrom(deployment.configFile());
  }

  private void runIfLocal(Consumer<LocalCluster> action) {
    if (isLocal()) {
      try (LocalCluster cluster = openCluster()) {
        action.accept(cluster);
      }
    }
  }

  private LocalCluster openCluster() {
    return LocalCluster.open(
        ClusterDirectory.ofConfigFile(deployment.configFile()).root(), Lifetime.DETACHED);
  }
}
