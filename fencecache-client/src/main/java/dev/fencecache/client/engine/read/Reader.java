package dev.fencecache.client.engine.read;

import dev.fencecache.client.engine.freshness.FreshAnswer;
import dev.fencecache.client.engine.freshness.FreshnessRule;
import dev.fencecache.client.engine.freshness.Prober;
import dev.fencecache.client.engine.freshness.ReadRequirement;
import dev.fencecache.client.engine.freshness.SessionState;
import dev.fencecache.client.engine.near.NearCache;
import dev.fencecache.client.engine.operation.ClientCounters;
import dev.fencecache.client.engine.operation.Operation;
import dev.fencecache.client.engine.operation.OperationScheduler;
import dev.fencecache.client.engine.routing.Router;
import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.Limits;
import dev.fencecache.core.runtime.Clock;
import dev.fencecache.core.runtime.NodeContext;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Answers reads from the near cache on the caller's thread, and submits a {@link ReadOperation} for
 * each other key. Its methods are thread-safe.
 */
public final class Reader {
  final Prober prober;
  final OperationScheduler scheduler;
  final FreshnessRule rule;
  final Router router;
  final NearCache nearCache;
  final OriginReader origins;
  final ClientCounters counters;
  final Revalidator revalidator;
  final BypassReads bypassReads;
  final FenceReader fences;
  // Their reads go straight to the connection for large values, which saves a round trip.
  final LargeKeys largeKeys = new LargeKeys(32_768);
  // Too small for that connection, but a hot one could fill a link. Their reads share a transfer.
  final LargeKeys mediumKeys = new LargeKeys(256);
  // The read that is transferring each large value.
  final Map<Key, ReadOperation> leadingReads = new HashMap<>();
  final StreamDelay streamDelay = new StreamDelay();
  final Clock clock;
  // The reads in progress that an origin has asked to retry later, with their followers.
  int postponedReadCount;

  public Reader(
      NodeContext context,
      Prober prober,
      OperationScheduler scheduler,
      FreshnessRule rule,
      Router router,
      NearCache nearCache,
      OriginReader origins,
      ClientCounters counters) {
    this.prober = prober;
    this.scheduler = scheduler;
    this.rule = rule;
    this.router = router;
    this.nearCache = nearCache;
    this.origins = origins;
    this.counters = counters;

    clock = context.getClock();
    revalidator = new Revalidator(context, prober, origins, counters);
    fences = new FenceReader(context, prober, router);
    bypassReads = new BypassReads(context, origins, counters);
  }

  public void readKey(
      SessionState session, Key key, ReadRequirement requirement, ReadCallback callback) {
    // A clock read waits for all earlier loads, so one between the lookups would serialize their
    // cache misses.
    long nowNanos = clock.readNanos();
    long nowWallMillis = clock.readWallMillis();
    nearCache.prefetcher.prefetchKey(session, key);
    FreshAnswer fresh = findNearAnswer(session, key, requirement, nowNanos, nowWallMillis);
    if (fresh == null) {
      readRemotely(session, key, requirement, nowNanos, callback);
    } else {
      callback.onAnswer(fresh);
    }
  }

  public void readRemotely(
      SessionState session,
      Key key,
      ReadRequirement requirement,
      long nowNanos,
      ReadCallback callback) {
    scheduler.queue.submit(List.of(createRead(session, key, requirement, nowNanos, callback)));
  }

  public void readKeys(
      SessionState session,
      List<Key> keys,
      ReadRequirement requirement,
      @Nullable DelayListener delayListener,
      Consumer<List<ReadOutcome>> callback) {
    Limits.checkRange("read_key_count", keys.size(), 0, Limits.MAX_READ_KEY_COUNT);
    new BatchRead(this, clock, session, keys, requirement, delayListener, callback).start();
  }

  /**
   * Passes the leading near hits to {@code consumer} until it returns false, and returns their
   * count.
   */
  public int readNearCache(
      SessionState session,
      List<Key> keys,
      ReadRequirement requirement,
      Predicate<FreshAnswer> consumer) {
    if (keys.size() > 1) {
      nearCache.prefetcher.prefetchKeys(session, keys);
    } else if (!keys.isEmpty()) {
      nearCache.prefetcher.prefetchKey(session, keys.get(0));
    }
    long nowNanos = clock.readNanos();
    long nowWallMillis = clock.readWallMillis();
    for (int index = 0; index < keys.size(); index++) {
      FreshAnswer fresh =
          findNearAnswer(session, keys.get(index), requirement, nowNanos, nowWallMillis);
      if (fresh == null) {
        return index;
      }
      if (!consumer.test(fresh)) {
        return index + 1;
      }
    }
    return keys.size();
  }

  @Nullable FreshAnswer findNearAnswer(
      SessionState session,
      Key key,
      ReadRequirement requirement,
      long nowNanos,
      long nowWallMillis) {
    Answer answer = requirement.primaryOnly() ? null : nearCache.findCurrentAnswer(key, nowNanos);
    if (answer == null) {
      return null;
    }
    FreshAnswer fresh =
        rule.accept(session, key, answer, requirement, null, null, nowNanos, nowWallMillis);
    // The event loop can have added a prefix, and then a sample, since the lookup.
    if (fresh == null || router.isUncached(key)) {
      return null;
    }
    counters.recordNearHit(key, nowNanos);
    nearCache.recordHit(key, nowNanos);
    return fresh;
  }

  /** Returns a read of a key that the near cache did not answer, for submission. */
  Operation createRead(
      SessionState session,
      Key key,
      ReadRequirement requirement,
      long startedAtNanos,
      ReadCallback callback) {
    nearCache.recordFetch(key, startedAtNanos);
    return new ReadOperation(this, session, key, requirement, startedAtNanos, callback);
  }
}
