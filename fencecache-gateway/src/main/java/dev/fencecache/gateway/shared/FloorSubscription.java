package dev.fencecache.gateway.shared;

import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.message.Message;
import dev.fencecache.core.runtime.ClockReading;
import dev.fencecache.core.runtime.Connection;
import dev.fencecache.core.runtime.ConnectionHandler;
import dev.fencecache.core.runtime.NodeContext;
import dev.fencecache.gateway.shared.GatewayMessage.FloorAcknowledgement;
import dev.fencecache.gateway.shared.GatewayMessage.FloorUpdate;
import dev.fencecache.gateway.shared.GatewayMessage.KeyFloor;
import dev.fencecache.gateway.shared.GatewayMessage.LeaseGrant;
import dev.fencecache.gateway.shared.GatewayMessage.LeaseRequest;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Applies the floors that one other gateway publishes, and holds a lease from it. During the lease,
 * the session's floors cover every state that the publisher has replied with. Confined to the event
 * loop.
 */
final class FloorSubscription implements ConnectionHandler {
  static final long LEASE_NANOS = Duration.ofMillis(500).toNanos();

  // Counting ticks keeps a pause of this process from counting as the publisher's silence.
  private static final int MAX_SILENT_TICK_COUNT = 2;
  private static final int SUSPICION_INTERVAL_TICK_COUNT = 10;
  private static final int MAX_UNANSWERED_TICK_COUNT = 30;

  private final NodeContext context;
  private final SessionFloors floors;
  private final Member self;
  private final Member publisher;
  private GatewayMembership roster;
  private ClockReading expiry;
  private ClockReading requestedExpiry;
  private @Nullable Connection connection;
  private long appliedSequence;
  private long lastCallId;
  private boolean awaitingGrant;
  private int unansweredTickCount;
  private int silentTickCount;

  /** Starts with the implicit lease of a publisher that joined after this gateway. */
  FloorSubscription(
      NodeContext context,
      SessionFloors floors,
      Member self,
      Member publisher,
      GatewayMembership roster,
      ClockReading implicitExpiry) {
    this.context = context;
    this.floors = floors;
    this.self = self;
    this.publisher = publisher;
    this.roster = roster;
    this.expiry = implicitExpiry;
    this.requestedExpiry = implicitExpiry;
    openConnection();
  }

  boolean hasLease(ClockReading now) {
    return expiry.isAfter(now);
  }

  ClockReading getExpiry() {
    return expiry;
  }

  void setRoster(GatewayMembership newRoster) {
    roster = newRoster;
  }

  /** Returns true soon after the lease has expired, and then once a second. */
  boolean takeSilence() {
    boolean silent = silentTickCount >= MAX_SILENT_TICK_COUNT;
    if (silent) {
      silentTickCount = MAX_SILENT_TICK_COUNT - SUSPICION_INTERVAL_TICK_COUNT;
    }
    return silent;
  }

  /**
   * Called at each tick. A request follows only a grant, so that a holder which receives nothing
   * does not extend the lease that the publisher waits for.
   */
  void renewLease(ClockReading now) {
    silentTickCount = hasLease(now) ? 0 : silentTickCount + 1;
    if (connection == null) {
      openConnection();
    } else if (!awaitingGrant) {
      requestLease(connection);
    } else if (++unansweredTickCount >= MAX_UNANSWERED_TICK_COUNT) {
      close();
    }
  }

  void close() {
    if (connection != null) {
      connection.close();
      connection = null;
    }
  }

  @Override
  public void onOpen(Connection opened) {
    requestLease(opened);
  }

  @Override
  public void onMessage(Connection source, Message message) {
    if (message instanceof FloorUpdate update && update.sequence() == appliedSequence + 1) {
      floors.raiseBaseFloor(new LogPosition(roster.historyId(), update.baseFloor()));
      for (KeyFloor floor : update.keyFloors()) {
        floors.raiseKeyFloor(
            floor.keyHash(), new LogPosition(roster.historyId(), floor.position()));
      }
      appliedSequence = update.sequence();
      source.send(new FloorAcknowledgement(appliedSequence));
    } else if (message instanceof LeaseGrant grant
        && grant.callId() == lastCallId
        && grant.sequence() <= appliedSequence) {
      awaitingGrant = false;
      expiry = requestedExpiry;
      // After a lost acknowledgement, renewals would otherwise block the publisher without end.
      source.send(new FloorAcknowledgement(appliedSequence));
    }
  }

  @Override
  public void onClose(Connection closed) {
    if (closed.equals(connection)) {
      connection = null;
    }
  }

  private void openConnection() {
    appliedSequence = 0;
    awaitingGrant = true;
    unansweredTickCount = 0;
    connection = context.connect(GatewayIdentity.removeSocketId(publisher), this);
  }

  private void requestLease(Connection target) {
    awaitingGrant = true;
    unansweredTickCount = 0;
    requestedExpiry = ClockReading.of(context.getClock()).plusNanos(LEASE_NANOS);
    // At the publisher, the request replaces an implicit lease, which is longer.
    expiry = expiry.limitTo(requestedExpiry);
    target.send(
        new LeaseRequest(++lastCallId, self, roster.historyId(), roster.version(), publisher.id()));
  }
}
