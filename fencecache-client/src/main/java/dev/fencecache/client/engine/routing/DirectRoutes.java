package dev.fencecache.client.engine.routing;

import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.cluster.Placement;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.runtime.BlockingConnection;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a blocking connection to each healthy cache node, and copies the router's first choices for
 * other threads. A key has no direct route whenever the router would have a decision to make.
 * Confined to the event loop.
 */
public final class DirectRoutes {
  private static final long RECONNECT_DELAY_NANOS = Duration.ofSeconds(2).toNanos();

  /**
   * The routes at one time. Immutable.
   *
   * @param nodeIndexes by slot
   * @param connections by node index, and null for a node that is not healthy
   * @param warmShares by node index
   * @param timeoutNanos the time after which a call is overdue
   */
  public record Table(
      int[] nodeIndexes,
      @Nullable BlockingConnection[] connections,
      double[] warmShares,
      double maxWarmShare,
      long timeoutNanos) {
    public @Nullable BlockingConnection findConnection(Key key) {
      int index = nodeIndexes[key.getSlot()];
      // The router sends a key to another copy only if that one is warm for it.
      return WarmUp.includesKey(warmShares[index], key) || !WarmUp.includesKey(maxWarmShare, key)
          ? connections[index]
          : null;
    }
  }

  private record Attempt(BlockingConnection connection, long startedAtNanos) {}

  private final Router router;
  private final Function<Member, BlockingConnection> connector;
  private final Map<Member, Attempt> attempts = new HashMap<>();
  private @Nullable Placement placement;
  private int[] nodeIndexes = {};

  public DirectRoutes(Router router, Function<Member, BlockingConnection> connector) {
    this.router = router;
    this.connector = connector;
  }

  /** Returns the present routes, or null if there are no nodes or their reads must be batched. */
  public @Nullable Table computeTable(long nowNanos) {
    List<Peer> nodes = router.listCacheNodes();
    if (!router.getPlacement().equals(placement)) {
      updatePlacement(nodes);
    }
    if (nodes.isEmpty() || router.getBatcher().getForwardingDelayNanos() > 0) {
      return null;
    }
    @Nullable BlockingConnection[] connections = new BlockingConnection[nodes.size()];
    double[] warmShares = new double[nodes.size()];
    double maxWarmShare = 0;
    boolean hasLocalNode = nodes.stream().anyMatch(Peer::isLocal);
    for (int index = 0; index < connections.length; index++) {
      Peer node = nodes.get(index);
      warmShares[index] = node.computeWarmShare();
      maxWarmShare = Math.max(maxWarmShare, warmShares[index]);
      if ((node.isLocal() || !hasLocalNode) && node.isResponsive() && !node.mayLackDeletes()) {
        connections[index] = findOpenConnection(node.member, nowNanos);
      }
    }
    return new Table(
        nodeIndexes, connections, warmShares, maxWarmShare, nodes.get(0).getHedgeDelayNanos());
  }

  public void closeConnections() {
    attempts.values().forEach(attempt -> attempt.connection().close());
    attempts.clear();
  }

  private @Nullable BlockingConnection findOpenConnection(Member member, long nowNanos) {
    Attempt attempt = attempts.get(member);
    if (attempt == null
        || (attempt.connection().isClosed()
            && nowNanos - attempt.startedAtNanos() >= RECONNECT_DELAY_NANOS)) {
      attempt = new Attempt(connector.apply(member), nowNanos);
      attempts.put(member, attempt);
    }
    return attempt.connection().isOpen() ? attempt.connection() : null;
  }

  private void updatePlacement(List<Peer> nodes) {
    closeConnections();
    placement = router.getPlacement();
    var indexes = new HashMap<Peer, Integer>();
    nodes.forEach(node -> indexes.put(node, indexes.size()));
    nodeIndexes = new int[Key.SLOT_COUNT];
    for (int slot = 0; slot < nodeIndexes.length && !nodes.isEmpty(); slot++) {
      nodeIndexes[slot] = indexes.getOrDefault(router.getPreferenceList(slot)[0], 0);
    }
  }
}
