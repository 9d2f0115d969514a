package dev.fencecache.client;

import dev.fencecache.client.engine.ClientEngine;
import dev.fencecache.client.engine.commit.CommitOptions;
import dev.fencecache.client.engine.freshness.CommitBound;
import dev.fencecache.client.engine.freshness.FreshAnswer;
import dev.fencecache.client.engine.freshness.ReadRequirement;
import dev.fencecache.client.engine.freshness.SessionState;
import dev.fencecache.client.engine.operation.ResultCallback;
import dev.fencecache.client.engine.read.ReadCallback;
import dev.fencecache.client.exception.FenceCacheException;
import dev.fencecache.client.exception.HistoryChangedException;
import dev.fencecache.client.exception.InvalidTokenException;
import dev.fencecache.client.view.ExpandedView;
import dev.fencecache.client.view.ViewExpansion;
import dev.fencecache.client.view.ViewOutcome;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.Limits;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.data.Permit;
import dev.fencecache.core.data.Receipt;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import org.slf4j.LoggerFactory;

/**
 * Reads and commits with read-your-writes and monotonic reads: once a call has returned a version
 * of a key, no later read of this session returns an older one. A session is thread-safe, holds no
 * connection and needs no closing.
 *
 * <p>A call that fails throws a {@link FenceCacheException}, or completes its future with one. A
 * key, value or batch beyond its limit causes an immediate {@link IllegalArgumentException}.
 *
 * <p>A future completes on the client's event loop unless it is already complete when returned. Its
 * dependent actions must not block; give slow ones an executor. A blocking call on the event loop
 * throws {@link IllegalStateException}. Blocking calls end at their timeout and are not
 * interruptible; they preserve the thread's interrupt status.
 */
public sealed class Session permits FenceCacheClient {
  final ClientEngine engine;
  final EventLoopGuard guard;
  private final SessionState state;
  private final AtomicLong recordedCommitCount = new AtomicLong();

  // Invariant: the floors reflect the first observedCommitCount calls of recordDatabaseCommit().
  private final AtomicLong observedCommitCount = new AtomicLong();
  private volatile boolean hasStartedCommit;

  Session(
      ClientEngine engine,
      EventLoopGuard guard,
      SessionState state,
      Consumer<Session> historyChangeListener) {
    this.engine = engine;
    this.guard = guard;
    this.state = state;
    state.requireAcknowledgement(() -> reportHistoryChange(historyChangeListener));
  }

  /** Reads one row, at most five seconds stale. */
  public ReadResult get(String key) {
    return awaitRead(Keys.fromText(key), ReadOptions.defaults());
  }

  /** Reads one row, as {@code options} require. */
  public ReadResult get(String key, ReadOptions options) {
    return awaitRead(Keys.fromText(key), options);
  }

  /** Reads one row with a binary key, at most five seconds stale. */
  public ReadResult get(byte[] key) {
    return awaitRead(Keys.fromBytes(key), ReadOptions.defaults());
  }

  /** Reads one row with a binary key, as {@code options} require. */
  public ReadResult get(byte[] key, ReadOptions options) {
    return awaitRead(Keys.fromBytes(key), options);
  }

  /** The asynchronous form of {@link #get(String)}. */
  public CompletableFuture<ReadResult> getAsync(String key) {
    return startRead(Keys.fromText(key), ReadOptions.defaults());
  }

  /** The asynchronous form of {@link #get(String, ReadOptions)}. */
  public CompletableFuture<ReadResult> getAsync(String key, ReadOptions options) {
    return startRead(Keys.fromText(key), options);
  }

  /** The asynchronous form of {@link #get(byte[])}. */
  public CompletableFuture<ReadResult> getAsync(byte[] key) {
    return startRead(Keys.fromBytes(key), ReadOptions.defaults());
  }

  /** The asynchronous form of {@link #get(byte[], ReadOptions)}. */
  public CompletableFuture<ReadResult> getAsync(byte[] key, ReadOptions options) {
    return startRead(Keys.fromBytes(key), options);
  }

  /**
   * Reads up to 1,000 rows and returns a result or an error for each key, in the order of {@code
   * keys}. Each row is fresh by itself; together they are not a snapshot.
   */
  public List<KeyResult> getAll(Collection<String> keys) {
    guard.checkBlockingAllowed();
    return startReadAll(keys, Keys::fromText, ReadOptions.defaults()).await();
  }

  /** Like {@link #getAll(Collection)}, as {@code options} require. */
  public List<KeyResult> getAll(Collection<String> keys, ReadOptions options) {
    guard.checkBlockingAllowed();
    return startReadAll(keys, Keys::fromText, options).await();
  }

  /** The asynchronous form of {@link #getAll(Collection)}. */
  public CompletableFuture<List<KeyResult>> getAllAsync(Collection<String> keys) {
    return startReadAll(keys, Keys::fromText, ReadOptions.defaults());
  }

  /** The asynchronous form of {@link #getAll(Collection, ReadOptions)}. */
  public CompletableFuture<List<KeyResult>> getAllAsync(
      Collection<String> keys, ReadOptions options) {
    return startReadAll(keys, Keys::fromText, options);
  }

  /** Like {@link #getAll(Collection, ReadOptions)}, with binary keys. */
  public List<KeyResult> getAllBinary(Collection<byte[]> keys, ReadOptions options) {
    guard.checkBlockingAllowed();
    return startReadAll(keys, Keys::fromBytes, options).await();
  }

  /** The asynchronous form of {@link #getAllBinary(Collection, ReadOptions)}. */
  public CompletableFuture<List<KeyResult>> getAllBinaryAsync(
      Collection<byte[]> keys, ReadOptions options) {
    return startReadAll(keys, Keys::fromBytes, options);
  }

  /** Durably inserts or replaces a row in the database. */
  public CommitResult commitValue(String key, byte[] value) {
    guard.checkBlockingAllowed();
    return awaitCommit(Transaction.builder().put(key, value).build());
  }

  /** Durably inserts or replaces a row with a binary key in the database. */
  public CommitResult commitValue(byte[] key, byte[] value) {
    guard.checkBlockingAllowed();
    return awaitCommit(Transaction.builder().put(key, value).build());
  }

  /** Durably inserts or replaces a row in the database, encoded by {@code codec}. */
  public <T> CommitResult commitValue(String key, T value, Codec<T> codec) {
    guard.checkBlockingAllowed();
    return awaitCommit(Transaction.builder().put(key, codec.encode(value)).build());
  }

  /** The asynchronous form of {@link #commitValue(String, byte[])}. */
  public CompletableFuture<CommitResult> commitValueAsync(String key, byte[] value) {
    return startCommit(Transaction.builder().put(key, value).build());
  }

  /** The asynchronous form of {@link #commitValue(byte[], byte[])}. */
  public CompletableFuture<CommitResult> commitValueAsync(byte[] key, byte[] value) {
    return startCommit(Transaction.builder().put(key, value).build());
  }

  /** The asynchronous form of {@link #commitValue(String, Object, Codec)}. */
  public <T> CompletableFuture<CommitResult> commitValueAsync(String key, T value, Codec<T> codec) {
    return startCommit(Transaction.builder().put(key, codec.encode(value)).build());
  }

  /** Durably deletes a row from the database. */
  public CommitResult commitDelete(String key) {
    guard.checkBlockingAllowed();
    return awaitCommit(Transaction.builder().delete(key).build());
  }

  /** Durably deletes a row with a binary key from the database. */
  public CommitResult commitDelete(byte[] key) {
    guard.checkBlockingAllowed();
    return awaitCommit(Transaction.builder().delete(key).build());
  }

  /** The asynchronous form of {@link #commitDelete(String)}. */
  public CompletableFuture<CommitResult> commitDeleteAsync(String key) {
    return startCommit(Transaction.builder().delete(key).build());
  }

  /** The asynchronous form of {@link #commitDelete(byte[])}. */
  public CompletableFuture<CommitResult> commitDeleteAsync(byte[] key) {
    return startCommit(Transaction.builder().delete(key).build());
  }

  /**
   * Commits {@code transaction}. Until the timeout the client retries under the same request id, so
   * a failover of the primary only delays the call.
   */
  public CommitResult commit(Transaction transaction) {
    guard.checkBlockingAllowed();
    return awaitCommit(transaction);
  }

  /** The asynchronous form of {@link #commit(Transaction)}. */
  public CompletableFuture<CommitResult> commitAsync(Transaction transaction) {
    return startCommit(transaction);
  }

  /**
   * Returns a permit for {@link Transaction.Builder#permit}. The edit counts as made now, so draw
   * the permit just before the transaction's first commit. It costs a round trip to the primary.
   */
  public String drawPermit() {
    guard.checkBlockingAllowed();
    return startDraw().await();
  }

  /** The asynchronous form of {@link #drawPermit}. */
  public CompletableFuture<String> drawPermitAsync() {
    return startDraw();
  }

  /**
   * Makes this session's later reads reflect every write that the database committed before this
   * call, such as the caller's own in plain SQL. It costs one probe of the primary, and the next
   * reads can wait briefly for the caches to catch up.
   *
   * <p>Call it on the session of the user who wrote. On a client's default session it delays the
   * next reads of every thread that uses that session.
   *
   * <p>If a failover precedes the probe, only this call fails with {@link HistoryChangedException}.
   * After any failure, the session does not cover those writes or report their loss.
   */
  public void observeDatabaseCommits() {
    observeDatabaseCommits(ReadOptions.defaults());
  }

  /**
   * Like {@link #observeDatabaseCommits()}, within the timeout of {@code options}. Returns {@code
   * options} with the rest of that timeout, for a read with the same deadline.
   */
  public ReadOptions observeDatabaseCommits(ReadOptions options) {
    guard.checkBlockingAllowed();
    long deadlineNanos = computeDeadlineNanos(options.requirement);
    startObservation(options.requirement.timeoutNanos()).await();
    return options.withTimeout(Duration.ofNanos(computeRemainingNanos(deadlineNanos)));
  }

  /** The asynchronous form of {@link #observeDatabaseCommits()}. */
  public CompletableFuture<Void> observeDatabaseCommitsAsync() {
    return startObservation(/* timeoutNanos= */ 0);
  }

  /**
   * Returns a token that covers every call of this session that has completed, for {@link
   * FenceCacheClient#resumeSession} in any process. It is URL-safe text of under 600 characters,
   * and holds log positions and hashes of recently used keys.
   */
  public String exportToken() {
    return engine.exportToken(selectSession().state);
  }

  /**
   * Returns whether a call has failed with {@link InvalidTokenException}, even if no caller has
   * received that error. Open a new session then.
   */
  public boolean hasInvalidToken() {
    return selectSession().state.isTokenRefused();
  }

  /**
   * Like {@link #observeDatabaseCommits()}, without I/O: the next read probes the primary first. A
   * token covers those writes only once {@link #hasUnobservedCommits} is false. If a failover may
   * have lost them, the next call fails with {@link HistoryChangedException}.
   */
  public void recordDatabaseCommit() {
    Session session = selectSession();
    engine.recordCommit(session.state);
    session.recordedCommitCount.incrementAndGet();
  }

  /** Returns whether the probe for a call of {@link #recordDatabaseCommit} has yet to succeed. */
  public boolean hasUnobservedCommits() {
    return selectSession().needsObservation();
  }

  /** Returns whether a commit has been called on this object, whatever its outcome. */
  public boolean hasStartedCommit() {
    return selectSession().hasStartedCommit;
  }

  /**
   * Lets the session continue after a {@link HistoryChangedException}. Its reads can then return
   * older versions than before, so first discard the versions and tokens that you have kept. Does
   * nothing unless a call has failed with that error since the last acknowledgement. Does no I/O.
   *
   * @return whether there was a change to acknowledge
   */
  public boolean acknowledgeHistoryChange() {
    return selectSession().state.acknowledgeHistoryChange();
  }

  /** Returns the session whose floors the calling thread's call uses. */
  Session selectSession() {
    return this;
  }

  private void reportHistoryChange(Consumer<Session> listener) {
    try {
      listener.accept(this);
    } catch (RuntimeException e) {
      LoggerFactory.getLogger(Session.class).error("the historyChangeListener failed", e);
    }
  }

  private boolean needsObservation() {
    return observedCommitCount.get() < recordedCommitCount.get();
  }

  /**
   * Probes the primary, and then passes {@code read} the {@code requirement} with the rest of its
   * timeout.
   */
  private void observeAndRead(
      List<Key> keys,
      ReadRequirement requirement,
      Consumer<ReadRequirement> read,
      Consumer<FenceCacheException> failureHandler) {
    long deadlineNanos = computeDeadlineNanos(requirement);
    observeCommits(
        keys,
        requirement.timeoutNanos(),
        new ResultCallback<>() {
          @Override
          public void onResult(LogPosition result) {
            read.accept(requirement.withTimeout(computeRemainingNanos(deadlineNanos)));
          }

          @Override
          public void onFailure(FenceCacheException error) {
            failureHandler.accept(error);
          }
        });
  }

  private void observeCommits(
      List<Key> keys, long timeoutNanos, ResultCallback<LogPosition> callback) {
    long coveredCount = recordedCommitCount.get();
    long boundedCount = state.getCommitCount();
    engine.observeCommits(
        state,
        keys,
        timeoutNanos,
        new ResultCallback<>() {
          @Override
          public void onResult(LogPosition result) {
            state.markCommitsCovered(boundedCount);
            observedCommitCount.accumulateAndGet(coveredCount, Math::max);
            callback.onResult(result);
          }

          @Override
          public void onFailure(FenceCacheException error) {
            callback.onFailure(error);
          }
        });
  }

  private long computeDeadlineNanos(ReadRequirement requirement) {
    return guard.clock.readNanos() + guard.resolveTimeoutNanos(requirement.timeoutNanos());
  }

  private long computeRemainingNanos(long deadlineNanos) {
    return Math.max(1, deadlineNanos - guard.clock.readNanos());
  }

  private SessionReader createReader(long deadlineNanos) {
    return new SessionReader(engine, state, guard.clock, deadlineNanos, null);
  }

  private ReadResult awaitRead(Key key, ReadOptions options) {
    guard.checkBlockingAllowed();
    // A virtual thread would wait for its socket through another thread, and so gain nothing.
    return startRead(key, options, !VirtualThreads.isCurrentThreadVirtual()).await();
  }

  private ClientFuture<ReadResult> startRead(Key key, ReadOptions options) {
    return startRead(key, options, /* mayBlock= */ false);
  }

  private ClientFuture<ReadResult> startRead(Key key, ReadOptions options, boolean mayBlock) {
    Session session = selectSession();
    ReadRequirement requirement = options.requirement;
    var future = session.new ReadFuture(key, requirement);
    if (session.needsObservation()) {
      session.observeAndRead(
          List.of(key),
          requirement,
          remaining -> engine.read(session.state, key, remaining, future),
          future::onFailure);
    } else if (mayBlock) {
      engine.readBlocking(session.state, key, requirement, future);
    } else {
      engine.read(session.state, key, requirement, future);
    }
    future.startDeadline();
    return guard.enforceTimeout("get", future, requirement.timeoutNanos(), null);
  }

  private <K> ClientFuture<List<KeyResult>> startReadAll(
      Collection<K> keys, Function<K, Key> keyConverter, ReadOptions options) {
    var convertedKeys = new ArrayList<Key>(keys.size());
    for (K key : keys) {
      convertedKeys.add(keyConverter.apply(key));
    }
    var future = new ClientFuture<List<KeyResult>>(guard);
    Session session = selectSession();
    ReadRequirement requirement = options.requirement;
    var call =
        new BatchCall(
            session.createReader(computeDeadlineNanos(requirement)),
            convertedKeys,
            requirement,
            guard.resolveTimeoutNanos(requirement.timeoutNanos()),
            future);
    if (session.needsObservation() && !convertedKeys.isEmpty()) {
      Limits.checkRange("read_key_count", convertedKeys.size(), 0, Limits.MAX_READ_KEY_COUNT);
      session.observeAndRead(convertedKeys, requirement, call::readRoots, call::failKeys);
    } else {
      call.readRoots(requirement);
    }
    return guard.enforceTimeout("getAll", future, requirement.timeoutNanos(), null);
  }

  private ClientFuture<Void> startObservation(long timeoutNanos) {
    Session session = selectSession();
    var future = session.new ResultFuture<LogPosition, Void>(guard, position -> null);
    // The probe can span a failover. The call owns the bound, so its failure leaves no state.
    CommitBound bound = engine.getCommitBound();
    session.observeCommits(
        List.of(),
        timeoutNanos,
        new ResultCallback<>() {
          @Override
          public void onResult(LogPosition result) {
            if (!bound.mayBeLost(engine.getLineage())) {
              future.onResult(result);
            } else if (!future.isDone()) {
              session.state.notifyLossListener();
              future.completeExceptionally(
                  new HistoryChangedException(
                      "the database moved to history_id=%d before the probe, and may have lost the commits that preceded this call. The session continues"
                          .formatted(result.historyId())));
            }
          }

          @Override
          public void onFailure(FenceCacheException error) {
            future.onFailure(error);
          }
        });
    return guard.enforceTimeout("observeDatabaseCommits", future, timeoutNanos, null);
  }

  private ClientFuture<String> startDraw() {
    var future = new ResultFuture<List<Permit>, String>(guard, permits -> permits.get(0).format());
    engine.drawPermits(1, future);
    return guard.enforceTimeout("drawPermit", future, 0, null);
  }

  private CommitResult awaitCommit(Transaction transaction) {
    return startCommit(transaction, /* blocking= */ true).await();
  }

  private ClientFuture<CommitResult> startCommit(Transaction transaction) {
    return startCommit(transaction, /* blocking= */ false);
  }

  private ClientFuture<CommitResult> startCommit(Transaction transaction, boolean blocking) {
    Session session = selectSession();
    session.hasStartedCommit = true;
    var future = session.new ResultFuture<Receipt, CommitResult>(guard, CommitResult::new);
    CommitOptions options =
        blocking
            ? new CommitOptions(/* ordersKeys= */ false, null, future::isDone)
            : CommitOptions.ORDERED;
    engine.commit(session.state, transaction.registerCall(future), options, future);
    return guard.enforceTimeout("commit", future, 0, transaction.getRequestId());
  }

  private final class ReadFuture extends ClientFuture<ReadResult> implements ReadCallback {

    private final Key key;
    private final ReadRequirement requirement;
    private long deadlineNanos;
    private volatile boolean hasDeadline;

    ReadFuture(Key key, ReadRequirement requirement) {
      super(guard);
      this.key = key;
      this.requirement = requirement;
    }

    /** Follows the first attempt, so that a near hit does not read the clock again. */
    void startDeadline() {
      if (!isDone()) {
        deadlineNanos = computeDeadlineNanos(requirement);
        hasDeadline = true;
      }
    }

    @Override
    public void onAnswer(FreshAnswer answer) {
      if (ViewExpansion.needsExpansion(answer.getAnswer())) {
        createReader(hasDeadline ? deadlineNanos : computeDeadlineNanos(requirement))
            .expandView(key, answer, requirement, this::completeExpansion);
      } else {
        completeCall(new ReadResult(answer));
      }
    }

    private void completeExpansion(ViewOutcome outcome) {
      ExpandedView view = outcome.view();
      if (view == null) {
        onFailure(Objects.requireNonNull(outcome.error()));
      } else {
        completeCall(new ReadResult(view));
      }
    }

    @Override
    public void onFailure(FenceCacheException error) {
      failCall(error, state);
    }
  }

  private final class ResultFuture<R, T> extends ClientFuture<T> implements ResultCallback<R> {
    private final Function<R, T> converter;

    ResultFuture(EventLoopGuard guard, Function<R, T> converter) {
      super(guard);
      this.converter = converter;
    }

    @Override
    public void onResult(R result) {
      completeCall(converter.apply(result));
    }

    @Override
    public void onFailure(FenceCacheException error) {
      failCall(error, state);
    }
  }
}
