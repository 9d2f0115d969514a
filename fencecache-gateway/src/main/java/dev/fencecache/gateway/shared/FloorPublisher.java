package dev.fencecache.gateway.shared;

import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.message.Message;
import dev.fencecache.core.metrics.Counter;
import dev.fencecache.core.runtime.Connection;
import dev.fencecache.core.runtime.ConnectionHandler;
import dev.fencecache.core.runtime.NodeContext;
import dev.fencecache.gateway.shared.GatewayMessage.FloorAcknowledgement;
import dev.fencecache.gateway.shared.GatewayMessage.FloorUpdate;
import dev.fencecache.gateway.shared.GatewayMessage.KeyFloor;
import dev.fencecache.gateway.shared.GatewayMessage.LeaseGrant;
import dev.fencecache.gateway.shared.GatewayMessage.LeaseRequest;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Grants leases to other gateways and sends them floors, during one term. A state is settled once
 * the holder of every unexpired lease has acknowledged a floor that covers it, or once it is 5 s
 * old. One update is in flight at a time, which batches the next. Confined to the event loop.
 */
final class FloorPublisher implements ConnectionHandler {
  /** Outlasts the holder's lease if its clock is 1% slow and this one is 5% fast. */
  private static final long LEASE_WAIT_NANOS = FloorSubscription.LEASE_NANOS / 10 * 11;

  /** A lease outlives its connection, because the holder may not know that it has closed. */
  private static final class Lease {
    @Nullable Connection connection;
    long expiresAtNanos;
    long rosterVersion;
    long sentSequence;
    long acknowledgedSequence;

    void sendUpdate(long baseFloor, List<KeyFloor> keyFloors) {
      sentSequence++;
      if (connection != null) {
        connection.send(new FloorUpdate(sentSequence, baseFloor, keyFloors));
      }
    }

    void closeConnection() {
      if (connection != null) {
        connection.close();
      }
    }
  }

  private record Publication(long baseFloor, List<KeyFloor> keyFloors) {}

  private final NodeContext context;
  private final String publisherId;
  private final GatewayMembership firstRoster;
  private final ExpiredPosition expiredPosition;
  private final Runnable settlementListener;
  private final Counter publishedCounter;
  private final AcknowledgedFloors settled = new AcknowledgedFloors();
  private final Map<Member, Lease> leases = new LinkedHashMap<>();
  private final Map<Connection, Lease> leasesByConnection = new HashMap<>();
  private final Map<Member, Long> minRosterVersions = new HashMap<>();

  // Invariant: at or after every settled state that is not 5 s old. It is the first base floor of
  // each connection.
  private long highestPosition;

  // At or before the first base floor of every lease.
  private long commonBaseFloor;
  // The highest position at a time without leases, which every later lease starts from.
  private volatile long unleasedPosition = -1;
  private @Nullable Publication pendingPublication;

  FloorPublisher(
      NodeContext context,
      String publisherId,
      GatewayMembership firstRoster,
      long position,
      ExpiredPosition expiredPosition,
      Runnable settlementListener) {
    this.context = context;
    this.publisherId = publisherId;
    this.firstRoster = firstRoster;
    this.expiredPosition = expiredPosition;
    this.settlementListener = settlementListener;
    this.publishedCounter = context.getMetrics().getCounter("gateway_published_floors_total");
    this.highestPosition = position;
    this.commonBaseFloor = position;
  }

  /**
   * Records that {@code holder} may be reading without knowledge of this term.
   *
   * @param rosterVersion a later roster without the holder ends the lease
   */
  void addImplicitLease(Member holder, long rosterVersion) {
    var lease = new Lease();
    lease.expiresAtNanos =
        context.getClock().readNanos() + GatewayMembershipManager.EXPIRY_WAIT_NANOS;
    lease.rosterVersion = rosterVersion;
    leases.put(holder, lease);
  }

  /**
   * Unless {@code holder} has a lease, refuses its requests through {@code rosterVersion} and
   * returns true.
   */
  boolean tryExcludeHolder(Member holder, long rosterVersion) {
    if (leases.containsKey(holder)) {
      return false;
    }
    minRosterVersions.put(holder, rosterVersion + 1);
    return true;
  }

  boolean hasDisconnectedHolder() {
    return leases.values().stream().anyMatch(lease -> lease.connection == null);
  }

  boolean hasConnectedHolder() {
    return !leasesByConnection.isEmpty();
  }

  /** Returns whether the state that was written at or before {@code position} is settled. */
  boolean trySettle(long keyHash, long position) {
    return trySettleAllKeys(position) || settled.coversState(keyHash, position);
  }

  /**
   * Returns whether the state was settled earlier in this term, as it then remains. Thread-safe.
   */
  boolean isSettled(long keyHash, long position) {
    return position <= unleasedPosition
        || position <= expiredPosition.getPosition()
        || settled.coversState(keyHash, position);
  }

  /** Like {@link #trySettle} for each of {@code keyHashes}, or for all keys if that is null. */
  boolean trySettleKeys(long @Nullable [] keyHashes, long position) {
    return keyHashes == null
        ? trySettleAllKeys(position)
        : LongStream.of(keyHashes).allMatch(keyHash -> trySettle(keyHash, position));
  }

  private boolean trySettleAllKeys(long position) {
    highestPosition = Math.max(highestPosition, position);
    if (leases.isEmpty()) {
      commonBaseFloor = highestPosition;
      unleasedPosition = highestPosition;
      return true;
    }
    return position <= Math.max(settled.getBaseFloor(), expiredPosition.getPosition());
  }

  boolean canPublish() {
    return pendingPublication == null;
  }

  /** Sends floors that were passed to {@link #trySettle}. Requires {@link #canPublish}. */
  void publishFloors(long minBaseFloor, List<KeyFloor> keyFloors) {
    // As the floor of all keys, the expired position costs no holder a read.
    long baseFloor =
        Math.max(minBaseFloor, Math.max(commonBaseFloor, expiredPosition.getPosition()));
    pendingPublication = new Publication(baseFloor, keyFloors);
    publishedCounter.add(keyFloors.size());
    leases.values().forEach(lease -> lease.sendUpdate(baseFloor, keyFloors));
  }

  /** Called at each tick. Ends the leases that have expired or whose holder has left. */
  void expireLeases(GatewayMembership roster) {
    long nowNanos = context.getClock().readNanos();
    for (var entries = leases.entrySet().iterator(); entries.hasNext(); ) {
      Map.Entry<Member, Lease> entry = entries.next();
      Lease lease = entry.getValue();
      boolean holderLeft =
          roster.version() > lease.rosterVersion && !roster.hasGateway(entry.getKey());
      if (holderLeft || nowNanos - lease.expiresAtNanos >= 0) {
        lease.closeConnection();
        entries.remove();
      }
    }
    completePublication();
  }

  void close() {
    leases.values().forEach(Lease::closeConnection);
  }

  @Override
  public void onMessage(Connection connection, Message message) {
    Lease lease = leasesByConnection.get(connection);
    // A holder with an earlier roster could still adopt one that does not list this gateway.
    if (message instanceof LeaseRequest request
        && request.publisherId().equals(publisherId)
        && request.historyId() == firstRoster.historyId()
        && request.rosterVersion()
            >= minRosterVersions.getOrDefault(request.holder(), firstRoster.version())) {
      grantLease(connection, lease == null ? openLease(connection, request) : lease, request);
    } else if (message instanceof FloorAcknowledgement acknowledgement && lease != null) {
      lease.acknowledgedSequence = Math.max(lease.acknowledgedSequence, acknowledgement.sequence());
      completePublication();
    } else {
      connection.close();
    }
  }

  @Override
  public void onClose(Connection connection) {
    Lease lease = leasesByConnection.remove(connection);
    if (lease != null) {
      lease.connection = null;
    }
  }

  private Lease openLease(Connection connection, LeaseRequest request) {
    var lease = new Lease();
    lease.connection = connection;
    lease.sendUpdate(highestPosition, List.of());
    leasesByConnection.put(connection, lease);
    Lease replaced = leases.put(request.holder(), lease);
    if (replaced != null) {
      replaced.closeConnection();
      // The request can be a delayed one, from before the holder's current connection.
      lease.rosterVersion = replaced.rosterVersion;
    }
    return lease;
  }

  private void grantLease(Connection connection, Lease lease, LeaseRequest request) {
    lease.expiresAtNanos = context.getClock().readNanos() + LEASE_WAIT_NANOS;
    lease.rosterVersion = Math.max(lease.rosterVersion, request.rosterVersion());
    connection.send(new LeaseGrant(request.callId(), lease.sentSequence));
  }

  private void completePublication() {
    Publication publication = pendingPublication;
    if (publication != null
        && leases.values().stream()
            .allMatch(lease -> lease.acknowledgedSequence == lease.sentSequence)) {
      pendingPublication = null;
      settled.raiseFloors(publication.baseFloor(), publication.keyFloors());
      settlementListener.run();
    }
  }
}
