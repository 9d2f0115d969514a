package dev.fencecache.postgres.failover;

import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.message.Message;
import dev.fencecache.core.message.OriginMessage.ExclusionReply;
import dev.fencecache.core.message.OriginMessage.ExclusionRequest;
import dev.fencecache.core.runtime.Connection;
import dev.fencecache.core.runtime.ConnectionHandler;
import dev.fencecache.core.runtime.NodeContext;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Sends one {@link ExclusionRequest} to the other origins. Confined to the event loop. */
final class ExclusionPoll implements ConnectionHandler {
  private static final Duration TIMEOUT = Duration.ofSeconds(1);

  private final List<Connection> pendingConnections = new ArrayList<>();
  private final Consumer<Boolean> handler;
  private boolean isComplete;

  /** {@code handler} receives whether an origin reported an exclusion within {@link #TIMEOUT}. */
  ExclusionPoll(Consumer<Boolean> handler) {
    this.handler = handler;
  }

  void sendRequest(NodeContext context, List<Member> origins, ExclusionRequest request) {
    for (Member origin : origins) {
      if (!origin.id().equals(context.getNodeId())) {
        Connection connection = context.connect(origin, this);
        pendingConnections.add(connection);
        connection.send(request);
      }
    }
    context.schedule(
        pendingConnections.isEmpty() ? 0 : TIMEOUT.toNanos(), () -> completePoll(false));
  }

  @Override
  public void onMessage(Connection connection, Message message) {
    if (message instanceof ExclusionReply reply && reply.isExcluded()) {
      completePoll(true);
    } else {
      connection.close();
    }
  }

  @Override
  public void onClose(Connection connection) {
    pendingConnections.remove(connection);
    if (pendingConnections.isEmpty()) {
      completePoll(false);
    }
  }

  private void completePoll(boolean isExcluded) {
    if (!isComplete) {
      isComplete = true;
      List.copyOf(pendingConnections).forEach(Connection::close);
      handler.accept(isExcluded);
    }
  }
}
