package dev.fencecache.server.stream;

import dev.fencecache.core.data.ErrorCode;
import dev.fencecache.core.data.RequestError;
import dev.fencecache.core.message.ControlMessage;
import dev.fencecache.core.message.StreamMessage;
import dev.fencecache.core.runtime.Connection;
import dev.fencecache.core.runtime.NodeContext;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The open subscriptions of an origin or a relay. Confined to the event loop. */
public final class SubscriptionTable {
  private static final int MAX_COUNT_PER_CONNECTION = 64;

  private final NodeContext context;
  private final Map<Connection, Map<Long, Subscription>> byConnection = new HashMap<>();
  private final Set<Subscription> subscriptions = new LinkedHashSet<>();

  public SubscriptionTable(NodeContext context) {
    this.context = context;
    context.getMetrics().registerGauge("subscriptions", subscriptions::size);
  }

  /** Returns a copy, so subscriptions can be removed during iteration. */
  public List<Subscription> getSubscriptions() {
    return List.copyOf(subscriptions);
  }

  public List<Subscription> getSubscriptions(Connection connection) {
    return List.copyOf(byConnection.getOrDefault(connection, Map.of()).values());
  }

  public @Nullable Subscription findSubscription(Connection connection, long callId) {
    return byConnection.getOrDefault(connection, Map.of()).get(callId);
  }

  /** Returns the new subscription, or null if {@code request} is a duplicate or was refused. */
  public @Nullable Subscription addSubscription(
      Connection connection, StreamMessage.Subscribe request) {
    Map<Long, Subscription> byCallId =
        byConnection.computeIfAbsent(connection, _ -> new HashMap<>());
    if (byCallId.containsKey(request.callId())) {
      return null;
    }
    var subscription = new Subscription(connection, request, context.getClock());
    byCallId.put(request.callId(), subscription);
    subscriptions.add(subscription);
    if (byCallId.size() > MAX_COUNT_PER_CONNECTION) {
      String detail = "a connection is limited to subscription_count=" + MAX_COUNT_PER_CONNECTION;
      failSubscription(subscription, RequestError.of(ErrorCode.OVERLOADED, detail));
      return null;
    }
    return subscription;
  }

  public void removeSubscription(Connection connection, long callId) {
    Map<Long, Subscription> byCallId = byConnection.get(connection);
    Subscription subscription = byCallId == null ? null : byCallId.remove(callId);
    if (subscription != null) {
      endSubscription(subscription);
    }
  }

  public void removeConnection(Connection connection) {
    Map<Long, Subscription> byCallId = byConnection.remove(connection);
    if (byCallId != null) {
      byCallId.values().forEach(this::endSubscription);
    }
  }

  /** Ends {@code subscription}, if it is still open, and sends {@code error} to the subscriber. */
  public void failSubscription(Subscription subscription, RequestError error) {
    if (subscription.isEnded()) {
      return;
    }
    long callId = subscription.getRequest().callId();
    removeSubscription(subscription.getConnection(), callId);
    subscription.getConnection().send(new ControlMessage.Failure(callId, error));
    String reason = error.code().name().toLowerCase(Locale.ROOT);
    context.getMetrics().getCounter("failed_subscriptions_total", "reason", reason).increment();
  }

  public void failAllSubscriptions(RequestError error) {
    getSubscriptions().forEach(subscription -> failSubscription(subscription, error));
  }

  private void endSubscription(Subscription subscription) {
    subscription.markEnded();
    subscriptions.remove(subscription);
  }
}
