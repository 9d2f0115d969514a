package dev.fencecache.postgres;

import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.database.Database;
import dev.fencecache.core.message.OriginMessage.StandbyStatusReply;
import dev.fencecache.core.message.OriginMessage.StandbyStatusRequest;
import dev.fencecache.core.runtime.ConnectionHandler;
import dev.fencecache.core.runtime.MessageRouter;
import dev.fencecache.core.runtime.NodeContext;
import dev.fencecache.postgres.failover.PromotionGuard;
import java.util.function.Function;

/** Connects one origin to PostgreSQL. Confined to the event loop, except for {@link #close}. */
public final class PostgresAdapter implements AutoCloseable {
  private final PromotionGuard guard;
  private final ManagedDatabase database;

  /**
   * Creates the adapter of this node's instance, or of the backup origin if the node has none.
   *
   * @param originsByNodeId returns the origin of each instance
   */
  public PostgresAdapter(
      NodeContext context, PostgresSettings settings, Function<String, Member> originsByNodeId) {
    String nodeId = context.getNodeId();
    guard = new PromotionGuard(context, settings.instances(), originsByNodeId);
    database =
        settings.instances().stream().anyMatch(instance -> instance.nodeId().equals(nodeId))
            ? new PostgresDatabase(context, settings, guard, nodeId)
            : new BackupDatabase(context, settings, guard, originsByNodeId);
  }

  public void start() {
    guard.start();
    database.start();
  }

  public Database getDatabase() {
    return database;
  }

  /** Returns whether this node's instance is down or lags, and is excluded or unpromotable. */
  public boolean isDispensable() {
    return guard.isOwnInstanceDispensable();
  }

  /** Returns a handler that also answers other origins' {@link StandbyStatusRequest}s. */
  public ConnectionHandler wrapHandler(ConnectionHandler origin) {
    return new MessageRouter(
        StandbyStatusRequest.class,
        (connection, request) ->
            guard.readOwnStandbyTimeline(
                timeline -> connection.send(new StandbyStatusReply(request.callId(), timeline))),
        origin);
  }

  @Override
  public void close() {
    database.close();
    guard.close();
  }
}
