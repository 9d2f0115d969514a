package dev.fencecache.client.engine.read;

import dev.fencecache.client.engine.freshness.FreshAnswer;
import dev.fencecache.client.engine.freshness.ProbeWindow;
import dev.fencecache.client.engine.freshness.ReadRequirement;
import dev.fencecache.client.engine.freshness.SessionState;
import dev.fencecache.client.engine.routing.DirectRoutes;
import dev.fencecache.client.engine.routing.LargeValueLink;
import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.message.CacheMessage;
import dev.fencecache.core.message.Message;
import dev.fencecache.core.metrics.Counter;
import dev.fencecache.core.runtime.BlockingConnection;
import dev.fencecache.core.runtime.NodeContext;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Lets one blocked caller at a time ask a cache node on its own thread, which saves the two
 * wake-ups of a read through the event loop (journal/direct-reads.md). Only a prompt hit that
 * passes the freshness rule ends the read. The event loop handles every other outcome as a new
 * read.
 *
 * <p>It is active while blocking reads are frequent and mostly hit, since it then costs a timer and
 * a second connection to each node. Thread-safe.
 */
public final class DirectReader {
  private static final long TICK_NANOS = Duration.ofMillis(20).toNanos();
  private static final int TICKS_PER_PERIOD = 10;
  private static final long PERIOD_NANOS = TICKS_PER_PERIOD * TICK_NANOS;

  /** This many reads in a period save more wake-ups than its ticks cost. */
  private static final int MIN_READ_COUNT = 100;

  /** After an inactive time this long, the connections close. */
  private static final long IDLE_NANOS = Duration.ofSeconds(10).toNanos();

  /** With more concurrent reads, a direct one costs more than a share of their packet. */
  private static final long MAX_OVERLAPS_PER_HIT = 4;

  /** The pause after a period in which most direct reads failed or overlapped with many others. */
  private static final long BACKOFF_NANOS = Duration.ofSeconds(2).toNanos();

  /** An older entry needs the {@link Revalidator}, and therefore the event loop. */
  private static final long MAX_ENTRY_AGE_NANOS = Duration.ofSeconds(2).toNanos();

  /** On a slower network a wake-up is a negligible part of a read. */
  private static final long MAX_TIMEOUT_NANOS = Duration.ofMillis(20).toNanos();

  private record Hit(Key key, Answer answer) {}

  private final NodeContext context;
  private final Reader reader;
  private final long defaultTimeoutNanos;
  private final DirectRoutes routes;
  private final Counter hitCounter;
  private final Counter fallbackCounter;
  private final Queue<Hit> hits = new ConcurrentLinkedQueue<>();
  private final AtomicInteger fallbackCount = new AtomicInteger();
  private final LongAdder overlapCount = new LongAdder();
  private final AtomicBoolean active = new AtomicBoolean();
  private volatile DirectRoutes.@Nullable Table table;
  private volatile boolean closed;

  // The caller that sets this owns the connections and the three fields below.
  private final AtomicBoolean locked = new AtomicBoolean();
  private long lastCallId;
  private long periodStartNanos;
  private int periodReadCount;

  // Confined to the event loop.
  private int hitCount;
  private long activationCount;

  public DirectReader(
      NodeContext context,
      Reader reader,
      Duration defaultTimeout,
      Function<Member, BlockingConnection> connector) {
    this.context = context;
    this.reader = reader;
    defaultTimeoutNanos = defaultTimeout.toNanos();
    routes = new DirectRoutes(reader.router, connector);
    hitCounter = context.getMetrics().getCounter("direct_reads_total", "outcome", "hit");
    fallbackCounter = context.getMetrics().getCounter("direct_reads_total", "outcome", "fallback");
    periodStartNanos = reader.clock.readNanos();
  }

  /** Like {@link Reader#readKey}, but can block for one call to a cache node. */
  public void readKey(
      SessionState session, Key key, ReadRequirement requirement, ReadCallback callback) {
    long nowNanos = reader.clock.readNanos();
    long nowWallMillis = reader.clock.readWallMillis();
    reader.nearCache.prefetcher.prefetchKey(session, key);
    FreshAnswer fresh = reader.findNearAnswer(session, key, requirement, nowNanos, nowWallMillis);
    if (fresh == null && !locked.get() && locked.compareAndSet(false, true)) {
      try {
        fresh = tryReadDirectly(session, key, requirement, nowNanos, nowWallMillis);
      } finally {
        locked.set(false);
      }
    } else if (fresh == null && table != null) {
      overlapCount.increment();
    }
    if (fresh == null) {
      reader.readRemotely(session, key, requirement, nowNanos, callback);
    } else {
      callback.onAnswer(fresh);
    }
  }

  /** Offers the earlier hits to the near cache, before a commit that could replace one. */
  public void flushHits() {
    if (!hits.isEmpty()) {
      context.execute(this::recordHits);
    }
  }

  public void close() {
    closed = true;
    context.execute(routes::closeConnections);
  }

  private @Nullable FreshAnswer tryReadDirectly(
      SessionState session,
      Key key,
      ReadRequirement requirement,
      long nowNanos,
      long nowWallMillis) {
    // A refetched near entry must be replaced at once, which only the event loop can do.
    if (closed
        || requirement.primaryOnly()
        || session.getUnverifiedFloor() != null
        || reader.router.isUncached(key)
        || reader.largeKeys.containsKey(key)
        || reader.nearCache.findAnswer(key) != null) {
      return null;
    }
    DirectRoutes.Table routeTable = table;
    if (routeTable == null) {
      countInactiveRead(nowNanos);
      return null;
    }
    BlockingConnection connection = routeTable.findConnection(key);
    ProbeWindow window = reader.prober.getWindow();
    long floor =
        window.findFloor(
            Math.min(MAX_ENTRY_AGE_NANOS, requirement.getMaxSampleAgeNanos()),
            nowNanos,
            nowWallMillis);
    long readTimeoutNanos =
        requirement.timeoutNanos() == 0 ? defaultTimeoutNanos : requirement.timeoutNanos();
    if (connection == null
        || floor == ProbeWindow.NO_FLOOR
        || routeTable.timeoutNanos() > Math.min(MAX_TIMEOUT_NANOS, readTimeoutNanos / 4)) {
      return null;
    }
    Message reply =
        connection.call(
            new CacheMessage.Get(
                ++lastCallId,
                key,
                window.historyId,
                floor,
                LargeValueLink.MAX_SMALL_VALUE_BYTES,
                /* hitOnly= */ true),
            routeTable.timeoutNanos());
    FreshAnswer fresh =
        reply instanceof CacheMessage.Hit hit
            ? reader.rule.accept(session, key, hit.answer(), requirement, null, null)
            : null;
    // The event loop can have added a prefix, and then a sample, during the call.
    if (fresh == null || reader.router.isUncached(key)) {
      fallbackCounter.increment();
      fallbackCount.incrementAndGet();
      return null;
    }
    reader.counters.recordRemoteRead(key, /* isCacheHit= */ true, reader.clock, nowNanos);
    hitCounter.increment();
    reader.nearCache.recordFetch(key, nowNanos);
    // If the event loop is blocked, the expiry of its probes ends the growth of this queue.
    hits.add(new Hit(key, fresh.getAnswer()));
    return fresh;
  }

  private void countInactiveRead(long nowNanos) {
    if (nowNanos - periodStartNanos > PERIOD_NANOS) {
      periodStartNanos = nowNanos;
      periodReadCount = 0;
    }
    if (++periodReadCount == MIN_READ_COUNT && active.compareAndSet(false, true)) {
      context.execute(this::activate);
    }
  }

  private void activate() {
    activationCount++;
    // The connections need the first period to open.
    hitCount = MIN_READ_COUNT;
    fallbackCount.set(0);
    runTick(0);
  }

  private void runTick(int tickIndex) {
    recordHits();
    if (closed) {
      return;
    }
    if (tickIndex == TICKS_PER_PERIOD) {
      long overlaps = overlapCount.sumThenReset();
      boolean wasteful =
          fallbackCount.getAndSet(0) > hitCount || overlaps > MAX_OVERLAPS_PER_HIT * hitCount;
      if (wasteful || hitCount < MIN_READ_COUNT / 2) {
        deactivate(wasteful ? BACKOFF_NANOS : TICK_NANOS);
        return;
      }
      hitCount = 0;
    }
    table = routes.computeTable(reader.clock.readNanos());
    context.schedule(TICK_NANOS, () -> runTick(tickIndex % TICKS_PER_PERIOD + 1));
  }

  private void deactivate(long pauseNanos) {
    table = null;
    context.schedule(
        pauseNanos,
        () -> {
          recordHits();
          active.set(false);
        });
    long endedActivation = activationCount;
    context.schedule(
        IDLE_NANOS,
        () -> {
          if (activationCount == endedActivation) {
            hits.clear();
            routes.closeConnections();
          }
        });
  }

  private void recordHits() {
    long historyId = reader.prober.getWindow().historyId;
    for (Hit hit; (hit = hits.poll()) != null; ) {
      hitCount++;
      reader.router.getHedgeBudget().recordRead();
      if (hit.answer().historyId() == historyId && !reader.router.isUncached(hit.key())) {
        reader.fences.recordHit(hit.answer());
        reader.nearCache.offerAnswer(hit.key(), hit.answer());
      }
    }
  }
}
