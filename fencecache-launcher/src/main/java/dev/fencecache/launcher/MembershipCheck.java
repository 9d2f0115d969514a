package dev.fencecache.launcher;

import dev.fencecache.core.cluster.HashedMembership;
import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.cluster.Membership;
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

/** Compares the membership of a configuration with the running nodes. */
public final class MembershipCheck {
  private static final Duration ATTEMPT_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(4);
  private static final ControlMessage MEMBERSHIP_REQUEST = new ControlMessage.WatchMembership(-1);
  private static final int MAX_ATTEMPT_COUNT = 10;

  private final Set<String> answeredIds = ConcurrentHashMap.newKeySet();
  private volatile boolean hasPrimaryAnswered;

  private MembershipCheck() {}

  /**
   * Throws {@link IllegalStateException} unless the primary, and a majority of the built-in store,
   * answer at their addresses in {@code config}. No later member list could correct one that fails
   * this, because each is committed through the primary.
   */
  static void checkOrigins(Deployment deployment, ClusterConfig config) {
    config.checkPrimaryGroup();
    boolean isPostgres = config.postgres() != null;
    List<Member> origins =
        config.toMembership().members().stream()
            .filter(
                member ->
                    member.role() == Role.PRIMARY_GROUP
                        || (isPostgres && member.role() == Role.REPLICA))
            .toList();
    int requiredCount = isPostgres ? 1 : origins.size() / 2 + 1;
    var check = new MembershipCheck();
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

  /**
   * Returns whether any of these running nodes reports a membership other than the deployment's.
   */
  public static boolean hasOtherMembership(Deployment deployment, List<String> nodeIds) {
    Membership expectedMembership = deployment.config().toMembership();
    List<Member> members =
        expectedMembership.members().stream()
            .filter(member -> member.role() != Role.GATEWAY && nodeIds.contains(member.id()))
            .toList();
    List<Membership> memberships =
        fetchMemberships(
            deployment,
            members,
            MEMBERSHIP_REQUEST,
            members.size(),
            ATTEMPT_TIMEOUT.multipliedBy(MAX_ATTEMPT_COUNT));
    // A node that is silent at its configured address has started with another member list.
    return memberships.size() < members.size()
        || !memberships.stream()
            .allMatch(membership -> matchesConfiguredMembership(membership, expectedMembership));
  }

  /** The row of a backup or of an earlier cluster contributes its version and its prefixes. */
  private static boolean matchesConfiguredMembership(
      Membership membership, Membership configuredMembership) {
    return membership.version() == 0
        ? membership.equals(configuredMembership)
        : membership.members().equals(configuredMembership.members())
            && membership.copyCount() == configuredMembership.copyCount()
            && membership.uncachedPrefixes().containsAll(configuredMembership.uncachedPrefixes());
  }

  /** Returns whether a running node lacks one of the deployment's uncached prefixes. */
  public static boolean lacksUncachedPrefix(Deployment deployment) {
    List<String> prefixes = deployment.config().uncachedPrefixes();
    return !prefixes.isEmpty()
        && fetchRunningMemberships(deployment).stream()
            .anyMatch(membership -> !membership.uncachedPrefixes().containsAll(prefixes));
  }

  /** Returns the memberships of the nodes that answer within a second. */
  static List<Membership> fetchRunningMemberships(Deployment deployment) {
    List<Member> members =
        deployment.config().toMembership().members().stream()
            .filter(member -> member.role() != Role.GATEWAY)
            .toList();
    return fetchMemberships(
        deployment, members, MEMBERSHIP_REQUEST, members.size(), ATTEMPT_TIMEOUT);
  }

  /** Returns the membership of the primary, once that has at least {@code minVersion}. */
  static Membership awaitPrimaryMembership(
      Deployment deployment, ClusterConfig config, long minVersion) {
    List<Member> origins =
        config.toMembership().members().stream()
            .filter(member -> member.role() == Role.PRIMARY_GROUP || member.role() == Role.REPLICA)
            .toList();
    var request =
        new ControlMessage.ProbeRequest(1, LogPosition.NO_HISTORY, HashedMembership.EMPTY.hash());
    var memberships = new ArrayList<Membership>();
    if (!Polling.waitUntil(
        ATTEMPT_TIMEOUT.multipliedBy(MAX_ATTEMPT_COUNT),
        () ->
            memberships.addAll(fetchMemberships(deployment, origins, request, 1, PROBE_TIMEOUT))
                && memberships.getLast().version() >= minVersion)) {
      throw new IllegalStateException(
          "the primary has not confirmed a member list with version="
              + minVersion
              + " or later; run \"fencecache config publish\" again");
    }
    return memberships.getLast();
  }

  /**
   * Returns the memberships of the members that serve {@code request}, a watch or a probe, at
   * {@code expectedCount} or {@code timeout}.
   */
  private static List<Membership> fetchMemberships(
      Deployment deployment,
      List<Member> members,
      ControlMessage request,
      int expectedCount,
      Duration timeout) {
    if (members.isEmpty()) {
      return List.of();
    }
    var memberships = new ConcurrentHashMap<Member, Membership>();
    try (NettyRuntime runtime = createRuntime(deployment)) {
      for (Member member : members) {
        ConnectionHandler handler =
            (connection, message) -> {
              if (message instanceof ControlMessage.MembershipUpdate(Membership membership)) {
                memberships.put(member, membership);
              } else if (message instanceof ControlMessage.ProbeReply reply) {
                if (reply.membership() == null) {
                  connection.send(MEMBERSHIP_REQUEST);
                } else {
                  memberships.put(member, reply.membership());
                }
              }
            };
        runtime.execute(() -> runtime.connect(member, handler).send(request));
      }
      Polling.waitUntil(timeout, () -> memberships.size() >= expectedCount);
      return List.copyOf(memberships.values());
    }
  }

  private static NettyRuntime createRuntime(Deployment deployment) {
    return new NettyRuntime(
        "membership-check-" + UUID.randomUUID(),
        deployment.createTransportSettings(Permission.ADMIN));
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
