package dev.fencecache.gateway.shared;

import dev.fencecache.client.exception.FenceCacheException;
import dev.fencecache.client.exception.FreshnessUnprovenException;
import dev.fencecache.client.exception.HistoryChangedException;
import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.cluster.Region;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.message.Message;
import dev.fencecache.core.runtime.ClockReading;
import dev.fencecache.core.runtime.Connection;
import dev.fencecache.core.runtime.ConnectionHandler;
import dev.fencecache.core.runtime.NodeContext;
import dev.fencecache.gateway.command.ClusterClient;
import dev.fencecache.gateway.shared.GatewayMessage.KeyFloor;
import dev.fencecache.gateway.shared.GatewayMessage.SettlementReply;
import dev.fencecache.gateway.shared.GatewayMessage.SettlementRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Makes the sessions of a cluster's gateways one session. No gateway replies with a state until it
 * is settled: each other gateway has raised its floor to it, or lacks a lease and therefore probes
 * before it reads. A gateway that is no member asks one to settle the state. A state that is 5 s
 * old needs neither. docs/correctness-calls.md has the proof. Confined to the event loop, except
 * {@link #findLeasedPublisher}.
 */
public final class SharedSession implements ConnectionHandler {
  private static final long TICK_NANOS = Duration.ofMillis(100).toNanos();
  private static final Duration SETTLEMENT_TIMEOUT = Duration.ofSeconds(3);
  private static final int MAX_LEAVE_TICK_COUNT = 20;

  /** A reply that waits until the states of {@code request} are settled. */
  private record PendingReply(
      SettlementRequest request,
      long createdAtNanos,
      Runnable sender,
      Consumer<FenceCacheException> failureHandler) {}

  /**
   * The gateway is a member with every lease until {@code expiry}. No later event shortens that: a
   * new peer's implicit lease lasts as long as the membership, and a request limits a lease only to
   * {@link FloorSubscription#LEASE_NANOS} from its own time.
   */
  private record LeaseSnapshot(long historyId, ClockReading expiry, FloorPublisher publisher) {}

  private final NodeContext context;
  private final ClusterClient client;
  private final SessionFloors floors;
  private final Member self;
  private final GatewayMembershipManager membership;
  private final SettlementRequester requester;
  private final Map<Long, PendingReply> pendingRepliesByCallId = new LinkedHashMap<>();
  private long lastCallId;
  private @Nullable LeaseEpoch term;
  private volatile @Nullable LeaseSnapshot leaseSnapshot;
  private boolean releaseScheduled;

  // For gauges, which other threads read.
  private volatile int rosterSize;
  private volatile int missingLeaseCount;

  /**
   * {@code client} and {@code floors} must use the same session.
   *
   * @param socketId see {@link GatewayIdentity#createSocketId}
   */
  public SharedSession(
      NodeContext context,
      ClusterClient client,
      SessionFloors floors,
      Region region,
      Member member,
      String socketId) {
    this.context = context;
    this.client = client;
    this.floors = floors;
    this.self = GatewayIdentity.addSocketId(member, socketId);
    this.membership =
        new GatewayMembershipManager(
            context, client, region.getRosterKey(), self, new TermListener());
    this.requester = new SettlementRequester(context, this::sendSettledReply);
    context.getMetrics().registerGauge("gateway_roster_size", () -> rosterSize);
    context.getMetrics().registerGauge("gateway_missing_leases", () -> missingLeaseCount);
  }

  /**
   * Joins the roster. This process must already listen on its socket, which shows that every
   * earlier process with that socket id has ended.
   */
  public void start() {
    context.scheduleRepeating(TICK_NANOS, this::handleTick);
    membership.pollRoster();
  }

  /** Returns whether replies wait for no more than a round trip to the other gateways. */
  public boolean isReady() {
    LeaseEpoch current = findMemberTerm(readClocks());
    return current != null && !current.publisher.hasDisconnectedHolder();
  }

  /**
   * Stops replying and leaves the roster. Runs {@code listener} once no gateway needs a lease from
   * this one, or after 2 s.
   */
  public void leaveRoster(Runnable listener) {
    leaseSnapshot = null;
    membership.leaveRoster();
    awaitDeparture(MAX_LEAVE_TICK_COUNT, listener);
  }

  @Override
  public void onMessage(Connection connection, Message message) {
    if (message instanceof SettlementRequest request) {
      serveSettlement(connection, request);
    } else if (term == null) {
      connection.close();
    } else {
      term.publisher.onMessage(connection, message);
    }
  }

  @Override
  public void onClose(Connection connection) {
    if (term != null) {
      term.publisher.onClose(connection);
    }
  }

  /** Returns the term if the session's floors cover every reply of every gateway, else null. */
  @Nullable LeaseEpoch findLeasedTerm() {
    ClockReading now = readClocks();
    return membership.isLeasedMember(now) ? findCurrentTerm() : null;
  }

  /** Like {@link #findLeasedTerm}, by what the latest tick has shown. Thread-safe. */
  @Nullable FloorPublisher findLeasedPublisher(long historyId) {
    LeaseSnapshot snapshot = leaseSnapshot;
    return snapshot != null
            && snapshot.expiry().isAfter(readClocks())
            && snapshot.historyId() == historyId
        ? snapshot.publisher()
        : null;
  }

  /** Returns whether the gateway may reply now with a state of {@code key}. */
  boolean trySettle(Key key, long historyId, long position) {
    LeaseEpoch current = findMemberTerm(readClocks());
    if (current == null) {
      return membership.hasExpiredPosition(historyId, position);
    }
    return historyId == current.getRoster().historyId()
        && current.publisher.trySettle(key.getHash(), position);
  }

  /**
   * Runs {@code sender} once the gateway may reply with the states of the keys with {@code
   * keyHashes}, or of all keys if that is null.
   */
  void settleStates(
      long @Nullable [] keyHashes,
      LogPosition position,
      Runnable sender,
      Consumer<FenceCacheException> failureHandler) {
    var request = new SettlementRequest(++lastCallId, keyHashes, position);
    pendingRepliesByCallId.put(
        request.callId(),
        new PendingReply(request, context.getClock().readNanos(), sender, failureHandler));
    if (findMemberTerm(readClocks()) == null) {
      requester.sendRequest(request);
    }
    if (term != null && term.publisher.canPublish() && !releaseScheduled) {
      releaseScheduled = true;
      context.execute(
          () -> {
            releaseScheduled = false;
            releaseReplies();
          });
    }
  }

  /** Treats the request's states like those of this gateway's own reply. */
  private void serveSettlement(Connection connection, SettlementRequest request) {
    LogPosition position = client.getLineage().translatePosition(request.position());
    if (position == null || findMemberTerm(readClocks()) == null) {
      connection.close();
      return;
    }
    long[] keyHashes = request.keyHashes();
    if (keyHashes == null) {
      floors.raiseBaseFloor(position);
    } else {
      for (long keyHash : keyHashes) {
        floors.raiseKeyFloor(keyHash, position);
      }
    }
    settleStates(
        keyHashes,
        position,
        () -> connection.send(new SettlementReply(request.callId())),
        _ -> connection.close());
  }

  private void sendSettledReply(long callId) {
    PendingReply reply = pendingRepliesByCallId.remove(callId);
    if (reply != null) {
      reply.sender().run();
    }
  }

  private void handleTick() {
    membership.pollRoster();
    ClockReading now = readClocks();
    rosterSize = term == null ? 0 : term.getRoster().entries().size();
    missingLeaseCount = term == null ? 0 : term.countMissingLeases(now);
    if (term != null) {
      term.maintainLeases(now);
    }
    updateLeaseSnapshot(now);
    requester.maintainConnection(findMemberTerm(now) == null ? membership.listPeers() : List.of());
    releaseReplies();
  }

  private void updateLeaseSnapshot(ClockReading now) {
    LeaseEpoch current = findLeasedTerm();
    leaseSnapshot =
        current == null
            ? null
            : new LeaseSnapshot(
                current.getRoster().historyId(),
                current.findEarliestExpiry(
                    membership.getExpiry().limitTo(now.plusNanos(FloorSubscription.LEASE_NANOS))),
                current.publisher);
  }

  /** Sends or fails the replies that need not wait, and publishes the floors of the others. */
  private void releaseReplies() {
    ClockReading now = readClocks();
    LeaseEpoch current = findMemberTerm(now);
    var keyFloors = new LinkedHashSet<KeyFloor>();
    long baseFloor = 0;
    var completions = new ArrayList<Runnable>();
    for (var replies = pendingRepliesByCallId.values().iterator(); replies.hasNext(); ) {
      PendingReply reply = replies.next();
      SettlementRequest request = reply.request();
      long position = request.position().position();
      long[] keyHashes = request.keyHashes();
      if (!client.getLineage().containsPosition(request.position())) {
        var error =
            new HistoryChangedException(
                "the database started history_id=" + client.getLineage().historyId());
        completions.add(() -> reply.failureHandler().accept(error));
      } else if (current == null
          ? membership.hasExpiredPosition(request.position().historyId(), position)
          : current.publisher.trySettleKeys(keyHashes, position)) {
        completions.add(reply.sender());
      } else if (now.nanos() - reply.createdAtNanos() > SETTLEMENT_TIMEOUT.toNanos()) {
        completions.add(() -> reply.failureHandler().accept(createTimeoutError(current != null)));
      } else {
        if (current == null) {
          requester.sendRequest(request);
        } else if (keyHashes == null) {
          baseFloor = Math.max(baseFloor, position);
        } else if (keyFloors.size() + keyHashes.length <= GatewayMessage.MAX_KEY_FLOOR_COUNT) {
          for (long keyHash : keyHashes) {
            keyFloors.add(new KeyFloor(keyHash, position));
          }
        }
        continue;
      }
      replies.remove();
    }
    if (current != null
        && current.publisher.canPublish()
        && (baseFloor > 0 || !keyFloors.isEmpty())) {
      current.publisher.publishFloors(baseFloor, List.copyOf(keyFloors));
    }
    completions.forEach(Runnable::run);
  }

  private FenceCacheException createTimeoutError(boolean member) {
    return new FreshnessUnprovenException(
        "exceeded timeout_ms="
            + SETTLEMENT_TIMEOUT.toMillis()
            + (member
                ? ": another gateway has not acknowledged the floor"
                : ": the gateway roster does not confirm this gateway, and no member has answered; last_error="
                    + membership.getLastError()));
  }

  private void awaitDeparture(int remainingTickCount, Runnable listener) {
    boolean needed =
        membership.isListedWithOthers() || (term != null && term.publisher.hasConnectedHolder());
    if (needed && remainingTickCount > 0) {
      context.schedule(TICK_NANOS, () -> awaitDeparture(remainingTickCount - 1, listener));
    } else {
      listener.run();
    }
  }

  private @Nullable LeaseEpoch findMemberTerm(ClockReading now) {
    return membership.isMember(now) ? findCurrentTerm() : null;
  }

  private @Nullable LeaseEpoch findCurrentTerm() {
    return term != null && term.getRoster().historyId() == client.getLineage().historyId()
        ? term
        : null;
  }

  private ClockReading readClocks() {
    return ClockReading.of(context.getClock());
  }

  private final class TermListener implements GatewayMembershipManager.Listener {
    @Override
    public void onTermStart(
        GatewayMembership previousRoster, GatewayMembership roster, long position) {
      var publisher =
          new FloorPublisher(
              context,
              self.id(),
              roster,
              position,
              membership.getExpiredPosition(),
              SharedSession.this::releaseReplies);
      term = new LeaseEpoch(context, floors, self, publisher, previousRoster, roster);
    }

    @Override
    public void onRoster(GatewayMembership roster, long position, ClockReading previousExpiry) {
      if (term != null) {
        term.adoptRoster(roster, position, previousExpiry);
      }
    }

    @Override
    public void onTermEnd() {
      leaseSnapshot = null;
      if (term != null) {
        term.close();
        term = null;
      }
    }

    @Override
    public boolean hasAllLeases(ClockReading now) {
      return term != null && term.countMissingLeases(now) == 0;
    }

    @Override
    public boolean tryExcludeHolder(Member gateway) {
      return term != null && term.publisher.tryExcludeHolder(gateway, term.getRoster().version());
    }

    @Override
    public List<Member> takeSilentGateways() {
      return term == null ? List.of() : term.takeSilentGateways();
    }
  }
}
