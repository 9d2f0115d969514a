package dev.fencecache.gateway.shared;

import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.message.Message;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The messages between gateways. */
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

  /**
   * Asks a member to settle the states at {@code position} of the keys with {@code keyHashes}, or
   * of all keys if that is null. A gateway that is no member closes the connection.
   */
  record SettlementRequest(long callId, long @Nullable [] keyHashes, LogPosition position)
      implements GatewayMessage {}

  /** Says that every later read at any gateway reflects the request's states. */
  record SettlementReply(long callId) implements GatewayMessage {}
}
