package dev.fencecache.gateway.shared;

import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.message.Message;
import java.util.List;

/** The messages between a {@link FloorSubscription} and a {@link FloorPublisher}. */
sealed interface GatewayMessage extends Message {
  int MAX_KEY_FLOOR_COUNT = 65_536;

  /** The floor of the keys with one hash. */
  record KeyFloor(long keyHash, long position) {}

  /**
   * Asks for a lease. {@code holder} has adopted the roster of {@code rosterVersion}. The address
   * of {@code publisherId} can lead to another process of its member.
   */
  record LeaseRequest(
      long callId, Member holder, long historyId, long rosterVersion, String publisherId)
      implements GatewayMessage {}

  /**
   * Grants a lease to a holder that has applied the connection's updates through {@code sequence}.
   */
  record LeaseGrant(long callId, long sequence) implements GatewayMessage {}

  /** Raises the holder's floors. A connection's updates are numbered from 1. */
  record FloorUpdate(long sequence, long baseFloor, List<KeyFloor> keyFloors)
      implements GatewayMessage {}

  /** Says that the holder has applied the connection's updates through {@code sequence}. */
  record FloorAcknowledgement(long sequence) implements GatewayMessage {}
}
