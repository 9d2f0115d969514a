package dev.fencecache.core.link;

import dev.fencecache.core.data.ErrorCode;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.data.RequestError;
import dev.fencecache.core.database.Callback;
import dev.fencecache.core.runtime.NodeContext;
import dev.fencecache.core.runtime.Timer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Shares upstream probes among callers, so that the upstream rate does not depend on their number.
 * Every call completes, by a timeout if need be. Confined to the event loop.
 */
public final class ProbeBatcher implements ProbeSource {
  private static final Duration DEFAULT_MIN_INTERVAL = Duration.ofMillis(2);
  // A probe passes three batchers. If each awaited its previous batch, a caller would wait for
  // several rounds of the database. Instead the interval grows by this much times the square of the
  // pending batches, which limits the load on a stalled link.
  private static final long PENDING_INTERVAL_NANOS = Duration.ofMillis(2).toNanos();
  private static final long MAX_INTERVAL_NANOS = Duration.ofMillis(100).toNanos();
  private static final Duration TIMEOUT = Duration.ofSeconds(4);
  private static final int MAX_BATCH_SIZE = 50_000;

  private final NodeContext context;
  private final ProbeSource upstream;
  private final long minIntervalNanos;
  // Invariant: a caller is in a sent batch only if it arrived before that batch's probe was sent.
  // An earlier probe could miss a write that was committed before the caller's request.
  private final Deque<SentBatch> sentBatches = new ArrayDeque<>();
  private List<Callback<LogPosition>> unsentCallers = new ArrayList<>();
  private @Nullable Timer sendTimer;
  private long sentBatchCount;
  private long sentAtNanos;

  private record SentBatch(long index, List<Callback<LogPosition>> callers, Timer timeout) {}

  /** Creates a node's last batcher, which counts the probes that leave the node. */
  public ProbeBatcher(NodeContext context, ProbeSource upstream) {
    this(
        context,
        callback -> {
          context.getMetrics().getCounter("upstream_probes_total").increment();
          upstream.probe(callback);
        },
        DEFAULT_MIN_INTERVAL);
  }

  /**
   * Creates a batcher in front of another, which gets at most one probe per {@code minInterval}.
   */
  public ProbeBatcher(NodeContext context, ProbeSource upstream, Duration minInterval) {
    this.context = context;
    this.upstream = upstream;
    this.minIntervalNanos = minInterval.toNanos();
    this.sentAtNanos = context.getClock().readNanos() - minIntervalNanos;
  }

  @Override
  public void probe(Callback<LogPosition> callback) {
    if (unsentCallers.size() >= MAX_BATCH_SIZE) {
      callback.onFailure(
          RequestError.of(ErrorCode.OVERLOADED, "probe batch is full at size=" + MAX_BATCH_SIZE));
      return;
    }
    unsentCallers.add(callback);
    if (unsentCallers.size() == 1) {
      scheduleBatch();
    }
  }

  private void scheduleBatch() {
    if (sendTimer != null) {
      sendTimer.cancel();
      sendTimer = null;
    }
    if (unsentCallers.isEmpty()) {
      return;
    }
    long intervalNanos =
        Math.min(
            MAX_INTERVAL_NANOS,
            minIntervalNanos
                + (long) sentBatches.size() * sentBatches.size() * PENDING_INTERVAL_NANOS);
    long delayNanos = sentAtNanos + intervalNanos - context.getClock().readNanos();
    if (delayNanos > 0) {
      sendTimer = context.schedule(delayNanos, this::sendBatch);
    } else {
      sendBatch();
    }
  }

  private void sendBatch() {
    long index = sentBatchCount++;
    Timer timeout = context.schedule(TIMEOUT.toNanos(), () -> expireBatch(index));
    sentBatches.add(new SentBatch(index, unsentCallers, timeout));
    unsentCallers = new ArrayList<>();
    sentAtNanos = context.getClock().readNanos();
    upstream.probe(
        Callback.of(
            position -> completeBatches(index, caller -> caller.onSuccess(position)),
            error -> completeBatches(index, caller -> caller.onFailure(error))));
  }

  private void expireBatch(long index) {
    var error =
        RequestError.of(ErrorCode.UNAVAILABLE, "probe exceeded timeout_ms=" + TIMEOUT.toMillis());
    completeBatches(index, caller -> caller.onFailure(error));
  }

  /** Completes batch {@code lastIndex} and the earlier ones, whose callers also preceded it. */
  private void completeBatches(long lastIndex, Consumer<Callback<LogPosition>> completion) {
    var callers = new ArrayList<Callback<LogPosition>>();
    while (!sentBatches.isEmpty() && sentBatches.getFirst().index() <= lastIndex) {
      SentBatch batch = sentBatches.removeFirst();
      batch.timeout().cancel();
      callers.addAll(batch.callers());
    }
    callers.forEach(completion);
    scheduleBatch();
  }
}
