package dev.fencecache.launcher;

import dev.fencecache.core.cluster.ClusterView;
import dev.fencecache.core.cluster.HashedView;
import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.message.ControlMessage;
import dev.fencecache.core.runtime.ConnectionHandler;
import dev.fencecache.core.runtime.Permission;
import dev.fencecache.launcher.config.ClusterConfig;
import dev.fencecache.launcher.config.Deployment;
import dev.fencecache.launcher.process.Polling;
import dev.fencecache.transport.NettyRuntime;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;

/** Compares the view of a configuration with the running nodes. */
public final class ViewCheck {
  private static final Duration ATTEMPT_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(4);
  private static final ControlMessage VIEW_REQUEST = new ControlMessage.WatchView(-1);
  private static final int MAX_ATTEMPT_COUNT = 10;

  private final Set<String> answeredIds = ConcurrentHashMap.newKeySet();
  private volatile boolean hasPrimaryAnswered;

  private ViewCheck() {}

  /**
   * Throws {@link IllegalStateException} unless the primary, and a majority of the built-in store,
   * answer at their addresses in {@code config}. No later member list could correct one that fails
   * this, because each is committed through the primary.
   */
  static void checkOrigins(Deployment deployment, ClusterConfig config) {
    config.checkPrimaryGroup();
    boolean isPostgres = config.postgres() != null;
    List<Member> origins =
        config.toView().members().stream()
            .filter(
                member ->
                    member.role() == Role.PRIMARY_GROUP
                        || (isPostgres && member.role() == Role.REPLICA))
            .toList();
    int requiredCount = isPostgres ? 1 : origins.size() / 2 + 1;
    var check = new ViewCheck();
    try (var runtime = createRuntime(deployment)) {
      for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
        runtime.execute(() -> origins.forEach(origin -> check.sendProbe(runtime, origin)));
        if (Polling.waitUntil(
            ATTEMPT_TIMEOUT,
            () -> check.hasPrimaryAnswered && check.answeredIds.size() >= requiredCount)) {
          return;
        }
      }
    }
    throw new IllegalStateException(
        "the member list was not published, because %s does not answer at the addresses in it; only node_ids=%s do"
            .formatted(
                check.hasPrimaryAnswered ? "a majority of the primary group" : "the primary",
                new TreeSet<>(check.answeredIds)));
  }

  /** Returns whether any of these running nodes reports a view other than the deployment's. */
  public static boolean hasOtherView(Deployment deployment, List<String> nodeIds) {
    ClusterView expectedView = deployment.config().toView();
    List<Member> members =
        expectedView.members().stream()
            .filter(member -> member.role() != Role.GATEWAY && nodeIds.contains(member.id()))
            .toList();
    List<ClusterView> views =
        fetchViews(
            deployment,
            members,
            VIEW_REQUEST,
            members.size(),
            ATTEMPT_TIMEOUT.multipliedBy(MAX_ATTEMPT_COUNT));
    // A node that is silent at its configured address has started with another member list.
    return views.size() < members.size()
        || !views.stream().allMatch(view -> matchesConfiguredView(view, expectedView));
  }

  /** The row of a backup or of an earlier cluster contributes its version and its prefixes. */
  private static boolean matchesConfiguredView(ClusterView view, ClusterView configuredView) {
    return view.version() == 0
        ? view.equals(configuredView)
        : view.members().equals(configuredView.members())
            && view.copyCount() == configuredView.copyCount()
            && view.uncachedPrefixes().containsAll(configuredView.uncachedPrefixes());
  }

  /** Returns whether a running node lacks one of the deployment's uncached prefixes. */
  public static boolean lacksUncachedPrefix(Deployment deployment) {
    List<String> prefixes = deployment.config().uncachedPrefixes();
    return !prefixes.isEmpty()
        && fetchRunningViews(deployment).stream()
            .anyMatch(view -> !view.uncachedPrefixes().containsAll(prefixes));
  }

  /** Returns the views of the nodes that answer within a second. */
  static List<ClusterView> fetchRunningViews(Deployment deployment) {
    List<Member> members =
        deployment.config().toView().members().stream()
            .filter(member -> member.role() != Role.GATEWAY)
            .toList();
    return fetchViews(deployment, members, VIEW_REQUEST, members.size(), ATTEMPT_TIMEOUT);
  }

  /** Returns the view of the primary, once that has at least {@code minVersion}. */
  static ClusterView awaitPrimaryView(
      Deployment deployment, ClusterConfig config, long minVersion) {
    List<Member> origins =
        config.toView().members().stream()
            .filter(member -> member.role() == Role.PRIMARY_GROUP || member.role() == Role.REPLICA)
            .toList();
    var request =
        new ControlMessage.ProbeRequest(1, LogPosition.NO_HISTORY, HashedView.EMPTY.hash());
    var views = new ArrayList<ClusterView>();
    if (!Polling.waitUntil(
        ATTEMPT_TIMEOUT.multipliedBy(MAX_ATTEMPT_COUNT),
        () ->
            views.addAll(fetchViews(deployment, origins, request, 1, PROBE_TIMEOUT))
                && views.getLast().version() >= minVersion)) {
      throw new IllegalStateException(
          "the primary has not confirmed a member list with version="
              + minVersion
              + " or later; run \"fencecache config publish\" again");
    }
    return views.getLast();
  }

  /**
   * Returns the views of the members that serve {@code request}, a watch or a probe, at {@code
   * expectedCount} or {@code timeout}.
   */
  private static List<ClusterView> fetchViews(
      Deployment deployment,
      List<Member> members,
      ControlMessage request,
      int expectedCount,
      Duration timeout) {
    if (members.isEmpty()) {
      return List.of();
    }
    var views = new ConcurrentHashMap<Member, ClusterView>();
    try (NettyRuntime runtime = createRuntime(deployment)) {
      for (Member member : members) {
        ConnectionHandler handler =
            (connection, message) -> {
              if (message instanceof ControlMessage.ViewUpdate(ClusterView view)) {
                views.put(member, view);
              } else if (message instanceof ControlMessage.ProbeReply reply) {
                if (reply.view() == null) {
                  connection.send(VIEW_REQUEST);
                } else {
                  views.put(member, reply.view());
                }
              }
            };
        runtime.execute(() -> runtime.connect(member, handler).send(request));
      }
      Polling.waitUntil(timeout, () -> views.size() >= expectedCount);
      return List.copyOf(views.values());
    }
  }

  private static NettyRuntime createRuntime(Deployment deployment) {
    return new NettyRuntime(
        "view-check-" + UUID.randomUUID(), deployment.createTransportSettings(Permission.ADMIN));
  }

  private void sendProbe(NettyRuntime runtime, Member origin) {
    ConnectionHandler handler =
        (connection, message) -> {
          if (connection.getPeerId().equals(origin.id())) {
            answeredIds.add(origin.id());
            if (message instanceof ControlMessage.ProbeReply) {
              hasPrimaryAnswered = true;
            }
          }
        };
    runtime.connect(origin, handler).send(new ControlMessage.ProbeRequest(1));
  }
}
