package dev.fencecache.postgres.failover;

import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The primary's record of a server to which no URL in the configuration is known to lead: a standby
 * that has streamed from a listed instance, or a server that was promoted at a listed URL.
 *
 * <p>A record is never connected again once it is disconnected, because a copy of a standby sends
 * the primary the same messages as the standby itself. Only an exclusion ends it, by an operator or
 * by {@link GuardedStandbyTracker}.
 *
 * @param id {@code name}, with a suffix if several records have that name; the node id for a server
 *     that was promoted at a listed URL
 * @param senderIds the WAL senders of which one serves it; empty once it is disconnected
 * @param isExcluded whether an operator has declared that it will not be promoted
 */
public record UnlistedStandby(String id, String name, Set<String> senderIds, boolean isExcluded) {
  /** Creates a record whose id is that of no other standby and no instance in {@code snapshot}. */
  static UnlistedStandby createCandidate(
      String name,
      Set<String> senderIds,
      List<UnlistedStandby> others,
      ReplicationSnapshot snapshot) {
    var usedIds = new HashSet<>(snapshot.statuses().keySet());
    usedIds.addAll(snapshot.failures().keySet());
    others.forEach(standby -> usedIds.add(standby.id()));
    String id = name;
    for (int number = 2; usedIds.contains(id); number++) {
      id = name + "/" + number;
    }
    return new UnlistedStandby(id, name, senderIds, false);
  }

  public boolean isConnected() {
    return !senderIds.isEmpty();
  }

  UnlistedStandby withSenderIds(Set<String> newSenderIds) {
    return new UnlistedStandby(id, name, newSenderIds, isExcluded);
  }
}
