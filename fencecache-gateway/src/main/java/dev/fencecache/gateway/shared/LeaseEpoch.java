package dev.fencecache.gateway.shared;

import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.runtime.ClockReading;
import dev.fencecache.core.runtime.NodeContext;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The leases that a gateway grants and holds while it is continuously listed in one history.
 * Confined to the event loop.
 */
final class LeaseEpoch {
  final FloorPublisher publisher;
  private final NodeContext context;
  private final SessionFloors floors;
  private final Member self;
  private final Map<Member, FloorSubscription> subscriptions = new LinkedHashMap<>();
  private GatewayMembership roster;

  LeaseEpoch(
      NodeContext context,
      SessionFloors floors,
      Member self,
      FloorPublisher publisher,
      GatewayMembership previousRoster,
      GatewayMembership roster) {
    this.context = context;
    this.floors = floors;
    this.self = self;
    this.publisher = publisher;
    this.roster = roster;
    if (previousRoster.historyId() != roster.historyId()) {
      // A restored roster can lack gateways that still read in the previous history.
      previousRoster
          .listPeers(self)
          .forEach(peer -> publisher.addImplicitLease(peer, Long.MAX_VALUE));
    }
    roster.listPeers(self).forEach(peer -> publisher.addImplicitLease(peer, roster.version()));
  }

  GatewayMembership getRoster() {
    return roster;
  }

  /** Returns the number of other gateways whose replies the session's floors may not cover. */
  int countMissingLeases(ClockReading now) {
    int missingCount = 0;
    for (FloorSubscription subscription : subscriptions.values()) {
      missingCount += subscription.hasLease(now) ? 0 : 1;
    }
    return missingCount;
  }

  /** Returns {@code limit}, or the earlier expiry of a lease that this gateway holds. */
  ClockReading findEarliestExpiry(ClockReading limit) {
    return subscriptions.values().stream()
        .map(FloorSubscription::getExpiry)
        .reduce(limit, ClockReading::limitTo);
  }

  void adoptRoster(GatewayMembership newRoster, long position, ClockReading previousExpiry) {
    roster = newRoster;
    // A gateway that is not listed replied only with states from before this version.
    floors.raiseBaseFloor(new LogPosition(roster.historyId(), position));
    for (var entries = subscriptions.entrySet().iterator(); entries.hasNext(); ) {
      Map.Entry<Member, FloorSubscription> entry = entries.next();
      if (roster.hasGateway(entry.getKey())) {
        entry.getValue().setRoster(roster);
      } else {
        entry.getValue().close();
        entries.remove();
      }
    }
    for (Member peer : roster.listPeers(self)) {
      subscriptions.computeIfAbsent(
          peer, _ -> new FloorSubscription(context, floors, self, peer, roster, previousExpiry));
    }
  }

  void maintainLeases(ClockReading now) {
    subscriptions.values().forEach(subscription -> subscription.renewLease(now));
    publisher.expireLeases(roster);
  }

  List<Member> takeSilentGateways() {
    var silentGateways = new ArrayList<Member>();
    subscriptions.forEach(
        (peer, subscription) -> {
          if (subscription.takeSilence()) {
            silentGateways.add(peer);
          }
        });
    return silentGateways;
  }

  void close() {
    subscriptions.values().forEach(FloorSubscription::close);
    publisher.close();
  }
}
