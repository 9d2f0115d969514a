package dev.fencecache.launcher;

import dev.fencecache.client.FenceCacheClient;
import dev.fencecache.client.ReadOptions;
import dev.fencecache.client.ReadResult;
import dev.fencecache.client.Transaction;
import dev.fencecache.client.engine.freshness.ReadRequirement;
import dev.fencecache.core.cluster.Membership;
import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.codec.MembershipCodec;
import dev.fencecache.core.runtime.Permission;
import dev.fencecache.core.signing.Signer;
import dev.fencecache.launcher.config.ClusterConfig;
import dev.fencecache.launcher.config.Deployment;
import dev.fencecache.launcher.config.MemberConfig;
import dev.fencecache.launcher.config.Secrets;
import dev.fencecache.launcher.process.Polling;
import dev.fencecache.server.admin.NodeState;
import dev.fencecache.server.admin.NodeStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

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
    return publishMembership(deployment, requestedConfig, /* waitsForStoredPrefixes= */ false);
  }

  /**
   * Like {@link #publishConfig} for the file's configuration. It also waits for prefixes that the
   * row already has, because an interrupted call may just have committed them.
   */
  public static Deployment publishFile(Deployment deployment) {
    return publishMembership(deployment, deployment.config(), /* waitsForStoredPrefixes= */ true);
  }

  private static Deployment publishMembership(
      Deployment deployment, ClusterConfig requestedConfig, boolean waitsForStoredPrefixes) {
    byte[] rowKey = Membership.ROW_KEY.getBytes();
    try (FenceCacheClient client =
        deployment
            .createClientBuilder(Permission.ADMIN)
            .timeout(TIMEOUT)
            .connectTimeout(TIMEOUT)
            .build()) {
      ReadResult row = client.get(rowKey, ReadOptions.primary());
      byte[] value = row.getValue();
      Membership stored =
          value == null ? Membership.EMPTY : MembershipCodec.decodeMembership(value);
      long version = stored.version();
      ClusterConfig config = addRestoredPrefixes(requestedConfig, value, deployment.secrets());
      boolean isStored =
          config.equals(requestedConfig) && stored.equals(createMembership(config, version));
      // The row of a backup has only prefixes.
      boolean keepsRestoredRow =
          stored.members().isEmpty()
              && config.uncachedPrefixes().containsAll(stored.uncachedPrefixes());
      if (!isStored
          && !keepsRestoredRow
          && version > config.publishedVersion()
          && !isUnusedForeignRow(deployment, config, value)) {
        throw createOutdatedFileError(deployment, config, version);
      }
      // After a restore, the file and the running nodes can be ahead of the row.
      var running = new ArrayList<>(MembershipCheck.fetchRunningMemberships(deployment));
      if (isStored) {
        // Only a probe reveals every prefix that the primary takes from its own files.
        running.add(
            MembershipCheck.awaitPrimaryMembership(deployment, config, /* minVersion= */ 0));
      }
      boolean addsPrefix =
          waitsForStoredPrefixes && isStored && !config.uncachedPrefixes().isEmpty();
      if (!isStored
          || version < config.publishedVersion()
          || running.stream()
              .anyMatch(
                  membership ->
                      membership.version() >= stored.version() && !membership.equals(stored))) {
        MembershipCheck.checkOrigins(deployment, config);
        Membership primaryMembership =
            MembershipCheck.awaitPrimaryMembership(deployment, config, /* minVersion= */ 0);
        if (primaryMembership.version() > config.publishedVersion()
            && primaryMembership.version() > version
            && !config.uncachedPrefixes().containsAll(primaryMembership.uncachedPrefixes())) {
          throw createOutdatedFileError(deployment, config, primaryMembership.version());
        }
        addsPrefix |= !primaryMembership.uncachedPrefixes().containsAll(config.uncachedPrefixes());
        running.add(primaryMembership);
        version =
            running.stream()
                    .mapToLong(Membership::version)
                    .reduce(Math.max(version, config.publishedVersion()), Math::max)
                + 1;
        byte[] newValue =
            MembershipCodec.appendClusterId(
                MembershipCodec.encodeRow(
                    createMembership(config, version),
                    listRemovedPrefixes(config, value, running),
                    computeFingerprint(deployment.secrets())),
                config.clusterId());
        client.commit(
            Transaction.builder().putIfVersion(rowKey, newValue, row.getVersion()).build());
      }
      ClusterConfig published = config.toBuilder().publishedVersion(version).build();
      Deployment updated =
          published.equals(deployment.config()) ? deployment : deployment.updateConfig(published);
      MembershipCheck.awaitPrimaryMembership(deployment, config, version);
      if (addsPrefix) {
        // A client can use a probe sample from before the change for this long.
        Polling.sleep(Duration.ofNanos(ReadRequirement.MAX_STALENESS_NANOS));
      }
      return updated;
    }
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
      ClusterConfig config, byte @Nullable [] row, Secrets secrets) {
    if (row == null) {
      return config;
    }
    Membership stored = MembershipCodec.decodeMembership(row);
    boolean isRestored =
        stored.members().isEmpty()
            || MembershipCodec.isForeignRow(row, computeFingerprint(secrets));
    if (!isRestored
        || stored.version() > config.publishedVersion()
        || config.uncachedPrefixes().containsAll(stored.uncachedPrefixes())) {
      return config;
    }
    return config.toBuilder()
        .uncachedPrefixes(
            config.toMembership().addUncachedPrefixes(stored.uncachedPrefixes()).uncachedPrefixes())
        .build();
  }

  /**
   * Returns whether {@code row} is another cluster's, and the primary uses the file's membership.
   */
  private static boolean isUnusedForeignRow(
      Deployment deployment, ClusterConfig config, byte @Nullable [] row) {
    if (row == null
        || !MembershipCodec.isForeignRow(row, computeFingerprint(deployment.secrets()))) {
      return false;
    }
    Membership fileMembership = deployment.config().toMembership();
    Membership primaryMembership =
        MembershipCheck.awaitPrimaryMembership(deployment, config, /* minVersion= */ 0);
    return primaryMembership.members().equals(fileMembership.members())
        && primaryMembership.copyCount() == fileMembership.copyCount()
        && config.uncachedPrefixes().containsAll(primaryMembership.uncachedPrefixes());
  }

  /** A publication needs only the admin credential. */
  private static long computeFingerprint(Secrets secrets) {
    return secrets.hasSigningSecret()
        ? new Signer(secrets.readSigningSecret()).computeFingerprint()
        : MembershipCodec.ANY_CLUSTER;
  }

  private static Membership createMembership(ClusterConfig config, long version) {
    Membership membership = config.toMembership();
    return new Membership(
        version, membership.members(), membership.copyCount(), membership.uncachedPrefixes());
  }

  private static List<String> listRemovedPrefixes(
      ClusterConfig config, byte @Nullable [] row, List<Membership> running) {
    return Stream.concat(
            row == null
                ? Stream.empty()
                : MembershipCodec.decodeRemovedPrefixes(row, MembershipCodec.ANY_CLUSTER).stream(),
            running.stream().flatMap(membership -> membership.uncachedPrefixes().stream()))
        .filter(prefix -> !config.uncachedPrefixes().contains(prefix))
        .distinct()
        .toList();
  }
}
