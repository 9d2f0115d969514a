package dev.fencecache.client.engine;

import dev.fencecache.client.engine.commit.CommitOperation;
import dev.fencecache.client.engine.freshness.FreshnessRule;
import dev.fencecache.client.engine.freshness.ReadRequirement;
import dev.fencecache.client.engine.freshness.SessionState;
import dev.fencecache.client.engine.freshness.SessionToken;
import dev.fencecache.client.engine.loop.DeadlineQueue;
import dev.fencecache.client.engine.near.NearCacheFeed;
import dev.fencecache.client.engine.near.NearCachePrefetcher;
import dev.fencecache.client.engine.operation.ClientCounters;
import dev.fencecache.client.engine.operation.Operation;
import dev.fencecache.client.engine.operation.ProbeOperation;
import dev.fencecache.client.engine.operation.ResultCallback;
import dev.fencecache.client.engine.operation.SubmissionQueue;
import dev.fencecache.client.engine.read.BatchRead;
import dev.fencecache.client.engine.read.ReadCallback;
import dev.fencecache.client.engine.read.ReadOutcome;
import dev.fencecache.client.engine.routing.ViewWatcher;
import dev.fencecache.client.exception.InvalidTokenException;
import dev.fencecache.client.exception.UnavailableException;
import dev.fencecache.core.cluster.ClusterView;
import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.Limits;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.data.Receipt;
import dev.fencecache.core.data.Transaction;
import dev.fencecache.core.runtime.NodeContext;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The client's state machines behind a callback interface that copies nothing, for the gateway and
 * the simulator. Applications use {@code FenceCacheClient}.
 *
 * <p>Thread-safe. A callback runs once, on the event loop or inside the call, and must not block or
 * throw.
 */
public final class ClientEngine {
  private final EngineComponents components;
  private final ViewWatcher viewWatcher;
  private final NearCacheFeed nearCacheFeed;
  private final NearCachePrefetcher prefetcher;
  private final int maxSessionKeyCount;
  private final boolean hasNearCache;

  /** Creates an engine that learns the view from any of {@code seeds}. */
  public ClientEngine(NodeContext context, List<Member> seeds, ClientSettings settings) {
    this.components = new EngineComponents(context, settings);
    this.viewWatcher = new ViewWatcher(context, seeds, this::updateView);
    this.nearCacheFeed = new NearCacheFeed(components, settings.nearCache());
    this.prefetcher = components.nearCache.prefetcher;
    this.hasNearCache = settings.nearCache().maxBytes() > 0;
    this.maxSessionKeyCount = settings.maxSessionKeyCount();
  }

  /** Starts to connect. Calls that are made before the first probe succeeds wait for it. */
  public void start() {
    components.context.execute(viewWatcher::start);
    components.context.execute(nearCacheFeed::start);
  }

  /** Fails the calls in progress and all later ones, and closes the connections. */
  public void close() {
    components.readQueue.close();
    components.commitQueue.close();
    components.context.execute(this::closeOnEventLoop);
  }

  public ClientCounters getCounters() {
    return components.counters;
  }

  /** Returns the current history, or {@link LogPosition#NO_HISTORY} before the first probe. */
  public long getHistoryId() {
    return components.prober.getWindow().historyId;
  }

  /** Returns {@code message} with the reason why the primary refuses probes, if any. */
  public String appendRefusalReason(String message) {
    return components.prober.appendRefusalReason(message);
  }

  /** Opens a session that starts from this engine's first probe. */
  public SessionState openSession() {
    return new SessionState(components.prober.getWindow(), maxSessionKeyCount);
  }

  /**
   * Opens a session with the floors of an untrusted token, which its first call verifies.
   *
   * @throws InvalidTokenException if the token is malformed
   */
  public SessionState resumeSession(String token) {
    SessionToken parsed = SessionToken.parse(token);
    return parsed.isEmpty() ? openSession() : new SessionState(parsed, maxSessionKeyCount);
  }

  /** Returns a token for the session's floors. */
  public String exportToken(SessionState session) {
    return exportToken(session, null);
  }

  /** Returns a token for the session's floors and a {@link ReadRequirement#minimum}. */
  public String exportToken(SessionState session, @Nullable LogPosition minimum) {
    return session.createToken(components.prober.getWindow(), minimum).format();
  }

  /** Returns a token whose floor for every key is {@code floor}. */
  public static String formatToken(LogPosition floor) {
    return new SessionToken(floor.historyId(), floor.position(), List.of()).format();
  }

  /** Reads one key. */
  public void read(
      SessionState session, Key key, ReadRequirement requirement, ReadCallback callback) {
    // A clock read waits for all earlier loads, so one between the lookups would serialize their
    // cache misses.
    long nowNanos = components.clock.readNanos();
    if (hasNearCache) {
      long nowWallMillis = components.clock.readWallMillis();
      prefetcher.prefetchKey(session, key);
      Answer answer = components.findNearAnswer(key, requirement, nowNanos);
      if (answer != null) {
        long ageNanos =
            components.acceptNearAnswer(session, key, answer, requirement, nowNanos, nowWallMillis);
        if (ageNanos != FreshnessRule.REJECTED) {
          callback.onAnswer(answer, ageNanos);
          return;
        }
      }
    }
    Operation read = components.createRead(session, key, requirement, nowNanos, callback);
    if (callback.isAwaited()) {
      components.readScheduler.submitAwaited(read);
    } else {
      components.readQueue.submit(read);
    }
  }

  /**
   * Passes the near-cache answers of a few {@code keys} to {@code consumer}, until one has none
   * that passes the freshness rule or the consumer returns false. The clocks are read once, so the
   * consumer must not block. Call it on the event loop.
   *
   * @return the number of answers passed
   */
  public int readNearCache(
      SessionState session,
      List<Key> keys,
      ReadRequirement requirement,
      Predicate<Answer> consumer) {
    if (keys.size() > 1) {
      prefetcher.prefetchKeys(session, keys);
    }
    long nowNanos = components.clock.readNanos();
    long nowWallMillis = components.clock.readWallMillis();
    for (int index = 0; index < keys.size(); index++) {
      Key key = keys.get(index);
      Answer answer = components.findNearAnswer(key, requirement, nowNanos);
      if (answer == null
          || components.acceptNearAnswer(session, key, answer, requirement, nowNanos, nowWallMillis)
              == FreshnessRule.REJECTED) {
        return index;
      }
      if (!consumer.test(answer)) {
        return index + 1;
      }
    }
    return keys.size();
  }

  /** Reads several keys, and delivers an outcome for each, in order. */
  public void readAll(
      SessionState session,
      List<Key> keys,
      ReadRequirement requirement,
      Consumer<List<ReadOutcome>> callback) {
    Limits.checkRange("read_key_count", keys.size(), 0, Limits.MAX_READ_KEY_COUNT);
    new BatchRead(components, session, keys, requirement, callback).start();
  }

  /** Commits a transaction, retrying under its request id across a failover. */
  public void commit(
      SessionState session, Transaction transaction, ResultCallback<Receipt> callback) {
    components.commitQueue.submit(new CommitOperation(components, session, transaction, callback));
  }

  /** Delivers the result of a probe that is sent after this call. */
  public void probe(ResultCallback<LogPosition> callback) {
    components.readQueue.submit(new ProbeOperation(components, openSession(), callback));
  }

  /** Delivers a verified position at or after every floor of an untrusted token. */
  public void verifyToken(String token, ResultCallback<LogPosition> callback) {
    SessionState session;
    try {
      session = resumeSession(token);
    } catch (InvalidTokenException e) {
      callback.onFailure(e);
      return;
    }
    components.readQueue.submit(new ProbeOperation(components, session, callback));
  }

  /**
   * Applies the freshness rule again to an answer whose delivery was delayed. If it fails, the key
   * must be read again. An answer whose {@code validFrom} exceeds its {@code validThrough} always
   * fails, so an answer that is delivered at once should not be checked again.
   */
  public boolean recheck(SessionState session, Key key, Answer answer) {
    return components.rule.accept(session, key, answer, ReadRequirement.DEFAULT, null, null)
        != FreshnessRule.REJECTED;
  }

  /**
   * Returns the present proven age, in nanoseconds, of an answer that was delivered earlier, or a
   * negative number if it no longer meets the staleness floor.
   */
  public long recheckStaleness(Answer answer) {
    return components.rule.recheckStaleness(
        answer, components.clock.readNanos(), components.clock.readWallMillis());
  }

  private void updateView(ClusterView view) {
    if (!view.uncachedPrefixes().equals(components.router.getView().uncachedPrefixes())) {
      components.nearCache.clear();
    }
    nearCacheFeed.updateView(view);
    components.prober.updateView(view);
    components.router.updateView(view);
  }

  private void closeOnEventLoop() {
    components.nearCacheTasks.runAllTasks();
    components.commitTasks.runAllTasks();
    for (DeadlineQueue.Entry entry : components.deadlines.listEntries()) {
      if (entry instanceof Operation operation) {
        operation.fail(new UnavailableException(SubmissionQueue.CLOSED_MESSAGE));
      }
    }
    components.readScheduler.failBacklog();
    components.commitScheduler.failBacklog();
    viewWatcher.close();
    nearCacheFeed.close();
    components.prober.close();
    components.router.close();
  }
}
