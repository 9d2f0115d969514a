package dev.fencecache.store.raft;

import dev.fencecache.core.metrics.Metrics;
import dev.fencecache.core.runtime.Clock;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Counts and logs the delays that hold up commits, with the stage that was slow. Thread-safe. */
final class StallLog {
  private static final Logger LOG = LoggerFactory.getLogger(StallLog.class);
  private static final long MIN_STALL_MILLIS = 60;
  private static final long MIN_LOG_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();
  private static final int MAX_TRACE_COUNT = 64;

  /** The steps of an entry on the leader. The sync and the replication run in parallel. */
  enum Stage {
    SYNC_STARTED,
    SENT,
    ACKNOWLEDGED,
    COMMITTED
  }

  private record Trace(long index, long startedAtNanos, Map<Stage, Long> millisByStage) {}

  private record LoggedStall(long loggedAtNanos, long durationMillis) {}

  private final Clock clock;
  private final Metrics metrics;
  private final Deque<Trace> traces = new ArrayDeque<>();
  private final Map<String, LoggedStall> lastStallsByKind = new HashMap<>();

  StallLog(Clock clock, Metrics metrics) {
    this.clock = clock;
    this.metrics = metrics;
  }

  /** Starts to trace the entry that is about to be appended at {@code index}. */
  synchronized void startTrace(long index, long proposedAtNanos) {
    traces.removeIf(trace -> trace.index >= index || trace.index <= index - MAX_TRACE_COUNT);
    traces.addLast(new Trace(index, proposedAtNanos, new EnumMap<>(Stage.class)));
  }

  /** Records that every entry through {@code lastIndex} has reached {@code stage}. */
  synchronized void recordStage(Stage stage, long lastIndex) {
    for (Trace trace : traces) {
      if (trace.index <= lastIndex) {
        trace.millisByStage.putIfAbsent(stage, computeMillisSince(trace.startedAtNanos));
      }
    }
  }

  /** Records that the entry at {@code index} has been applied. */
  synchronized void finishTrace(long index) {
    while (!traces.isEmpty() && traces.getFirst().index <= index) {
      Trace trace = traces.removeFirst();
      checkDuration("commit", trace.startedAtNanos, trace.millisByStage);
    }
  }

  /** Reports a stall of {@code kind} if too much time has passed since {@code startedAtNanos}. */
  synchronized void checkDuration(String kind, long startedAtNanos) {
    checkDuration(kind, startedAtNanos, Map.of());
  }

  private void checkDuration(String kind, long startedAtNanos, Map<Stage, Long> millisByStage) {
    long durationMillis = computeMillisSince(startedAtNanos);
    if (durationMillis < MIN_STALL_MILLIS) {
      return;
    }
    metrics.getCounter("store_stalls_total", "kind", kind).increment();
    long nowNanos = clock.readNanos();
    LoggedStall last = lastStallsByKind.get(kind);
    if (last == null
        || nowNanos - last.loggedAtNanos >= MIN_LOG_INTERVAL_NANOS
        || durationMillis >= 2 * last.durationMillis) {
      lastStallsByKind.put(kind, new LoggedStall(nowNanos, durationMillis));
      var stages = new StringBuilder();
      millisByStage.forEach(
          (stage, millis) ->
              stages
                  .append(' ')
                  .append(stage.name().toLowerCase(Locale.ROOT))
                  .append("_ms=")
                  .append(millis));
      LOG.warn("Slow {}: duration_ms={}{}", kind, durationMillis, stages);
    }
  }

  private long computeMillisSince(long startedAtNanos) {
    return Duration.ofNanos(clock.readNanos() - startedAtNanos).toMillis();
  }
}
