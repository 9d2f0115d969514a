package dev.fencecache.gateway.shared;

import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.message.Message;
import dev.fencecache.core.runtime.Connection;
import dev.fencecache.core.runtime.ConnectionHandler;
import dev.fencecache.core.runtime.NodeContext;
import dev.fencecache.gateway.shared.GatewayMessage.SettlementReply;
import dev.fencecache.gateway.shared.GatewayMessage.SettlementRequest;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Asks a member to settle states for a gateway that is no member. It uses one listed gateway at a
 * time, until that one refuses or stays silent. Confined to the event loop.
 */
final class SettlementRequester implements ConnectionHandler {
  private static final int MAX_SILENT_TICK_COUNT = 5;

  private final NodeContext context;
  private final LongConsumer settlementListener;
  private final Set<Long> unansweredCallIds = new HashSet<>();
  private @Nullable Connection connection;
  private int peerIndex;
  private int silentTickCount;

  /** {@code settlementListener} receives the call id of each request that a member has settled. */
  SettlementRequester(NodeContext context, LongConsumer settlementListener) {
    this.context = context;
    this.settlementListener = settlementListener;
  }

  /** Sends {@code request}, unless it is unanswered on the current connection or there is none. */
  void sendRequest(SettlementRequest request) {
    if (connection != null && unansweredCallIds.add(request.callId())) {
      connection.send(request);
    }
  }

  /** Called at each tick, with the gateways to ask, which are none for a member. */
  void maintainConnection(List<Member> peers) {
    silentTickCount = unansweredCallIds.isEmpty() ? 0 : silentTickCount + 1;
    if (connection != null && (peers.isEmpty() || silentTickCount > MAX_SILENT_TICK_COUNT)) {
      connection.close();
      onClose(connection);
    }
    if (connection == null && !peers.isEmpty()) {
      peerIndex = (peerIndex + 1) % peers.size();
      connection = context.connect(GatewayIdentity.removeSocketId(peers.get(peerIndex)), this);
    }
  }

  @Override
  public void onMessage(Connection source, Message message) {
    if (message instanceof SettlementReply reply) {
      silentTickCount = 0;
      unansweredCallIds.remove(reply.callId());
      settlementListener.accept(reply.callId());
    } else {
      source.close();
    }
  }

  @Override
  public void onClose(Connection closed) {
    if (closed.equals(connection)) {
      connection = null;
      silentTickCount = 0;
      unansweredCallIds.clear();
    }
  }
}
