package dev.fencecache.launcher;

import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.cluster.Membership;
import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.cluster.SharedSettings;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.message.ControlMessage;
import dev.fencecache.core.message.Message;
import dev.fencecache.core.runtime.ConnectionHandler;
import dev.fencecache.core.runtime.Permission;
import dev.fencecache.launcher.config.ClusterConfig;
import dev.fencecache.launcher.config.Deployment;
import dev.fencecache.launcher.process.Polling;
import dev.fencecache.transport.NettyRuntime;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;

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
    List<Member> origins = listPossiblePrimaries(config);
    int requiredCount = config.postgres() != null ? 1 : origins.size() / 2 + 1;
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

  /** Returns the origins that can become the primary. */
  static List<Member> listPossiblePrimaries(ClusterConfig config) {
    return config.toMembership().members().stream()
        .filter(
            member ->
                member.role() == Role.PRIMARY_GROUP
                    || (config.postgres() != null && member.role() == Role.REPLICA))
        .toList();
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
        fetchMemberships(deployment, members, ATTEMPT_TIMEOUT.multipliedBy(MAX_ATTEMPT_COUNT));
    // A node that is silent at its configured address has started with another member list.
    return memberships.size() < members.size()
        || !memberships.stream()
            .allMatch(membership -> membership.withVersion(0).equals(expectedMembership));
  }

  /** Returns the memberships of the nodes that answer within a second. */
  static List<Membership> fetchRunningMemberships(Deployment deployment) {
    List<Member> members =
        deployment.config().toMembership().members().stream()
            .filter(member -> member.role() != Role.GATEWAY)
            .toList();
    return fetchMemberships(deployment, members, ATTEMPT_TIMEOUT);
  }

  /** Returns the settings of the primary, once its membership has at least {@code minVersion}. */
  static SharedSettings awaitPrimarySettings(
      Deployment deployment, ClusterConfig config, long minVersion) {
    var request =
        new ControlMessage.ProbeRequest(1, LogPosition.NO_HISTORY, SharedSettings.EMPTY.hash());
    var settings = new ArrayList<SharedSettings>();
    BooleanSupplier condition =
        () -> {
          for (Message reply :
              fetchReplies(
                      deployment,
                      listPossiblePrimaries(config),
                      request,
                      ControlMessage.ProbeReply.class::isInstance,
                      1,
                      PROBE_TIMEOUT)
                  .values()) {
            settings.add(Objects.requireNonNull(((ControlMessage.ProbeReply) reply).settings()));
          }
          return !settings.isEmpty() && settings.getLast().membership().version() >= minVersion;
        };
    if (!Polling.waitUntil(ATTEMPT_TIMEOUT.multipliedBy(MAX_ATTEMPT_COUNT), condition)) {
      throw new IllegalStateException(
          "the primary has not confirmed a member list with version="
              + minVersion
              + " or later; run \"fencecache config publish\" again");
    }
    return settings.getLast();
  }

  private static List<Membership> fetchMemberships(
      Deployment deployment, List<Member> members, Duration timeout) {
    return fetchReplies(
            deployment,
            members,
            MEMBERSHIP_REQUEST,
            ControlMessage.MembershipUpdate.class::isInstance,
            members.size(),
            timeout)
        .values()
        .stream()
        .map(reply -> ((ControlMessage.MembershipUpdate) reply).membership())
        .toList();
  }

  /**
   * Returns the replies to {@code request} that pass {@code filter}, at {@code expectedCount} or
   * {@code timeout}.
   */
  static Map<Member, Message> fetchReplies(
      Deployment deployment,
      List<Member> members,
      Message request,
      Predicate<Message> filter,
      int expectedCount,
      Duration timeout) {
    if (members.isEmpty()) {
      return Map.of();
    }
    var replies = new ConcurrentHashMap<Member, Message>();
    try (NettyRuntime runtime = createRuntime(deployment)) {
      for (Member member : members) {
        ConnectionHandler handler =
            (_, message) -> {
              if (filter.test(message)) {
                replies.put(member, message);
              }
            };
        runtime.execute(() -> runtime.connect(member, handler).send(request));
      }
      Polling.waitUntil(timeout, () -> replies.size() >= expectedCount);
      return Map.copyOf(replies);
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
