package dev.fencecache.core.link;

import dev.fencecache.core.cluster.Location;
import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.cluster.Membership;
import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.cluster.SharedSettings;
import dev.fencecache.core.data.ErrorCode;
import dev.fencecache.core.data.Lineage;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.data.RequestError;
import dev.fencecache.core.database.Callback;
import dev.fencecache.core.message.ControlMessage;
import dev.fencecache.core.message.Message;
import dev.fencecache.core.runtime.Connection;
import dev.fencecache.core.runtime.ConnectionHandler;
import dev.fencecache.core.runtime.NodeContext;
import dev.fencecache.core.runtime.Timer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Obtains probes from other nodes, on connections that carry nothing else. A probe goes to the node
 * that answered last; after a failure or a short silence it also goes to one more tier of
 * candidates per round, and the first reply wins. A relay that answers a ping is probably waiting
 * for a slow primary, so it gets about a second before the primary is asked as well. A relay in
 * this process's zone is preferred while it answers within a round. Calls are batched. Confined to
 * the event loop.
 */
public final class FailoverProber implements ProbeSource {
  private static final long ROUND_NANOS = Duration.ofMillis(100).toNanos();
  private static final int MAX_ROUND_COUNT = 35;
  private static final int OUTAGE_ROUND_COUNT = 3;
  private static final int MIN_RELAY_ROUND_COUNT = 10;
  private static final int MAX_RELAY_ROUND_COUNT = 16;
  private static final long RESEND_NANOS = Duration.ofMillis(400).toNanos();
  private static final long RECONNECT_NANOS = Duration.ofSeconds(4).toNanos();
  private static final long IDLE_LINK_NANOS = Duration.ofSeconds(30).toNanos();
  private static final int SAMPLE_SIZE = 3;

  private final NodeContext context;
  private final List<Role> tierRoles;
  private final Consumer<Member> responderListener;
  private final ProbeBatcher batcher;
  private final int relayRoundCount;
  private final Map<Member, Candidate> candidates = new LinkedHashMap<>();
  // Invariant: a reply completes a caller only if its callId is at least the caller's firstCallId,
  // that is, only if its request was sent after the caller arrived.
  private final Deque<Caller> callers = new ArrayDeque<>();
  private List<List<Member>> tiers = List.of();
  private Location configuredLocation = Location.UNKNOWN;
  private @Nullable Member localRelay;
  private @Nullable Member preferredMember;
  private @Nullable Timer roundTimer;
  private Runnable outageListener = () -> {};
  private @Nullable Consumer<Membership> membershipListener;
  private SharedSettings primarySettings = SharedSettings.EMPTY;
  private Lineage lineage = Lineage.NONE;
  private volatile String refusalSuffix = "";
  private int activeTierCount;
  private boolean relayAnsweredPing;
  private long roundCount;
  private long nextCallId = 1;

  private record Caller(long firstCallId, long firstRound, Callback<LogPosition> callback) {}

  /**
   * Creates a prober that opens no connection before its first probe.
   *
   * @param tierRoles the roles to ask, most preferred first. A cache node must not list {@link
   *     Role#CACHE}, which would forward probes in a cycle
   */
  public FailoverProber(NodeContext context, Membership membership, List<Role> tierRoles) {
    this(context, membership, tierRoles, member -> {});
  }

  FailoverProber(
      NodeContext context,
      Membership membership,
      List<Role> tierRoles,
      Consumer<Member> responderListener) {
    this.context = context;
    this.tierRoles = List.copyOf(tierRoles);
    this.responderListener = responderListener;
    this.batcher = new ProbeBatcher(context, this::startProbe);
    this.relayRoundCount =
        context.getRandom().nextInt(MIN_RELAY_ROUND_COUNT, MAX_RELAY_ROUND_COUNT);
    updateMembership(membership);
  }

  /** Fails with {@link ErrorCode#UNAVAILABLE} if no candidate answers within 3.5 s. */
  @Override
  public void probe(Callback<LogPosition> callback) {
    batcher.probe(callback);
  }

  /** Returns the lineage of the latest reply: within a probe's callback, that of its result. */
  public Lineage getLineage() {
    return lineage;
  }

  /**
   * Registers a listener that runs repeatedly while a probe is unanswered for 300 ms. If it calls
   * {@link HistoryTracker#verifyHistory}, the first reply after an outage is the one from which a
   * new history is adopted, so that all processes adopt it at about the same time.
   */
  public void setOutageListener(Runnable listener) {
    outageListener = listener;
  }

  /**
   * Makes probes carry the primary's settings. {@code listener} gets their membership before the
   * probe's callers.
   */
  public void setMembershipListener(Consumer<Membership> listener) {
    membershipListener = listener;
  }

  /**
   * Returns the primary's settings in the latest probe. Requires {@link #setMembershipListener}.
   */
  public SharedSettings getPrimarySettings() {
    return primarySettings;
  }

  /** Sets the location that applies to later memberships in which this process has none. */
  public void setLocation(Location location) {
    configuredLocation = location;
  }

  public void updateMembership(Membership membership) {
    Location location = membership.findLocation(context.getNodeId(), configuredLocation);
    tiers =
        tierRoles.stream()
            .map(role -> selectTier(membership, role, location))
            .filter(tier -> !tier.isEmpty())
            .toList();
    Member first = tiers.isEmpty() ? null : tiers.get(0).get(0);
    localRelay =
        first != null && first.role() == Role.RELAY && location.containsMember(first)
            ? first
            : null;
    closeCandidates(candidate -> !membership.members().contains(candidate.link.getMember()));
    if (preferredMember == null || !membership.members().contains(preferredMember)) {
      preferredMember = first;
    }
  }

  /** Closes the connections and fails the calls in progress and all later ones. */
  public void close() {
    preferredMember = null;
    localRelay = null;
    tiers = List.of();
    closeCandidates(candidate -> true);
    failCallers(caller -> true, "the prober is closed");
  }

  /**
   * Returns {@code message}, followed by the reason if the primary has refused a probe since the
   * last one succeeded. Thread-safe.
   */
  public String appendRefusalReason(String message) {
    return message + refusalSuffix;
  }

  /** Closes the links that have sent no probe for {@code idleNanos}, unless a call is waiting. */
  void closeIdleLinks(long idleNanos) {
    long nowNanos = context.getClock().readNanos();
    if (callers.isEmpty()) {
      closeCandidates(candidate -> nowNanos - candidate.sentAtNanos >= idleNanos);
    }
  }

  @Nullable Member getPreferredMember() {
    return preferredMember;
  }

  /** Sends the calls in progress, and the next ones, to {@code member}. */
  void setPreferredMember(Member member) {
    preferredMember = member;
    if (!callers.isEmpty()) {
      getCandidate(member).sendRequestIfIdle();
    }
  }

  /**
   * Returns every origin of a role, since only one can answer, or a sample of other nodes that
   * starts in {@code location}.
   */
  private List<Member> selectTier(Membership membership, Role role, Location location) {
    List<Member> members = membership.getMembers(role);
    if (role == Role.PRIMARY_GROUP || role == Role.REPLICA || members.isEmpty()) {
      return members;
    }
    var ordered = new ArrayList<>(members);
    Collections.rotate(ordered, -context.getRandom().nextInt(members.size()));
    Optional<Member> local = ordered.stream().filter(location::containsMember).findFirst();
    if (local.isPresent()) {
      // The others are in other zones if possible, since a zone's nodes can fail together.
      ordered.sort(Comparator.comparing(location::containsMember));
      ordered.remove(local.get());
      ordered.add(0, local.get());
    }
    return List.copyOf(ordered.subList(0, Math.min(SAMPLE_SIZE, ordered.size())));
  }

  private void startProbe(Callback<LogPosition> callback) {
    Member member = preferredMember;
    if (member == null) {
      callback.onFailure(
          RequestError.of(ErrorCode.UNAVAILABLE, "no member to probe among roles=" + tierRoles));
      return;
    }
    callers.add(new Caller(nextCallId, roundCount, callback));
    getCandidate(member).sendRequest();
    if (member.role() != Role.RELAY && tiers.get(0).get(0).role() == Role.RELAY) {
      // Detects the recovery of a relay, which then takes this prober's load off the primary.
      askIdleMembers(tiers.get(0));
    } else if (localRelay != null && !member.equals(localRelay)) {
      getCandidate(localRelay).sendRequestIfIdle();
    }
    if (roundTimer == null) {
      activeTierCount = 0;
      relayAnsweredPing = false;
      roundTimer = context.scheduleRepeating(ROUND_NANOS, this::runRound);
    }
  }

  private void runRound() {
    roundCount++;
    askNextTier();
    if (!callers.isEmpty() && roundCount - callers.getFirst().firstRound() >= OUTAGE_ROUND_COUNT) {
      outageListener.run();
    }
    failCallers(
        caller -> roundCount - caller.firstRound() >= MAX_ROUND_COUNT,
        "no member answered a probe among roles=" + tierRoles);
  }

  private void askNextTier() {
    context.getMetrics().getCounter("probe_failover_rounds_total").increment();
    if (activeTierCount == 0) {
      for (List<Member> tier : tiers) {
        for (Member member : tier) {
          if (member.role() == Role.RELAY) {
            getCandidate(member).link.send(new ControlMessage.Ping(nextCallId++));
          }
        }
      }
    }
    boolean awaitsRelay =
        relayAnsweredPing && roundCount - callers.getFirst().firstRound() < relayRoundCount;
    activeTierCount = Math.min(tiers.size(), awaitsRelay ? 1 : activeTierCount + 1);
    for (List<Member> tier : tiers.subList(0, activeTierCount)) {
      askIdleMembers(tier);
    }
  }

  // Has no lambda, which every process would link at the same instant of its first failover.
  private void askIdleMembers(List<Member> tier) {
    for (Member member : tier) {
      getCandidate(member).sendRequestIfIdle();
    }
  }

  private void handleReply(Candidate source, ControlMessage.ProbeReply reply) {
    if (reply.lineage() != null) {
      lineage = reply.lineage();
    } else if (reply.position().historyId() != lineage.historyId()) {
      // A reply from another history has replaced the lineage that the request named.
      return;
    }
    if (membershipListener != null
        && reply.settings() == null
        && reply.settingsHash() != SharedSettings.NO_HASH
        && reply.settingsHash() != primarySettings.hash()) {
      // Another reply has replaced the settings that the request named.
      return;
    }
    Member member = source.link.getMember();
    long nowNanos = context.getClock().readNanos();
    List<Caller> answered = removeCallers(caller -> caller.firstCallId() <= reply.callId());
    boolean prefersLocalRelay = localRelay != null && localRelay.equals(preferredMember);
    boolean prompt =
        reply.callId() == source.lastCallId && nowNanos - source.sentAtNanos < ROUND_NANOS;
    if (!answered.isEmpty() || (member.role() == Role.RELAY && prompt && !prefersLocalRelay)) {
      preferredMember = member;
      responderListener.accept(member);
    }
    closeCandidates(candidate -> nowNanos - candidate.sentAtNanos > IDLE_LINK_NANOS);
    // A reply that answers no caller can be older than the last one that did.
    if (membershipListener != null && reply.settings() != null && !answered.isEmpty()) {
      primarySettings = reply.settings();
      membershipListener.accept(primarySettings.membership());
    }
    answered.forEach(caller -> caller.callback().onSuccess(reply.position()));
  }

  private void handleFailure(Candidate source) {
    if (!callers.isEmpty()
        && activeTierCount == 0
        && source.link.getMember().equals(preferredMember)) {
      askNextTier();
    }
  }

  private void failCallers(Predicate<Caller> condition, String detail) {
    for (Caller caller : removeCallers(condition)) {
      caller.callback().onFailure(RequestError.of(ErrorCode.UNAVAILABLE, detail));
    }
  }

  private List<Caller> removeCallers(Predicate<Caller> condition) {
    var removed = new ArrayList<Caller>();
    while (!callers.isEmpty() && condition.test(callers.getFirst())) {
      removed.add(callers.removeFirst());
    }
    if (callers.isEmpty() && roundTimer != null) {
      roundTimer.cancel();
      roundTimer = null;
    }
    return removed;
  }

  private Candidate getCandidate(Member member) {
    return candidates.computeIfAbsent(member, Candidate::new);
  }

  private void closeCandidates(Predicate<Candidate> condition) {
    for (Iterator<Candidate> iterator = candidates.values().iterator(); iterator.hasNext(); ) {
      Candidate candidate = iterator.next();
      if (condition.test(candidate)) {
        candidate.link.close();
        iterator.remove();
      }
    }
  }

  private final class Candidate implements ConnectionHandler {
    private final PeerLink link;
    private boolean awaitingReply;
    private long silentSinceNanos;
    private long sentAtNanos;
    private long lastCallId;

    Candidate(Member member) {
      link = new PeerLink(context, member, this);
    }

    void sendRequestIfIdle() {
      if (!awaitingReply || context.getClock().readNanos() - sentAtNanos >= RESEND_NANOS) {
        sendRequest();
      }
    }

    void sendRequest() {
      sentAtNanos = context.getClock().readNanos();
      if (!awaitingReply) {
        awaitingReply = true;
        silentSinceNanos = sentAtNanos;
      } else if (link.isOpen() && sentAtNanos - silentSinceNanos > RECONNECT_NANOS) {
        // After a partition, a new connection works long before TCP retransmits on the old one.
        link.reconnect();
      }
      lastCallId = nextCallId++;
      long knownSettingsHash =
          membershipListener == null ? SharedSettings.NO_HASH : primarySettings.hash();
      link.send(
          new ControlMessage.ProbeRequest(lastCallId, lineage.historyId(), knownSettingsHash));
    }

    @Override
    public void onOpen(Connection connection) {
      // A request that was sent between two connection attempts has been discarded.
      awaitingReply = false;
    }

    @Override
    public void onMessage(Connection connection, Message message) {
      if (message instanceof ControlMessage.Pong) {
        relayAnsweredPing = true;
        return;
      }
      if (message instanceof ControlMessage.NodeStarted) {
        if (!callers.isEmpty()) {
          sendRequestIfIdle();
        }
        return;
      }
      awaitingReply = false;
      if (message instanceof ControlMessage.ProbeReply reply) {
        refusalSuffix = "";
        handleReply(this, reply);
      } else {
        if (message instanceof ControlMessage.Failure failure
            && link.getMember().id().equals(failure.error().primaryId())) {
          refusalSuffix = ": " + failure.error().detail();
        }
        handleFailure(this);
      }
    }

    @Override
    public void onClose(Connection connection) {
      awaitingReply = false;
      handleFailure(this);
    }
  }
}
