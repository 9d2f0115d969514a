package dev.fencecache.gateway.shared;

import dev.fencecache.client.engine.freshness.FreshAnswer;
import dev.fencecache.client.engine.freshness.ReadRequirement;
import dev.fencecache.client.exception.FenceCacheException;
import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.codec.MalformedMessageException;
import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.Lineage;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.data.Receipt;
import dev.fencecache.core.data.RequestId;
import dev.fencecache.core.data.TransactionRequest;
import dev.fencecache.core.runtime.ClockReading;
import dev.fencecache.core.runtime.NodeContext;
import dev.fencecache.gateway.command.Callbacks;
import dev.fencecache.gateway.command.ClusterClient;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Follows the {@link GatewayMembership}, keeps this gateway in it, and evicts gateways that are
 * gone.
 *
 * <p>A gateway is a member while it has an answer that lists it without a suspicion, and that is
 * proven less than 0.9 s old, or less than 4.5 s old if it holds a lease from every other listed
 * gateway. One that has been suspected for 1 s and has no lease from this gateway is therefore no
 * member. A gateway that can reach the database clears the suspicion sooner. Confined to the event
 * loop.
 */
final class GatewayMembershipManager {
  /** Longer than any membership that rests on a roster version which has been replaced by now. */
  static final long EXPIRY_WAIT_NANOS = ReadRequirement.MAX_STALENESS_NANOS;

  private static final long DURATION_NANOS = ReadRequirement.DEFAULT.getMaxSampleAgeNanos();

  private static final long EVICTION_WAIT_NANOS = Duration.ofSeconds(1).toNanos();

  /** A membership without leases ends this much earlier. */
  private static final long UNLEASED_MARGIN_NANOS = DURATION_NANOS - EVICTION_WAIT_NANOS / 10 * 9;

  /** With less than this left, the caches lag, and the row is read from the primary. */
  private static final long MIN_REMAINING_NANOS = Duration.ofMillis(3500).toNanos();

  private static final ReadRequirement PRIMARY_READ =
      new ReadRequirement(ReadRequirement.MAX_STALENESS_NANOS, /* primaryOnly= */ true, 0, null);

  /**
   * Receives the changes of the roster. A term lasts while the gateway is listed in one history.
   */
  interface Listener {
    /** {@code position} is a recent one of the roster's history. */
    void onTermStart(GatewayMembership previousRoster, GatewayMembership roster, long position);

    /**
     * Receives each version that a term adopts, including its first.
     *
     * @param position at or after the version's write
     * @param previousExpiry the end of the membership that earlier versions of this term prove
     */
    void onRoster(GatewayMembership roster, long position, ClockReading previousExpiry);

    void onTermEnd();

    /** Returns the gateways to suspect now. */
    List<Member> takeSilentGateways();

    boolean hasAllLeases(ClockReading now);

    /**
     * Returns whether {@code gateway} has no lease from this one, and if so grants it none until
     * its roster is later than the present one.
     */
    boolean tryExcludeHolder(Member gateway);
  }

  private final NodeContext context;
  private final ClusterClient client;
  private final Key rowKey;
  private final Member self;
  private final Listener listener;
  private final Map<Long, Long> suspicionSeenAtNanos = new HashMap<>();
  private GatewayMembership roster = GatewayMembership.UNKNOWN;
  private GatewayMembership lastTermRoster = GatewayMembership.UNKNOWN;
  private ExpiredPosition expiredPosition = new ExpiredPosition();
  private ClockReading expiry;
  private long committedHistoryId = LogPosition.NO_HISTORY;
  private @Nullable LogPosition lastTermStart;
  private String lastError = "none";
  private boolean inTerm;
  private boolean leaving;
  private boolean readPending;
  private boolean commitPending;

  GatewayMembershipManager(
      NodeContext context, ClusterClient client, Key rowKey, Member self, Listener listener) {
    this.context = context;
    this.client = client;
    this.rowKey = rowKey;
    this.self = self;
    this.listener = listener;
    this.expiry = ClockReading.of(context.getClock());
  }

  boolean isMember(ClockReading now) {
    return isListedAt(now.plusNanos(UNLEASED_MARGIN_NANOS)) || isLeasedMember(now);
  }

  ClockReading getExpiry() {
    return expiry;
  }

  boolean isLeasedMember(ClockReading now) {
    return isListedAt(now) && listener.hasAllLeases(now);
  }

  /** Returns whether an answer for the roster had reached {@code position} over 5 s ago. */
  boolean hasExpiredPosition(long historyId, long position) {
    return historyId == roster.historyId() && position <= expiredPosition.getPosition();
  }

  /** Returns the position in the roster's history, which another instance has for the next one. */
  ExpiredPosition getExpiredPosition() {
    return expiredPosition;
  }

  /** Returns why the latest read or commit of the roster failed. */
  String getLastError() {
    return lastError;
  }

  /** Ends the membership at once, and removes the gateway's entry unless it is the only one. */
  void leaveRoster() {
    leaving = true;
    pollRoster();
  }

  /** Returns the other gateways of the latest roster. */
  List<Member> listPeers() {
    return roster.listPeers(self);
  }

  /** Returns whether other gateways need a lease from this one, as far as it knows. */
  boolean isListedWithOthers() {
    return roster.hasGateway(self) && roster.entries().size() > 1;
  }

  /** Reads the row, and then commits any change that it needs. */
  void pollRoster() {
    if (readPending) {
      return;
    }
    readPending = true;
    ClockReading startedAt = ClockReading.of(context.getClock());
    client.read(
        rowKey,
        isListedAt(startedAt.plusNanos(MIN_REMAINING_NANOS)) && listener.hasAllLeases(startedAt)
            ? ReadRequirement.DEFAULT
            : PRIMARY_READ,
        Callbacks.ofRead(
            answer -> {
              readPending = false;
              handleAnswer(answer, startedAt);
            },
            error -> {
              readPending = false;
              lastError = String.valueOf(error.getMessage());
            }));
  }

  private boolean isListedAt(ClockReading time) {
    return inTerm && !leaving && expiry.isAfter(time);
  }

  private void handleAnswer(FreshAnswer fresh, ClockReading startedAt) {
    Answer answer = fresh.getAnswer();
    GatewayMembership previous = roster;
    boolean changed =
        answer.historyId() != previous.historyId() || answer.version() != previous.version();
    try {
      roster = changed ? GatewayMembership.decodeAnswer(answer) : previous;
    } catch (MalformedMessageException e) {
      lastError = "key=" + rowKey + " is malformed: " + e.getMessage();
      return;
    }
    if (roster.historyId() != previous.historyId()) {
      Lineage lineage = client.getLineage();
      expiredPosition =
          lineage.historyId() == roster.historyId()
              ? expiredPosition.copyThroughFork(previous.historyId(), lineage)
              : new ExpiredPosition();
    }
    expiredPosition.addSample(context.getClock().readNanos(), answer.validThrough());
    if (inTerm && (roster.historyId() != previous.historyId() || !roster.hasGateway(self))) {
      inTerm = false;
      // A gateway that replies no more can keep granting leases until the others see that it left.
      if (!leaving) {
        listener.onTermEnd();
      }
    }
    if (!inTerm && canStartTerm()) {
      inTerm = true;
      changed = true;
      lastTermStart = new LogPosition(answer.historyId(), answer.validFrom());
      expiry = startedAt;
      suspicionSeenAtNanos.clear();
      listener.onTermStart(lastTermRoster, roster, answer.validThrough());
    }
    if (inTerm && changed) {
      lastTermRoster = roster;
      listener.onRoster(roster, answer.validFrom(), expiry);
    }
    if (roster.hasUnsuspectedGateway(self)) {
      expiry = expiry.extendTo(startedAt.plusNanos(DURATION_NANOS - fresh.getAgeNanos()));
    }
    if (!commitPending) {
      commitChanges();
    }
  }

  /**
   * An earlier process at this address can have a removal in flight, unless the entry is the only
   * one. This process's own commit makes that removal conflict, as does the roster of its previous
   * term in any history that has kept it.
   */
  private boolean canStartTerm() {
    return !leaving
        && roster.hasUnsuspectedGateway(self)
        && (committedHistoryId == roster.historyId()
            || !isListedWithOthers()
            || (lastTermStart != null
                && client.getLineage().historyId() == roster.historyId()
                && client.getLineage().containsPosition(lastTermStart)));
  }

  private void commitChanges() {
    var entries = new LinkedHashMap<>(roster.entries());
    if (!leaving) {
      entries.put(self, GatewayMembership.NOT_SUSPECTED);
      evictSuspects(entries);
      for (Member gateway : listener.takeSilentGateways()) {
        entries.replace(gateway, GatewayMembership.NOT_SUSPECTED, roster.version());
      }
    } else if (isListedWithOthers()) {
      entries.remove(self);
    }
    if (entries.equals(roster.entries()) && (inTerm || leaving)) {
      return;
    }
    commitPending = true;
    var requestId = new RequestId(context.getRandom().nextLong(), context.getRandom().nextLong());
    client.commit(
        new TransactionRequest(requestId, List.of(roster.createReplacement(rowKey, entries))),
        Callbacks.of(this::handleReceipt, this::handleCommitFailure));
  }

  private void evictSuspects(Map<Member, Long> entries) {
    long nowNanos = context.getClock().readNanos();
    suspicionSeenAtNanos.keySet().retainAll(entries.values());
    for (Map.Entry<Member, Long> entry : roster.entries().entrySet()) {
      if (!entry.getValue().equals(GatewayMembership.NOT_SUSPECTED)
          && !entry.getKey().equals(self)) {
        long seenAtNanos = suspicionSeenAtNanos.computeIfAbsent(entry.getValue(), _ -> nowNanos);
        if (nowNanos - seenAtNanos >= EVICTION_WAIT_NANOS
            && listener.tryExcludeHolder(entry.getKey())) {
          entries.remove(entry.getKey());
        }
      }
    }
  }

  private void handleReceipt(Receipt receipt) {
    commitPending = false;
    committedHistoryId = receipt.historyId();
    pollRoster();
  }

  private void handleCommitFailure(FenceCacheException error) {
    commitPending = false;
    lastError = String.valueOf(error.getMessage());
  }
}
