package dev.fencecache.launcher;

import dev.fencecache.client.FenceCacheClient;
import dev.fencecache.client.ReadOptions;
import dev.fencecache.client.ReadResult;
import dev.fencecache.client.Transaction;
import dev.fencecache.client.engine.freshness.ReadRequirement;
import dev.fencecache.core.cluster.Membership;
import dev.fencecache.core.cluster.MembershipRow;
import dev.fencecache.core.cluster.ReadPolicy;
import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.cluster.SharedSettings;
import dev.fencecache.core.codec.MembershipCodec;
import dev.fencecache.core.runtime.Permission;
import dev.fencecache.launcher.config.ClusterConfig;
import dev.fencecache.launcher.config.Deployment;
import dev.fencecache.launcher.config.MemberConfig;
import dev.fencecache.launcher.config.PostgresConfig;
import dev.fencecache.launcher.config.Secrets;
import dev.fencecache.launcher.process.Polling;
import dev.fencecache.server.admin.NodeState;
import dev.fencecache.server.admin.NodeStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;

/** Publishes the member list through its database row, and checks that a change to it is safe. */
public final class MembershipAdmin {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  private MembershipAdmin() {}

  /**
   * Publishes the membership of {@code requestedConfig} unless it is the current one, and then
   * saves it. Fails if the row was last published from another copy of the configuration file,
   * whose changes this call would undo. Returns once its uncached prefixes apply to every client.
   *
   * <p>The prefixes in the row of a backup or of another cluster are added to the configuration.
   */
  public static Deployment publishConfig(Deployment deployment, ClusterConfig requestedConfig) {
    return publishMembership(deployment, requestedConfig, /* verifiesPolicy= */ false);
  }

  /**
   * Like {@link #publishConfig} for the file's configuration. It also checks and waits for prefixes
   * that the primary already has, because an interrupted call may just have added them.
   */
  public static Deployment publishFile(Deployment deployment) {
    return publishMembership(deployment, deployment.config(), /* verifiesPolicy= */ true);
  }

  private static Deployment publishMembership(
      Deployment deployment, ClusterConfig requestedConfig, boolean verifiesPolicy) {
    byte[] rowKey = PostgresConfig.getRegion(deployment.config()).getMembershipKey().getBytes();
    try (FenceCacheClient client =
        deployment
            .createClientBuilder(Permission.ADMIN)
            .timeout(TIMEOUT)
            .connectTimeout(TIMEOUT)
            .build()) {
      ReadResult result = client.get(rowKey, ReadOptions.primary());
      byte[] value = result.getValue();
      MembershipRow row = value == null ? MembershipRow.EMPTY : MembershipCodec.decodeRow(value);
      Membership stored = row.membership();
      long version = stored.version();
      ClusterConfig config = addRestoredPrefixes(requestedConfig, row, deployment.secrets());
      ReadPolicy policy = config.toReadPolicy();
      boolean isStored =
          stored.equals(config.toMembership().withVersion(version))
              && row.readPolicy().equals(policy);
      // The row of a backup has only prefixes.
      boolean keepsRestoredRow = stored.members().isEmpty() && policy.includes(row.readPolicy());
      if (!isStored
          && !keepsRestoredRow
          && version > config.publishedVersion()
          && !isUnusedForeignRow(deployment, config, row)) {
        throw createOutdatedFileError(deployment, config, version);
      }
      // After a restore, the file and the running nodes can be ahead of the row.
      var running = new ArrayList<>(MembershipCheck.fetchRunningMemberships(deployment));
      boolean needsCommit =
          !isStored
              || version < config.publishedVersion()
              || running.stream()
                  .anyMatch(
                      membership ->
                          membership.version() >= stored.version() && !membership.equals(stored));
      if (needsCommit) {
        MembershipCheck.checkOrigins(deployment, config);
      }
      SharedSettings primary =
          MembershipCheck.awaitPrimarySettings(deployment, config, /* minVersion= */ 0);
      boolean awaitsPolicy =
          !policy.uncachedPrefixes().isEmpty()
              && (verifiesPolicy || !primary.readPolicy().includes(policy));
      if (awaitsPolicy || !primary.readPolicy().equals(policy)) {
        // This also updates the hosts' bundles, from which origins on this machine can run.
        deployment =
            deployment.updateConfig(
                deployment.config().toBuilder()
                    .uncachedPrefixes(config.uncachedPrefixes())
                    .build());
        ReadPolicyCheck.reloadFiles(
            deployment, config, awaitsPolicy && !row.readPolicy().includes(policy));
      }
      if (needsCommit) {
        running.add(primary.membership());
        version =
            1
                + running.stream()
                    .mapToLong(Membership::version)
                    .reduce(Math.max(version, config.publishedVersion()), Math::max);
        var newRow =
            new MembershipRow(
                config.toMembership().withVersion(version),
                policy,
                deployment.secrets().computeClusterHash(),
                config.clusterId());
        client.commit(
            Transaction.builder()
                .putIfVersion(rowKey, MembershipCodec.encodeRow(newRow), result.getVersion())
                .build());
      }
      ClusterConfig published = config.toBuilder().publishedVersion(version).build();
      Deployment updated =
          published.equals(deployment.config()) ? deployment : deployment.updateConfig(published);
      MembershipCheck.awaitPrimarySettings(deployment, config, version);
      if (awaitsPolicy) {
        // A client can use a probe sample from before the change for this long.
        Polling.sleep(Duration.ofNanos(ReadRequirement.MAX_STALENESS_NANOS));
      }
      return updated;
    }
  }

  /** Returns the prefixes that the primary leaves uncached, with those of its own file. */
  public static ReadPolicy fetchReadPolicy(Deployment deployment) {
    return MembershipCheck.awaitPrimarySettings(
            deployment, deployment.config(), /* minVersion= */ 0)
        .readPolicy();
  }

  /**
   * Throws {@link IllegalStateException} if stopping the node would leave no primary group
   * majority.
   */
  public static void checkQuorumWithout(Deployment deployment, String nodeId) {
    if (deployment.config().getMember(nodeId).role() == Role.PRIMARY_GROUP) {
      List<MemberConfig> others =
          deployment.config().getMembers(Role.PRIMARY_GROUP).stream()
              .filter(member -> !member.id().equals(nodeId))
              .toList();
      String consequence = "the primary group has no majority without " + nodeId;
      checkServing(deployment, others, consequence);
      checkConnected(deployment, others, consequence);
    }
  }

  /** A member that is cut off from the others still reports that it serves. */
  private static void checkConnected(
      Deployment deployment, List<MemberConfig> members, String consequence) {
    List<String> ids = members.stream().map(MemberConfig::id).toList();
    try (var adminClient = new AdminClient(deployment)) {
      if (!Polling.waitUntil(
          TIMEOUT,
          () ->
              Collections.disjoint(
                  ids,
                  NodeStatus.listDisconnectedPeers(
                      adminClient.fetchStatuses(members, TIMEOUT).values())))) {
        throw new IllegalStateException(
            String.join(" and ", ids) + " are not connected, so " + consequence);
      }
    }
  }

  /**
   * Throws {@link IllegalStateException}, stating {@code consequence}, unless all members serve.
   */
  public static void checkServing(
      Deployment deployment, List<MemberConfig> members, String consequence) {
    // An election suspends running members for a moment, which must not abort a rolling restart.
    try (var adminClient = new AdminClient(deployment)) {
      for (MemberConfig member : members) {
        Polling.waitUntil(
            TIMEOUT,
            () ->
                adminClient
                    .fetchState(member)
                    .filter(state -> state != NodeState.SERVING)
                    .isEmpty());
        if (!adminClient.fetchState(member).equals(Optional.of(NodeState.SERVING))) {
          throw new IllegalStateException(
              "node_id=" + member.id() + " is not serving, so " + consequence);
        }
      }
    }
  }

  /** Throws {@link IllegalStateException} if the member answers on its admin port. */
  public static void checkStopped(Deployment deployment, MemberConfig member) {
    try (var adminClient = new AdminClient(deployment)) {
      if (adminClient.fetchState(member).isPresent()) {
        throw new IllegalStateException(
            "node_id=" + member.id() + " is running on host=" + member.host() + "; stop it first");
      }
    }
  }

  private static IllegalStateException createOutdatedFileError(
      Deployment deployment, ClusterConfig config, long version) {
    return new IllegalStateException(
        "the cluster's member list has version=%d, but %s has published_version=%d; use the latest copy of the file, or set published_version=%d to overwrite the list"
            .formatted(version, deployment.configFile(), config.publishedVersion(), version));
  }

  /** The version of a restored row does not show whether the file's author knew its prefixes. */
  private static ClusterConfig addRestoredPrefixes(
      ClusterConfig config, MembershipRow row, Secrets secrets) {
    boolean isRestored =
        row.membership().members().isEmpty()
            || (row.isForeign(secrets.computeClusterHash())
                && row.membership().version() <= config.publishedVersion());
    if (!isRestored || config.toReadPolicy().includes(row.readPolicy())) {
      return config;
    }
    return config.toBuilder()
        .uncachedPrefixes(config.toReadPolicy().merge(row.readPolicy()).uncachedPrefixes())
        .build();
  }

  /** Returns whether {@code row} is another cluster's, and the primary uses the file's settings. */
  private static boolean isUnusedForeignRow(
      Deployment deployment, ClusterConfig config, MembershipRow row) {
    if (!row.isForeign(deployment.secrets().computeClusterHash())) {
      return false;
    }
    SharedSettings primary =
        MembershipCheck.awaitPrimarySettings(deployment, config, /* minVersion= */ 0);
    return primary.membership().withVersion(0).equals(deployment.config().toMembership())
        && config.toReadPolicy().includes(row.readPolicy());
  }
}
