package dev.fencecache.core.link;

import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.database.Callback;
import dev.fencecache.core.runtime.NodeContext;
import java.time.Duration;
import java.util.function.Consumer;

/**
 * Holds the history that a node works in. History ids are unordered, so a message from another
 * history does not tell which side is outdated; only a probe sent afterwards does. Confined to the
 * event loop.
 */
public final class HistoryTracker {
  private static final long MIN_PROBE_INTERVAL_NANOS = Duration.ofMillis(100).toNanos();

  private final NodeContext context;
  private final ProbeSource probeSource;
  private final Consumer<LogPosition> listener;
  private long historyId = LogPosition.NO_HISTORY;
  private boolean probing;
  private boolean probeRequired;

  /**
   * Creates a tracker with no history; {@link #verifyHistory} obtains the first.
   *
   * @param listener receives the probe from which each history, the first included, was adopted
   */
  public HistoryTracker(
      NodeContext context, ProbeSource probeSource, Consumer<LogPosition> listener) {
    this.context = context;
    this.probeSource = probeSource;
    this.listener = listener;
  }

  public long getHistoryId() {
    return historyId;
  }

  /** Adopts the history of a probe sent after this call. At most ten probes a second are sent. */
  public void verifyHistory() {
    probeRequired = true;
    if (!probing) {
      sendProbeIfRequired();
    }
  }

  private void sendProbeIfRequired() {
    probing = probeRequired;
    probeRequired = false;
    if (probing) {
      probeSource.probe(Callback.of(this::adoptHistory, error -> retryProbe()));
    }
  }

  private void retryProbe() {
    probeRequired = true;
    context.schedule(MIN_PROBE_INTERVAL_NANOS, this::sendProbeIfRequired);
  }

  private void adoptHistory(LogPosition probe) {
    context.schedule(MIN_PROBE_INTERVAL_NANOS, this::sendProbeIfRequired);
    if (probe.historyId() != historyId) {
      if (historyId != LogPosition.NO_HISTORY) {
        context.getMetrics().getCounter("history_changes_total").increment();
      }
      historyId = probe.historyId();
      listener.accept(probe);
    }
  }
}
