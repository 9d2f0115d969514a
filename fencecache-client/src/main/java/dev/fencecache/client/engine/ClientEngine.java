package dev.fencecache.client.engine;

import dev.fencecache.client.engine.commit.CommitOperation;
import dev.fencecache.client.engine.commit.CommitOptions;
import dev.fencecache.client.engine.commit.CommitOrder;
import dev.fencecache.client.engine.commit.PermitOperation;
import dev.fencecache.client.engine.freshness.CommitBound;
import dev.fencecache.client.engine.freshness.FreshAnswer;
import dev.fencecache.client.engine.freshness.FreshnessRule;
import dev.fencecache.client.engine.freshness.Prober;
import dev.fencecache.client.engine.freshness.ReadRequirement;
import dev.fencecache.client.engine.freshness.SessionState;
import dev.fencecache.client.engine.freshness.SessionToken;
import dev.fencecache.client.engine.loop.BackgroundQueue;
import dev.fencecache.client.engine.loop.DeadlineQueue;
import dev.fencecache.client.engine.near.NearCache;
import dev.fencecache.client.engine.near.NearCacheFeed;
import dev.fencecache.client.engine.operation.ClientCounters;
import dev.fencecache.client.engine.operation.OperationScheduler;
import dev.fencecache.client.engine.operation.ProbeOperation;
import dev.fencecache.client.engine.operation.ResultCallback;
import dev.fencecache.client.engine.read.DelayListener;
import dev.fencecache.client.engine.read.DirectReader;
import dev.fencecache.client.engine.read.HotKeyQuery;
import dev.fencecache.client.engine.read.KeyedProbeOperation;
import dev.fencecache.client.engine.read.OriginReader;
import dev.fencecache.client.engine.read.ReadCallback;
import dev.fencecache.client.engine.read.ReadOutcome;
import dev.fencecache.client.engine.read.Reader;
import dev.fencecache.client.engine.routing.CacheUpdater;
import dev.fencecache.client.engine.routing.MembershipWatcher;
import dev.fencecache.client.engine.routing.Router;
import dev.fencecache.client.exception.InvalidTokenException;
import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.cluster.Membership;
import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.Lineage;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.data.Permit;
import dev.fencecache.core.data.Receipt;
import dev.fencecache.core.data.TransactionRequest;
import dev.fencecache.core.runtime.BlockingConnection;
import dev.fencecache.core.runtime.Clock;
import dev.fencecache.core.runtime.NodeContext;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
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
  // A wake-up and a packet cost many times as much as a read (journal/open-loop-batching.md).
  private static final Duration MAX_READ_DELAY = Duration.ofMillis(2);
  private static final Duration MAX_COMMIT_DELAY = Duration.ofMillis(4);

  private final NodeContext context;
  private final Clock clock;
  private final ClientCounters counters;
  private final DeadlineQueue deadlines;
  private final Prober prober;
  private final FreshnessRule rule;
  private final Router router;
  private final CacheUpdater cacheUpdater;
  private final MembershipWatcher membershipWatcher;
  private final NearCache nearCache;
  private final NearCacheFeed nearCacheFeed;
  private final BackgroundQueue commitTasks;
  private final CommitOrder commitOrder;
  private final OperationScheduler readScheduler;
  private final OperationScheduler commitScheduler;
  private final Reader reader;
  private final int maxSessionKeyCount;
  private volatile boolean jsonValues;
  private final Duration timeout;
  private volatile @Nullable DirectReader directReader;

  /** Creates an engine that learns the membership from any of {@code seeds}. */
  public ClientEngine(NodeContext context, List<Member> seeds, ClientSettings settings) {
    this.context = context;
    clock = context.getClock();
    counters = new ClientCounters(context.getMetrics());
    deadlines = new DeadlineQueue(context);
    prober = new Prober(context, settings.probeInterval());
    prober.setLocation(settings.location());
    rule = new FreshnessRule(clock, prober);
    // Each expiry of a hedge delay would otherwise sort all timeouts too.
    var timeouts = new DeadlineQueue(context);
    readScheduler =
        new OperationScheduler(
            context,
            timeouts,
            prober,
            settings.timeout(),
            "max_pending_read_count",
            settings.maxPendingReadCount());
    router =
        new Router(
            context, deadlines, settings.minHedgeDelay(), settings.location(), readScheduler);
    cacheUpdater = new CacheUpdater(clock, router);
    membershipWatcher = new MembershipWatcher(context, seeds, this::updateMembership);
    nearCache =
        new NearCache(clock, context.getMetrics(), router::isUncached, settings.nearCache());
    nearCacheFeed =
        new NearCacheFeed(context, prober, router, nearCache, counters, settings.nearCache());
    commitTasks = new BackgroundQueue(context);
    commitOrder = new CommitOrder(context);
    commitScheduler =
        new OperationScheduler(
            context,
            timeouts,
            prober,
            settings.timeout(),
            "max_pending_commit_bytes",
            settings.maxPendingCommitBytes());
    var origins =
        new OriginReader(context, deadlines, prober, router, counters, cacheUpdater, nearCache);
    reader = new Reader(context, prober, readScheduler, rule, router, nearCache, origins, counters);
    maxSessionKeyCount = settings.maxSessionKeyCount();
    timeout = settings.timeout();
    prober.setMembershipListener(this::handlePrimaryMembership);
  }

  /** Starts to connect. Calls that are made before the first probe succeeds wait for it. */
  public void start() {
    context.execute(membershipWatcher::start);
    context.execute(nearCacheFeed::start);
  }

  /**
   * Lets frequent, independent calls wait briefly for each other, if {@code condition} holds on
   * their thread. A caller must call {@link #endCallDelay} before it blocks.
   */
  public void allowCallDelay(BooleanSupplier condition) {
    readScheduler.enablePolling(MAX_READ_DELAY, condition);
    commitScheduler.enablePolling(MAX_COMMIT_DELAY, condition);
  }

  /** Lets {@link #readBlocking} use the connections of {@code connector}. Call it once. */
  public void allowDirectReads(Function<Member, BlockingConnection> connector) {
    directReader = new DirectReader(context, reader, timeout, connector);
  }

  public void endCallDelay() {
    readScheduler.queue.endDelay();
    commitScheduler.queue.endDelay();
  }

  /** Fails the calls in progress and all later ones, and closes the connections. */
  public void close() {
    readScheduler.queue.close();
    commitScheduler.queue.close();
    DirectReader direct = directReader;
    if (direct != null) {
      direct.close();
    }
    context.execute(this::closeOnEventLoop);
  }

  public ClientCounters getCounters() {
    return counters;
  }

  /** Returns the current history, or {@link LogPosition#NO_HISTORY} before the first probe. */
  public long getHistoryId() {
    return prober.getWindow().historyId;
  }

  /** Returns what the current history shares with earlier ones. */
  public Lineage getLineage() {
    return prober.getWindow().lineage;
  }

  /** Returns whether the database's values are JSON texts. It is known before the first answer. */
  public boolean hasJsonValues() {
    return jsonValues;
  }

  public Duration getTimeout() {
    return timeout;
  }

  /** Returns {@code message} with the reason why the primary refuses probes, if any. */
  public String appendRefusalReason(String message) {
    return prober.appendRefusalReason(message);
  }

  /** Returns a warning if this client's zone has no cache node. */
  public @Nullable String getZoneWarning() {
    return router.getZoneWarning();
  }

  /** Opens a session that starts from this engine's first probe. */
  public SessionState openSession() {
    return new SessionState(prober.getWindow(), maxSessionKeyCount);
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
    return session.createToken(prober.getWindow(), minimum).format();
  }

  /** Returns a token whose floor for every key is {@code floor}. */
  public static String formatToken(LogPosition floor) {
    return new SessionToken(floor.historyId(), floor.position(), List.of()).format();
  }

  /** Reads one key. */
  public void read(
      SessionState session, Key key, ReadRequirement requirement, ReadCallback callback) {
    reader.readKey(session, key, requirement, callback);
  }

  /** Like {@link #read}, for a thread that will wait for the answer. It can block briefly. */
  public void readBlocking(
      SessionState session, Key key, ReadRequirement requirement, ReadCallback callback) {
    DirectReader direct = directReader;
    if (direct == null) {
      reader.readKey(session, key, requirement, callback);
    } else {
      direct.readKey(session, key, requirement, callback);
    }
  }

  /** Reads one key from a cache node, even if the near cache has it. */
  public void readRemotely(SessionState session, Key key, ReadCallback callback) {
    reader.readRemotely(session, key, ReadRequirement.DEFAULT, clock.readNanos(), callback);
  }

  /** Returns some of the keys that the cluster's clients read most. Call it after a probe. */
  public CompletableFuture<List<Key>> listHotKeys() {
    var result = new CompletableFuture<List<Key>>();
    var query = new HotKeyQuery(deadlines, result);
    context.execute(() -> query.start(router, getHistoryId(), context.getRandom()));
    return result;
  }

  /**
   * Passes the near-cache answers of a few {@code keys} to {@code consumer}, until one has none
   * that passes the freshness rule or the consumer returns false. The clocks are read once, so the
   * consumer must not block.
   *
   * @return the number of answers passed
   */
  public int readNearCache(
      SessionState session,
      List<Key> keys,
      ReadRequirement requirement,
      Predicate<FreshAnswer> consumer) {
    return reader.readNearCache(session, keys, requirement, consumer);
  }

  /** Reads several keys, and delivers an outcome for each, in order. */
  public void readAll(
      SessionState session,
      List<Key> keys,
      ReadRequirement requirement,
      Consumer<List<ReadOutcome>> callback) {
    readAll(session, keys, requirement, null, callback);
  }

  /** The same, and shows {@code delayListener} the outcomes that wait for a slow key. */
  public void readAll(
      SessionState session,
      List<Key> keys,
      ReadRequirement requirement,
      @Nullable DelayListener delayListener,
      Consumer<List<ReadOutcome>> callback) {
    reader.readKeys(session, keys, requirement, delayListener, callback);
  }

  /** Commits a transaction, retrying under its request id across a failover. */
  public void commit(
      SessionState session, TransactionRequest transaction, ResultCallback<Receipt> callback) {
    commit(session, transaction, CommitOptions.AWAITED, callback);
  }

  /** Commits a transaction in the order that {@code options} require. */
  public void commit(
      SessionState session,
      TransactionRequest transaction,
      CommitOptions options,
      ResultCallback<Receipt> callback) {
    var commit =
        new CommitOperation(
            context,
            commitScheduler,
            router,
            cacheUpdater,
            nearCache,
            commitTasks,
            counters,
            commitOrder,
            session,
            transaction,
            options,
            callback);
    DirectReader direct = directReader;
    if (direct != null) {
      direct.flushHits();
    }
    commitScheduler.queue.submit(List.of(commit));
  }

  /**
   * Delivers {@code count} permits that the primary draws after this call, in rising order.
   *
   * @throws IllegalArgumentException unless {@code count} is from 1 to {@link
   *     Permit#MAX_DRAW_COUNT}
   */
  public void drawPermits(int count, ResultCallback<List<Permit>> callback) {
    commitScheduler.queue.submit(
        List.of(
            new PermitOperation(
                commitScheduler, router, openSession(), clock.readNanos(), count, callback)));
  }

  /** Returns whether the database enforces the order of commits in flight. */
  public boolean canPipelineCommits() {
    return commitOrder.canPipelineCommits();
  }

  /** Delivers the result of a probe that is sent after this call. */
  public void probe(ResultCallback<LogPosition> callback) {
    observeCommits(openSession(), callback);
  }

  /** Returns the bound of the commits that precede this call. Does no I/O. */
  public CommitBound getCommitBound() {
    return prober.getCommitBound();
  }

  /** Makes the session report the loss of a commit that precedes this call. Does no I/O. */
  public void recordCommit(SessionState session) {
    session.recordCommit(prober.getCommitBound(), prober.getWindow());
  }

  /** Like {@link #probe}, and first raises the session's floor for every key to the result. */
  public void observeCommits(SessionState session, ResultCallback<LogPosition> callback) {
    observeCommits(session, /* timeoutNanos= */ 0, callback);
  }

  /** The same with {@code timeoutNanos}, where 0 selects the client's timeout. */
  public void observeCommits(
      SessionState session, long timeoutNanos, ResultCallback<LogPosition> callback) {
    submitProbe(session, timeoutNanos, null, callback);
  }

  /**
   * The same before a read of {@code keys}, at most {@link
   * dev.fencecache.core.data.Limits#MAX_READ_KEY_COUNT}. Those that are unwritten then need no
   * cache that has reached the new floor.
   */
  public void observeCommits(
      SessionState session,
      List<Key> keys,
      long timeoutNanos,
      ResultCallback<LogPosition> callback) {
    if (keys.isEmpty()) {
      observeCommits(session, timeoutNanos, callback);
    } else {
      readScheduler.queue.submit(
          List.of(new KeyedProbeOperation(reader, session, keys, timeoutNanos, callback)));
    }
  }

  /**
   * Raises the session's floor for the keys with {@code keyHash} to a trusted position. Does
   * nothing if the session is in another history. Call it on the event loop.
   */
  public void raiseKeyFloor(SessionState session, long keyHash, LogPosition floor) {
    session.tryEnterHistory(prober.getWindow());
    session.raiseKeyFloor(keyHash, floor, prober.getWindow());
  }

  /** Like {@link #raiseKeyFloor}, for every key. */
  public void raiseBaseFloor(SessionState session, LogPosition floor) {
    session.tryEnterHistory(prober.getWindow());
    session.raiseBaseFloor(
        Objects.requireNonNullElse(getLineage().translatePosition(floor), floor));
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
    LogPosition floor = session.hasUnprobedToken() ? null : session.getUnverifiedFloor();
    submitProbe(session, /* timeoutNanos= */ 0, floor, callback);
  }

  /**
   * Applies the freshness rule again to an answer whose delivery was delayed. If it fails, the key
   * must be read again. An answer whose {@code validFrom} exceeds its {@code validThrough} always
   * fails, so an answer that is delivered at once should not be checked again.
   */
  public boolean recheck(
      SessionState session, Key key, Answer answer, ReadRequirement requirement) {
    return rule.accept(session, key, answer, requirement, null, null) != null;
  }

  /**
   * Returns the present proven age, in nanoseconds, of an answer that was delivered earlier, or a
   * negative number if it no longer meets the staleness floor.
   */
  public long recheckStaleness(Answer answer) {
    return rule.computeAgeNanos(answer, clock.readNanos(), clock.readWallMillis());
  }

  /** See {@code ProbeWindow.findListedPosition}. */
  public long findListedPosition(Answer answer) {
    return prober.getWindow().findListedPosition(answer);
  }

  private void submitProbe(
      SessionState session,
      long timeoutNanos,
      @Nullable LogPosition tokenFloor,
      ResultCallback<LogPosition> callback) {
    readScheduler.queue.submit(
        List.of(
            new ProbeOperation(
                readScheduler, session, clock.readNanos(), timeoutNanos, tokenFloor, callback)));
  }

  private void updateMembership(Membership membership) {
    prober.updateMembership(membership);
    router.updateMembership(membership);
  }

  private void handlePrimaryMembership(Membership primaryMembership) {
    jsonValues = prober.hasJsonValues();
    membershipWatcher.offerMembership(primaryMembership);
    if (router.updateUncachedPrefixes(prober.getReadPolicy().uncachedPrefixes())) {
      nearCache.clear();
    }
  }

  private void closeOnEventLoop() {
    commitTasks.runAllTasks();

    readScheduler.failOperations();
    commitScheduler.failOperations();
    membershipWatcher.close();
    nearCacheFeed.close();
    prober.close();
    router.close();
  }
}
