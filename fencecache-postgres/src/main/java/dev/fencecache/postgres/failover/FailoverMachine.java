package dev.fencecache.postgres.failover;

import dev.fencecache.core.runtime.Clock;
import dev.fencecache.postgres.failover.Observation.Failure;
import dev.fencecache.postgres.failover.Observation.Reply;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether an origin serves its instance as the primary. It does no I/O.
 *
 * <p>The promises rest on the assumption that at most one server accepts changes to the cached
 * tables. So a writable server is the primary unless another one visibly contradicts that, and a
 * server that is down or silent never causes a refusal.
 *
 * <pre>
 * any state    -&gt; DISCONNECTED  a statement fails
 * DISCONNECTED -&gt; STANDBY       the server is in recovery, or is a reader beside an endpoint
 * DISCONNECTED, STANDBY
 *              -&gt; REFUSING      it is writable, and unconfirmed, unpromotable or removed
 *              -&gt; CHECKING      it is writable; its rounds begin
 * CHECKING     -&gt; PRIMARY       a round has succeeded, and recent polls contradict nothing
 *              -&gt; REFUSING      a poll shows a second primary, a successor or a moved endpoint,
 *                               or a round shows that the server is read-only
 * PRIMARY, REFUSING
 *              -&gt; each other, or CHECKING, as polls arrive and age
 * </pre>
 *
 * <p>Confined to the event loop.
 */
public final class FailoverMachine {
  /** The time for which a probe is used leaves this much of the staleness bound. */
  static final Duration ENDPOINT_LEASE = Duration.ofMillis(300);

  /** Exceeds a poll's interval and two timeouts, so only a pause of this process reaches it. */
  static final Duration MAX_OBSERVATION_AGE = Duration.ofMillis(2500);

  /**
   * Commits wait this long for the proof that a new WAL sender is a listed standby's, and are then
   * refused until it succeeds. No promise depends on this value.
   */
  static final Duration ATTRIBUTION_TIMEOUT = Duration.ofSeconds(2);

  /** What the origin does with a call. */
  public enum State {
    /** Fails it, and reconnects. */
    DISCONNECTED,
    /** Serves only row reads. */
    STANDBY,
    /** Delays it until the next round or observation. */
    CHECKING,
    /** Serves it. */
    PRIMARY,
    /** Fails it with a {@link Problem}. */
    REFUSING
  }

  /**
   * A state and its reason.
   *
   * @param detail names the servers that {@code problem} concerns
   */
  public record Decision(State state, @Nullable Problem problem, String detail) {
    private static final Decision STANDBY = new Decision(State.STANDBY, null, "");
    private static final Decision CHECKING = new Decision(State.CHECKING, null, "");
    private static final Decision PRIMARY = new Decision(State.PRIMARY, null, "");

    public static Decision ofRefusal(Problem problem, String detail) {
      return new Decision(State.REFUSING, problem, detail);
    }

    public String describeProblem() {
      return problem == null ? "state=" + state : problem.getDescription() + " (" + detail + ")";
    }
  }

  private final Instance instance;
  private final Observations observations;
  private final boolean allowsAsynchronousStandbys;
  private final Clock clock;

  /** The decision for every call, or null while the server is writable and its rounds run. */
  private @Nullable Decision fixedDecision = new Decision(State.DISCONNECTED, null, "");

  /** As of the last round; null before the first since the server was found writable. */
  private @Nullable PrimaryStatus primary;

  private long firstRoundNanos;

  public FailoverMachine(
      Instance instance,
      Observations observations,
      @Nullable AsynchronousStandbys asynchronousStandbys,
      Clock clock) {
    this.instance = instance;
    this.observations = observations;
    this.allowsAsynchronousStandbys = asynchronousStandbys != null;
    this.clock = clock;
  }

  /** Handles the answer to a query of the instance's role. */
  public void onRole(boolean isStandby, boolean needsConfirmation) {
    primary = null;
    if (isStandby || instance.kind().isReader()) {
      fixedDecision = Decision.STANDBY;
    } else if (!instance.isPromotable()) {
      fixedDecision = Decision.ofRefusal(Problem.UNPROMOTABLE, describeInstance(instance));
    } else if (needsConfirmation) {
      fixedDecision = Decision.ofRefusal(Problem.UNCONFIRMED, describeInstance(instance));
    } else {
      fixedDecision = null;
    }
  }

  /** Handles a successful round. One that was in flight at a failure changes nothing. */
  public void onRound(PrimaryStatus status) {
    if (isWritable()) {
      if (primary == null || !primary.startTime().equals(status.startTime())) {
        firstRoundNanos = clock.readNanos();
      }
      primary = status;
      observations.recordTerm(instance.nodeId(), status.term());
    }
  }

  public void onFailure(String detail) {
    primary = null;
    fixedDecision =
        new Decision(
            State.DISCONNECTED, Problem.UNREACHABLE, describeInstance(instance) + ": " + detail);
  }

  /** Returns whether the origin runs rounds on the server. */
  public boolean isWritable() {
    return fixedDecision == null && observations.isListed(instance);
  }

  /** Returns the result of the last round, or null unless {@link #isWritable}. */
  public @Nullable PrimaryStatus findPrimaryStatus() {
    return primary;
  }

  /** Returns the state to publish, for which any poll since the first round is recent enough. */
  public Decision decideState() {
    return decideProbe(firstRoundNanos);
  }

  /** Decides a probe whose round ended at {@code calledAtNanos}. */
  public Decision decideProbe(long calledAtNanos) {
    if (fixedDecision != null) {
      return fixedDecision;
    } else if (!observations.isListed(instance)) {
      return Decision.ofRefusal(Problem.OUTDATED_FILE, describeInstance(instance) + " was removed");
    } else if (primary == null) {
      return Decision.CHECKING;
    } else if (primary.isReadOnly()) {
      return Decision.ofRefusal(Problem.READ_ONLY, describeInstance(instance));
    }
    Decision decision = Decision.PRIMARY;
    for (Instance other : observations.getInstances()) {
      Decision otherDecision = checkOtherInstance(primary, other, calledAtNanos);
      if (otherDecision.state == State.REFUSING) {
        return otherDecision;
      } else if (otherDecision.state == State.CHECKING) {
        decision = otherDecision;
      }
    }
    Successor successor = observations.findSuccessor(primary);
    if (successor != null) {
      return Decision.ofRefusal(
          Problem.REPLACED,
          describeInstance(instance)
              + " was replaced by the server of node_id="
              + successor.nodeId());
    }
    return decision.state == State.PRIMARY && hasEndpoint()
        ? checkEndpoint(primary, calledAtNanos)
        : decision;
  }

  /**
   * Decides whether a commit may start, or be acknowledged.
   *
   * @param isSynchronous whether {@code synchronous_standby_names} will confirm it, or has
   */
  public Decision decideCommit(long calledAtNanos, boolean isSynchronous) {
    Decision decision = decideProbe(calledAtNanos);
    return decision.state != State.PRIMARY || (isSynchronous && !isReplicationHidden())
        ? decision
        : checkAsynchronousCommit(calledAtNanos);
  }

  /** Returns whether commits depend on a {@link SenderAttribution} that needs new WAL. */
  public boolean needsWal() {
    return primary != null
        && !primary.hasSynchronousStandbys()
        && !allowsAsynchronousStandbys
        && findPromotableStandby() == null
        && listUpstreams().stream()
            .map(observations::getAttribution)
            .anyMatch(SenderAttribution::needsMessages);
  }

  /** Returns the problems of a server in the state {@code PRIMARY}, with their details. */
  public Map<Problem, String> listWarnings() {
    var warnings = new EnumMap<Problem, String>(Problem.class);
    if (primary == null) {
      return warnings;
    }
    if (!primary.hasSynchronousStandbys() || isReplicationHidden()) {
      Decision decision = checkAsynchronousCommit(firstRoundNanos);
      if (decision.problem != null) {
        warnings.put(decision.problem, decision.detail);
      }
    }
    if (primary.mode() == null
        && (hasEndpoint() || observations.getInstances().size() > 1 || hasStreamingStandby())) {
      warnings.put(Problem.FAILOVER_MODE_MISSING, describeInstance(instance));
    }
    return warnings;
  }

  private boolean hasEndpoint() {
    return instance.kind() == Instance.Kind.WRITER_ENDPOINT;
  }

  private Decision checkOtherInstance(PrimaryStatus own, Instance other, long calledAtNanos) {
    if (other.equals(instance) || !other.isPromotable()) {
      return Decision.PRIMARY;
    }
    Observation observation = observations.findObservation(other.nodeId());
    if (observation instanceof Reply reply && contradictsPrimary(own, reply.status())) {
      return Decision.ofRefusal(
          reply.status().isStandby() ? Problem.LATER_TIMELINE : Problem.SECOND_PRIMARY,
          "%s is on timeline=%d, and %s on timeline=%d"
              .formatted(
                  describeInstance(instance),
                  own.timeline(),
                  describeInstance(other),
                  reply.status().timeline()));
    }
    return isRecent(observation, MAX_OBSERVATION_AGE, calledAtNanos)
        ? Decision.PRIMARY
        : Decision.CHECKING;
  }

  private boolean contradictsPrimary(PrimaryStatus own, ServerStatus other) {
    if (other.isStandby()) {
      // A failover tool can abandon a timeline, and rewinds its server later.
      return own.mode() != FailoverMode.FENCED && other.hasLaterTimeline(own);
    } else if (hasEndpoint()) {
      // The platform may leave the old primary running.
      return other.hasLaterTimeline(own);
    } else if (other.systemId() != own.systemId()) {
      return other.isInstalled();
    }
    // A timeline alone does not show the primary, because a failover can be reverted.
    boolean isOverruled = !own.confirmationTime().isEmpty() && other.timeline() < own.timeline();
    return !other.startTime().equals(own.startTime()) && !isOverruled;
  }

  /**
   * An open connection stays with its server when an endpoint moves, so its polls open new ones.
   */
  private Decision checkEndpoint(PrimaryStatus own, long calledAtNanos) {
    Observation observation = observations.findObservation(instance.nodeId());
    if (observation instanceof Reply reply && reply.status().startTime().equals(own.startTime())) {
      return isRecent(observation, ENDPOINT_LEASE, calledAtNanos)
          ? Decision.PRIMARY
          : Decision.CHECKING;
    } else if (observation == null || !isStartedAfter(observation, calledAtNanos)) {
      return Decision.CHECKING;
    }
    return Decision.ofRefusal(
        Problem.ENDPOINT_UNVERIFIED,
        describeInstance(instance)
            + (observation instanceof Failure failure
                ? ": " + failure.detail()
                : " leads to another server"));
  }

  private Decision checkAsynchronousCommit(long calledAtNanos) {
    if (allowsAsynchronousStandbys) {
      return Decision.PRIMARY;
    } else if (primary != null && primary.hasSynchronousStandbys() && isReplicationHidden()) {
      return Decision.ofRefusal(Problem.REPLICATION_HIDDEN, describeInstance(instance));
    }
    String promotableStandby = findPromotableStandby();
    if (promotableStandby != null) {
      return Decision.ofRefusal(Problem.ASYNCHRONOUS_STANDBY, promotableStandby);
    }
    Observation own = observations.findObservation(instance.nodeId());
    if (!isRecent(own, MAX_OBSERVATION_AGE, calledAtNanos)) {
      return Decision.CHECKING;
    }
    Decision decision = Decision.PRIMARY;
    for (Instance upstream : listUpstreams()) {
      SenderAttribution senders = observations.getAttribution(upstream);
      if (!senders.hasUnattributedSender()) {
        continue;
      } else if (clock.readNanos() - Math.max(senders.getUnattributedSinceNanos(), firstRoundNanos)
          > ATTRIBUTION_TIMEOUT.toNanos()) {
        return Decision.ofRefusal(
            isReplicationHidden() ? Problem.REPLICATION_HIDDEN : Problem.ASYNCHRONOUS_STANDBY,
            "an unlisted standby streams from "
                + describeInstance(upstream)
                + ", or a listed one is silent or has another address in primary_conninfo");
      }
      decision = Decision.CHECKING;
    }
    return decision.state == State.PRIMARY ? checkSendersOfRound(own, calledAtNanos) : decision;
  }

  /** Describes a listed standby that may be promoted, or returns null. */
  private @Nullable String findPromotableStandby() {
    for (Instance other : observations.getInstances()) {
      if (!other.equals(instance) && other.isPromotable()) {
        return describeInstance(other) + " is promotable";
      }
    }
    List<String> addedIds = observations.listAddedIds();
    return addedIds.isEmpty()
        ? null
        : "node_id=%s may be promotable, and the configuration file lacks it"
            .formatted(addedIds.getFirst());
  }

  /**
   * Only polls attribute senders, and they can fail while rounds succeed. So unless the last round
   * has listed the senders and each is attributed, a poll that follows the call must succeed.
   */
  private Decision checkSendersOfRound(@Nullable Observation own, long calledAtNanos) {
    if (primary != null
        && !primary.hasSynchronousStandbys()
        && observations.getAttribution(instance).areAttributed(primary.senderIds())) {
      return Decision.PRIMARY;
    } else if (own == null || !isStartedAfter(own, calledAtNanos)) {
      return Decision.CHECKING;
    }
    return own instanceof Failure failure
        ? Decision.ofRefusal(
            Problem.ASYNCHRONOUS_STANDBY,
            "an unlisted standby may stream from %s, whose poll failed: %s"
                .formatted(describeInstance(instance), failure.detail()))
        : Decision.PRIMARY;
  }

  /** Returns this instance and the standbys that can pass on its WAL. */
  private List<Instance> listUpstreams() {
    return observations.getInstances().stream()
        .filter(listed -> listed.equals(instance) || observations.canReceiveWal(listed))
        .toList();
  }

  private boolean isReplicationHidden() {
    ServerStatus own = observations.findLastStatus(instance.nodeId());
    return own != null && !own.streams().isVisible();
  }

  private boolean hasStreamingStandby() {
    ServerStatus own = observations.findLastStatus(instance.nodeId());
    return own != null && own.getStandbyCount() > 0;
  }

  private boolean isRecent(@Nullable Observation observation, Duration maxAge, long calledAtNanos) {
    return observation != null
        && (isStartedAfter(observation, calledAtNanos)
            || !observation.startedAt().isOlderThan(maxAge, clock));
  }

  private static boolean isStartedAfter(Observation observation, long nanos) {
    return observation.startedAt().nanos() - nanos >= 0;
  }

  private static String describeInstance(Instance described) {
    return "node_id=" + described.nodeId() + " at " + described.url();
  }
}
