package dev.fencecache.postgres;

import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.database.Database;
import dev.fencecache.core.message.OriginMessage.ExclusionReply;
import dev.fencecache.core.message.OriginMessage.ExclusionRequest;
import dev.fencecache.core.message.OriginMessage.StandbyStatusReply;
import dev.fencecache.core.message.OriginMessage.StandbyStatusRequest;
import dev.fencecache.core.runtime.ConnectionHandler;
import dev.fencecache.core.runtime.MessageRouter;
import dev.fencecache.core.runtime.NodeContext;
import dev.fencecache.postgres.failover.FailoverState;
import dev.fencecache.postgres.failover.Instance;
import dev.fencecache.postgres.failover.PromotionGuard;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;

/** Connects one origin to PostgreSQL. Confined to the event loop, except for {@link #close}. */
public final class PostgresAdapter implements AutoCloseable {
  private final PromotionGuard guard;
  private final ManagedDatabase database;

  /**
   * Creates the adapter of this node's instance, or of the fallback origin if the node has none.
   *
   * @param originsByNodeId returns the origin of each instance
   * @param origins returns all origins, the fallback origin included
   */
  public PostgresAdapter(
      NodeContext context,
      PostgresSettings settings,
      Function<String, Member> originsByNodeId,
      Supplier<List<Member>> origins,
      FailoverState.Store stateStore) {
    String nodeId = context.getNodeId();
    guard = new PromotionGuard(context, settings.instances(), originsByNodeId, origins, stateStore);
    database =
        settings.instances().stream().anyMatch(instance -> instance.nodeId().equals(nodeId))
            ? new PostgresDatabase(context, settings, guard, nodeId)
            : new FallbackDatabase(
                context,
                settings.withConfigurationCheck(settings.configurationCheck().withFallbackOrigin()),
                guard,
                originsByNodeId);
    for (Instance instance : settings.instances()) {
      if (instance.isPromotable()) {
        context
            .getMetrics()
            .registerGauge("postgres_failover_candidate", () -> 1, "name", instance.nodeId());
      }
    }
  }

  public void start() {
    guard.start();
    database.start();
  }

  public Database getDatabase() {
    return database;
  }

  /** Returns whether this node's instance is down or lags, and is excluded or unpromotable. */
  public boolean isOptionalForStartup() {
    return guard.isOwnInstanceOptionalForStartup();
  }

  /** Returns a handler that also answers other origins' requests about failovers. */
  public ConnectionHandler wrapHandler(ConnectionHandler origin) {
    return new MessageRouter(
        StandbyStatusRequest.class,
        (connection, request) ->
            guard.readOwnStandbyTimeline(
                timeline -> connection.send(new StandbyStatusReply(request.callId(), timeline))),
        new MessageRouter(
            ExclusionRequest.class,
            (connection, request) ->
                connection.send(
                    new ExclusionReply(
                        request.callId(), guard.isServerOutdated((ExclusionRequest) request))),
            origin));
  }

  @Override
  public void close() {
    database.close();
    guard.close();
  }
}
