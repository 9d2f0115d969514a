package dev.fencecache.client.engine.routing;

import dev.fencecache.client.engine.loop.DeadlineQueue;
import dev.fencecache.core.message.CacheMessage;
import dev.fencecache.core.metrics.Counter;
import dev.fencecache.core.runtime.NodeContext;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Shares packets among reads once their cost has saturated the cache nodes. Reads then wait for a
 * common timer. If the client's connections are too sparse for that to fill packets, the nodes form
 * a grid: a read goes to the node in the client's row and the target's column, which batches it
 * with other clients' reads. Confined to the event loop.
 */
public final class ReadBatcher extends DeadlineQueue.Entry {
  private static final long INTERVAL_NANOS = Duration.ofMillis(100).toNanos();

  /** With fewer nodes, readers that wait for one slow fill could be a majority. */
  private static final int MIN_NODE_COUNT = 6;

  // Batching starts once most nodes have had the longer queue for this many intervals, and its
  // delay then rises while most have the shorter one.
  private static final int START_INTERVAL_COUNT = 5;
  private static final long START_QUEUE_NANOS = Duration.ofMillis(6).toNanos();
  private static final long TARGET_QUEUE_NANOS = 2_500_000;
  private static final long DELAY_STEP_NANOS = Duration.ofMillis(1).toNanos();
  private static final long MAX_DIRECT_DELAY_NANOS = Duration.ofMillis(20).toNanos();

  /** At a lower rate per destination, waiting would save few packets. */
  private static final double MIN_READS_PER_SECOND = 150;

  /** A second hop adds packets and latency, so it needs a higher rate per forwarder. */
  private static final double MIN_FORWARDED_READS_PER_SECOND = 250;

  // A forwarded read that misses is repeated directly. Above this share, that costs more packets
  // than forwarding saves, and forwarding pauses.
  private static final double MAX_FAILURE_SHARE = 0.25;
  private static final double FAILURE_SAMPLE_WEIGHT = 1.0 / 128;
  private static final long FORWARDING_PAUSE_NANOS = Duration.ofSeconds(5).toNanos();

  /** One read in this many is not forwarded, and so measures its node. */
  private static final int READS_PER_DIRECT_READ = 32;

  private final DeadlineQueue deadlines;
  private final int rowSeed;
  private final Counter batchedCounter;
  private final ArrayDeque<ReadCall> calls = new ArrayDeque<>();
  private Peer[] nodes = {};
  // The nodes that get this client's reads while all are healthy: those of its zone, if it has any.
  private Peer[] gridNodes = {};
  private final Map<Peer, Integer> gridIndexes = new HashMap<>();
  private int columnCount = 1;
  private long intervalStartNanos;
  private int readCount;
  private double readsPerSecond;
  private int congestedIntervalCount;
  private long delayNanos;
  private boolean forwarding;
  private double failureShare;
  private long pauseEndNanos;

  ReadBatcher(NodeContext context, DeadlineQueue deadlines) {
    this.deadlines = deadlines;
    rowSeed = context.getRandom().nextInt(Integer.MAX_VALUE);
    batchedCounter = context.getMetrics().getCounter("batched_reads_total");
    intervalStartNanos = deadlines.clock.readNanos();
    pauseEndNanos = intervalStartNanos;
  }

  void setNodes(Peer[] cacheNodes) {
    nodes = cacheNodes;
    Peer[] localNodes = Arrays.stream(nodes).filter(Peer::isLocal).toArray(Peer[]::new);
    gridNodes = localNodes.length > 0 ? localNodes : nodes;
    gridIndexes.clear();
    for (Peer node : gridNodes) {
      gridIndexes.put(node, gridIndexes.size());
    }
    columnCount = Math.max(1, (int) Math.sqrt(gridNodes.length));
  }

  /** Forwarding can end, and the delay exceed its limit, while a forwarded read is queued. */
  public long getForwardingDelayNanos() {
    return Math.min(delayNanos, CacheMessage.ForwardedGet.MAX_DELAY_NANOS);
  }

  /** Returns the node to which a read for {@code target} is sent. */
  public Peer selectFirstHop(Peer target) {
    Integer index =
        forwarding && readCount % READS_PER_DIRECT_READ != 0 && !target.isWindowFull()
            ? gridIndexes.get(target)
            : null;
    if (index == null) {
      return target;
    }
    Peer forwarder =
        gridNodes[rowSeed % (gridNodes.length / columnCount) * columnCount + index % columnCount];
    forwarder.checkHealth();
    return forwarder.isResponsive() && !forwarder.mayLackDeletes() ? forwarder : target;
  }

  public void recordForwardedRead(boolean failed) {
    failureShare += ((failed ? 1 : 0) - failureShare) * FAILURE_SAMPLE_WEIGHT;
    if (failureShare > MAX_FAILURE_SHARE) {
      failureShare = 0;
      pauseEndNanos = deadlines.clock.readNanos() + FORWARDING_PAUSE_NANOS;
    }
  }

  /** Sends the first attempt of a read for {@code target}: at once, unless nodes are congested. */
  public void sendRead(ReadCall call, Peer target) {
    readCount++;
    long nowNanos = deadlines.clock.readNanos();
    if (nowNanos - intervalStartNanos >= INTERVAL_NANOS) {
      updateDelay(nowNanos);
    }
    call.measured = call.peer.equals(target);
    if (delayNanos == 0) {
      call.peer.sendRead(call);
      return;
    }
    batchedCounter.increment();
    calls.add(call);
    if (calls.size() == 1) {
      deadlines.schedule(this, nowNanos + delayNanos);
    }
  }

  @Override
  protected void onDeadline() {
    List<ReadCall> batch = List.copyOf(calls);
    calls.clear();
    for (ReadCall call : batch) {
      if (!call.peer.isConnected()) {
        call.onLoss("node=" + call.peer.member.id() + " is disconnected");
      } else if (call.measured) {
        call.peer.sendRead(call);
      } else {
        call.peer.sendRead(call, 2 * (delayNanos + call.peer.getHedgeDelayNanos()));
      }
    }
  }

  private void updateDelay(long nowNanos) {
    int sampleCount = 0;
    int queuedCount = 0;
    for (Peer node : nodes) {
      long queueNanos = node.takeQueueNanos();
      sampleCount += queueNanos >= 0 ? 1 : 0;
      queuedCount +=
          queueNanos > (delayNanos == 0 ? START_QUEUE_NANOS : TARGET_QUEUE_NANOS) ? 1 : 0;
    }
    readsPerSecond +=
        (readCount * 1e9 / (double) (nowNanos - intervalStartNanos) - readsPerSecond) / 4;

    boolean congested =
        sampleCount >= MIN_NODE_COUNT
            && 2 * queuedCount > sampleCount
            && readsPerSecond >= MIN_FORWARDED_READS_PER_SECOND * columnCount;
    congestedIntervalCount = congested ? congestedIntervalCount + 1 : 0;
    boolean sparse = readsPerSecond < MIN_READS_PER_SECOND * gridNodes.length;
    if (sparse && nowNanos - pauseEndNanos < 0) {
      delayNanos = 0;
    } else if (!congested) {
      delayNanos =
          Math.max(
              0,
              delayNanos - (nowNanos - intervalStartNanos) / INTERVAL_NANOS * DELAY_STEP_NANOS / 2);
    } else if (delayNanos > 0 || congestedIntervalCount >= START_INTERVAL_COUNT) {
      delayNanos += DELAY_STEP_NANOS;
    }
    delayNanos =
        Math.min(
            delayNanos,
            sparse ? CacheMessage.ForwardedGet.MAX_DELAY_NANOS : MAX_DIRECT_DELAY_NANOS);
    forwarding = sparse && delayNanos > 0;
    intervalStartNanos = nowNanos;
    readCount = 0;
  }
}
