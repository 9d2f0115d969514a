package dev.fencecache.launcher;

import dev.fencecache.client.FenceCacheClient;
import dev.fencecache.client.ReadOptions;
import dev.fencecache.client.ReadResult;
import dev.fencecache.client.Transaction;
import dev.fencecache.client.engine.freshness.ReadRequirement;
import dev.fencecache.core.cluster.ClusterView;
import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.codec.ClusterViewCodec;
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
public final class Membership {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  private Membership() {}

  /**
   * Publishes the view of {@code requestedConfig} unless it is the current one, and then saves it.
   * Fails if the row was last published from another copy of the configuration file, whose changes
   * this call would undo. Returns once its uncached prefixes apply to every client.
   *
   * <p>The prefixes in the row of a backup or of another cluster are added to the configuration.
   */
  public static Deployment publishConfig(Deployment deployment, ClusterConfig requestedConfig) {
    return publishView(deployment, requestedConfig, /* waitsForStoredPrefixes= */ false);
  }

  /**
   * Like {@link #publishConfig} for the file's configuration. It also waits for prefixes that the
   * row already has, because an interrupted call may just have committed them.
   */
  public static Deployment publishFile(Deployment deployment) {
    return publishView(deployment, deployment.config(), /* waitsForStoredPrefixes= */ true);
  }

  private static Deployment publishView(
      Deployment deployment, ClusterConfig requestedConfig, boolean waitsForStoredPrefixes) {
    byte[] rowKey = ClusterView.ROW_KEY.getBytes();
    try (FenceCacheClient client =
        deployment
            .createClientBuilder(Permission.ADMIN)
            .timeout(TIMEOUT)
            .connectTimeout(TIMEOUT)
            .build()) {
      ReadResult row = client.get(rowKey, ReadOptions.primary());
      byte[] value = row.getValue();
      ClusterView stored = value == null ? ClusterView.EMPTY : ClusterViewCodec.decodeView(value);
      long version = stored.version();
      ClusterConfig config = addRestoredPrefixes(requestedConfig, value, deployment.secrets());
      boolean isStored =
          config.equals(requestedConfig) && stored.equals(createView(config, version));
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
      var running = new ArrayList<>(ViewCheck.fetchRunningViews(deployment));
      if (isStored) {
        // Only a probe reveals every prefix that the primary takes from its own files.
        running.add(ViewCheck.awaitPrimaryView(deployment, config, /* minVersion= */ 0));
      }
      boolean addsPrefix =
          waitsForStoredPrefixes && isStored && !config.uncachedPrefixes().isEmpty();
      if (!isStored
          || version < config.publishedVersion()
          || running.stream()
              .anyMatch(view -> view.version() >= stored.version() && !view.equals(stored))) {
        ViewCheck.checkOrigins(deployment, config);
        ClusterView primaryView =
            ViewCheck.awaitPrimaryView(deployment, config, /* minVersion= */ 0);
        if (primaryView.version() > config.publishedVersion()
            && primaryView.version() > version
            && !config.uncachedPrefixes().containsAll(primaryView.uncachedPrefixes())) {
          throw createOutdatedFileError(deployment, config, primaryView.version());
        }
        addsPrefix |= !primaryView.uncachedPrefixes().containsAll(config.uncachedPrefixes());
        running.add(primaryView);
        version =
            running.stream()
                    .mapToLong(ClusterView::version)
                    .reduce(Math.max(version, config.publishedVersion()), Math::max)
                + 1;
        byte[] newValue =
            ClusterViewCodec.appendClusterId(
                ClusterViewCodec.encodeRow(
                    createView(config, version),
                    listRemovedPrefixes(config, value, running),
                    computeFingerprint(deployment.secrets())),
                config.clusterId());
        client.commit(
            Transaction.builder().putIfVersion(rowKey, newValue, row.getVersion()).build());
      }
      ClusterConfig published = config.toBuilder().publishedVersion(version).build();
      Deployment updated =
          published.equals(deployment.config()) ? deployment : deployment.updateConfig(published);
      ViewCheck.awaitPrimaryView(deployment, config, version);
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
    ClusterView stored = ClusterViewCodec.decodeView(row);
    boolean isRestored =
        stored.members().isEmpty()
            || ClusterViewCodec.isForeignRow(row, computeFingerprint(secrets));
    if (!isRestored
        || stored.version() > config.publishedVersion()
        || config.uncachedPrefixes().containsAll(stored.uncachedPrefixes())) {
      return config;
    }
    return config.toBuilder()
        .uncachedPrefixes(
            config.toView().addUncachedPrefixes(stored.uncachedPrefixes()).uncachedPrefixes())
        .build();
  }

  /** Returns whether {@code row} is another cluster's, and the primary uses the file's view. */
  private static boolean isUnusedForeignRow(
      Deployment deployment, ClusterConfig config, byte @Nullable [] row) {
    if (row == null
        || !ClusterViewCodec.isForeignRow(row, computeFingerprint(deployment.secrets()))) {
      return false;
    }
    ClusterView fileView = deployment.config().toView();
    ClusterView primaryView = ViewCheck.awaitPrimaryView(deployment, config, /* minVersion= */ 0);
    return primaryView.members().equals(fileView.members())
        && primaryView.copyCount() == fileView.copyCount()
        && config.uncachedPrefixes().containsAll(primaryView.uncachedPrefixes());
  }

  /** A publication needs only the admin credential. */
  private static long computeFingerprint(Secrets secrets) {
    return secrets.hasSigningSecret()
        ? new Signer(secrets.readSigningSecret()).computeFingerprint()
        : ClusterViewCodec.ANY_CLUSTER;
  }

  private static ClusterView createView(ClusterConfig config, long version) {
    ClusterView view = config.toView();
    return new ClusterView(version, view.members(), view.copyCount(), view.uncachedPrefixes());
  }

  private static List<String> listRemovedPrefixes(
      ClusterConfig config, byte @Nullable [] row, List<ClusterView> running) {
    return Stream.concat(
            row == null
                ? Stream.empty()
                : ClusterViewCodec.decodeRemovedPrefixes(row, ClusterViewCodec.ANY_CLUSTER)
                    .stream(),
            running.stream().flatMap(view -> view.uncachedPrefixes().stream()))
        .filter(prefix -> !config.uncachedPrefixes().contains(prefix))
        .distinct()
        .toList();
  }
}
