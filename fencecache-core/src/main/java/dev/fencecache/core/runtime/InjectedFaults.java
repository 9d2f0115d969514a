package dev.fencecache.core.runtime;

import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The faults in force on one process.
 *
 * @param blockedPeerIds peers that receive nothing from this process; connections stay open
 * @param sendDelayMillis delay added to everything that this process sends
 * @param clockOffsetMillis offset added to the wall clock
 * @param replicaLagMillis minimum time from a commit until a replica applies it
 * @param outboxRecordsPerSecond the rate at which an origin's outbox feed may advance, or {@link
 *     #UNTHROTTLED}
 * @param throttlesAllPaths whether that rate includes the records that go straight to cache nodes;
 *     null means false
 */
public record InjectedFaults(
    Set<String> blockedPeerIds,
    long sendDelayMillis,
    long clockOffsetMillis,
    long replicaLagMillis,
    double outboxRecordsPerSecond,
    @Nullable Boolean throttlesAllPaths) {
  public static final double UNTHROTTLED = -1;
  public static final InjectedFaults NONE = new InjectedFaults(Set.of(), 0, 0, 0, UNTHROTTLED);

  public InjectedFaults {
    blockedPeerIds = Set.copyOf(blockedPeerIds);
    throttlesAllPaths = Boolean.TRUE.equals(throttlesAllPaths);
  }

  /** Creates faults whose throttle applies only to the relays. */
  public InjectedFaults(
      Set<String> blockedPeerIds,
      long sendDelayMillis,
      long clockOffsetMillis,
      long replicaLagMillis,
      double outboxRecordsPerSecond) {
    this(
        blockedPeerIds,
        sendDelayMillis,
        clockOffsetMillis,
        replicaLagMillis,
        outboxRecordsPerSecond,
        false);
  }
}
