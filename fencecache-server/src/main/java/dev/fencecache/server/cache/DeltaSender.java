package dev.fencecache.server.cache;

import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.cluster.Membership;
import dev.fencecache.core.cluster.Placement;
import dev.fencecache.core.data.AnswerDelta;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.message.CacheMessage.Deltas;
import dev.fencecache.core.message.CacheMessage.KeyDelta;
import dev.fencecache.core.runtime.NodeContext;
import dev.fencecache.core.runtime.Timer;
import dev.fencecache.server.stream.OneWayLinks;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Sends the small edits of popular rows to the later ranks' copies in other zones, so that a reader
 * there needs no second round trip and no whole value crosses zones. Deltas of all rows would cost
 * more than they save (journal/deltas.md). Every message may be lost. Confined to the event loop.
 */
final class DeltaSender {
  /** The reads of the old value after which its edit is sent. One can be another zone's fill. */
  static final int MIN_SENDER_READ_COUNT = 2;

  private static final int MIN_RECEIVER_READ_COUNT = 1;

  // The interval grows with the cluster, so that a node's packet rate does not.
  private static final long INTERVAL_NANOS_PER_NODE = Duration.ofMillis(4).toNanos();
  private static final long MIN_INTERVAL_NANOS = Duration.ofMillis(50).toNanos();

  private final NodeContext context;
  private final long historyId;
  private final OneWayLinks links;
  private final Map<Member, Deltas> batches = new LinkedHashMap<>();
  private Placement placement = Placement.of(Membership.EMPTY);
  private int[] ranks = {};
  private @Nullable Timer timer;

  DeltaSender(NodeContext context, long historyId) {
    this.context = context;
    this.historyId = historyId;
    links = new OneWayLinks(context);
  }

  void updatePlacement(Placement newPlacement) {
    placement = newPlacement;
    ranks = placement.findRanks(context.getNodeId());
    close();
  }

  /** Returns after how many reads an invalidated entry of {@code slot} is needed for a delta. */
  int getMinBaseReadCount(int slot) {
    if (!isZoneCopy(slot)) {
      return Integer.MAX_VALUE;
    }
    return ranks[slot] == 0 ? MIN_SENDER_READ_COUNT : MIN_RECEIVER_READ_COUNT;
  }

  boolean hasReceiver(int slot) {
    return isZoneCopy(slot) && ranks[slot] + 1 < placement.getCopyCount();
  }

  /** Requires {@link #hasReceiver}. */
  void sendDelta(Key key, AnswerDelta delta) {
    for (int rank = ranks[key.getSlot()] + 1; rank < placement.getCopyCount(); rank++) {
      batches
          .computeIfAbsent(
              placement.getNode(key.getSlot(), rank), _ -> new Deltas(historyId, new ArrayList<>()))
          .entries()
          .add(new KeyDelta(key, delta));
    }
    if (timer == null) {
      long intervalNanos = INTERVAL_NANOS_PER_NODE * placement.getCacheNodes().size();
      timer = context.schedule(Math.max(MIN_INTERVAL_NANOS, intervalNanos), this::sendBatches);
    }
  }

  void close() {
    if (timer != null) {
      timer.cancel();
      timer = null;
    }
    batches.clear();
    links.closeLinks();
  }

  private boolean isZoneCopy(int slot) {
    return placement.isZoned() && ranks[slot] >= 0 && ranks[slot] < placement.getCopyCount();
  }

  private void sendBatches() {
    timer = null;
    batches.forEach(links::sendMessage);
    batches.clear();
  }
}
