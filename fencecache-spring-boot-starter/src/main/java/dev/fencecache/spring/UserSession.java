package dev.fencecache.spring;

import dev.fencecache.client.CallerContext;
import dev.fencecache.client.FenceCacheClient;
import dev.fencecache.client.ReadOptions;
import dev.fencecache.client.Session;
import dev.fencecache.client.exception.InvalidTokenException;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One user's {@link Session}, and the user's SQL commits that it has yet to observe.
 *
 * <p>It observes them before its next call and not as they commit, and needs the client only then.
 * A transaction therefore never waits for the cache, and cannot appear to fail because of it.
 * Thread-safe.
 */
final class UserSession {
  /** After this time, the staleness bound alone makes every read reflect a commit. */
  static final Duration RECENT_COMMIT_AGE = Duration.ofSeconds(6);

  private static final int MAX_TRACKED_FUTURE_COUNT = 1024;

  private final Supplier<FenceCacheClient> client;
  private final @Nullable String token;
  private final Runnable commitListener;
  private final Runnable resultListener;
  private final AtomicLong commitCount = new AtomicLong();
  private final Queue<Future<?>> futures = new LinkedBlockingQueue<>(MAX_TRACKED_FUTURE_COUNT);

  // Invariant: the session reflects the first observedCount commits. With -1, not even the commits
  // that preceded this object.
  private final AtomicLong observedCount = new AtomicLong();

  // The client bean is a second session, so each of the two must reflect the other's commits.
  private final CommitWindow clientCommits = new CommitWindow();
  private final CommitWindow sessionCommits = new CommitWindow();

  private volatile boolean isShared;
  private volatile long lastCommitNanos;
  private volatile boolean observesBeforeEachCall;
  private volatile boolean followsStreamingRequest;
  private volatile boolean hasUnreportedResults;
  private volatile @Nullable Session session;

  /**
   * Resumes a session without I/O.
   *
   * @param hasUnobservedCommits whether the user has commits that {@code token} may not cover
   * @param resultListener runs when an action of {@link #execute} ends
   */
  UserSession(
      Supplier<FenceCacheClient> client,
      @Nullable String token,
      boolean hasUnobservedCommits,
      Runnable commitListener,
      Runnable resultListener) {
    this.resultListener = resultListener;
    this.client = client;
    this.token = token;
    this.commitListener = commitListener;
    observedCount.set(hasUnobservedCommits ? -1 : 0);
  }

  /** Returns the session of the threads that serve no request. */
  static UserSession createShared(Supplier<FenceCacheClient> client) {
    var shared = new UserSession(client, null, false, () -> {}, () -> {});
    shared.isShared = true;
    return shared;
  }

  /**
   * Records that the user starts a commit through the client bean. The shared session never ends,
   * so it cannot stay marked as writing.
   */
  void recordClientCommitStart(Duration timeout) {
    if (isShared) {
      clientCommits.addCommit(timeout);
    } else {
      markWriting();
    }
  }

  void recordCommit() {
    lastCommitNanos = System.nanoTime();
    commitCount.incrementAndGet();
    commitListener.run();
  }

  /** Assumes that this request can commit at any time, without a call of {@link #recordCommit}. */
  void markWriting() {
    hasUnreportedResults = true;
    observeBeforeEachCall();
    recordCommit();
  }

  /** Returns whether a commit or a read can end without a call of a listener. */
  boolean hasUnreportedResults() {
    return hasUnreportedResults || !futures.isEmpty();
  }

  /** Must precede the export of a token, or a listener's call, which then covers their results. */
  void removeCompletedFutures() {
    futures.removeIf(Future::isDone);
  }

  /** Assumes that an earlier response has just shown a version that {@code token} lacks. */
  void observeBeforeFirstCall() {
    followsStreamingRequest = true;
    observedCount.set(-1);
  }

  void observeBeforeEachCall() {
    observesBeforeEachCall = true;
  }

  boolean hasRecordedCommits() {
    return commitCount.get() > 0;
  }

  boolean hasRecentCommit() {
    return observesBeforeEachCall
        || followsStreamingRequest
        || sessionCommits.isOpen()
        || (hasRecordedCommits()
            && System.nanoTime() - lastCommitNanos < RECENT_COMMIT_AGE.toNanos());
  }

  /** Returns whether later tokens cover the commits that preceded this object. */
  boolean hasObservedEarlierCommits() {
    return observedCount.get() >= 0;
  }

  /** Returns whether {@link #execute} has been called. */
  boolean isUsed() {
    return session != null;
  }

  String exportToken() {
    return getSession().exportToken();
  }

  /**
   * Calls {@code action} with a session that reflects every recorded commit, and with {@code
   * options} less the time that this took.
   */
  <T> T execute(ReadOptions options, BiFunction<Session, ReadOptions, T> action) {
    replaceSessionIfTokenIsInvalid();
    Session current = getSession();
    long requiredCount = commitCount.get();
    ReadOptions remaining = options;
    if (observesBeforeEachCall || observedCount.get() < requiredCount) {
      remaining = current.observeDatabaseCommits(options);
      recordObservation(current, requiredCount);
    }
    try {
      T result = action.apply(current, remaining);
      if (result instanceof CompletionStage<?> stage && !hasUnreportedResults) {
        removeCompletedFutures();
        if (!futures.offer(stage.toCompletableFuture())) {
          hasUnreportedResults = true;
          futures.clear();
        }
      }
      return result;
    } finally {
      resultListener.run();
    }
  }

  private Session getSession() {
    Session current = session;
    return current == null ? resumeSession(client.get()) : current;
  }

  private synchronized Session resumeSession(FenceCacheClient owner) {
    Session current = session;
    if (current == null) {
      try {
        current = owner.resumeSession(token);
      } catch (InvalidTokenException e) {
        observedCount.set(-1);
        current = owner.openSession();
      }
      setSession(current);
    }
    return current;
  }

  private synchronized void recordObservation(Session observer, long count) {
    if (observer.equals(session)) {
      observedCount.accumulateAndGet(count, Math::max);
    }
  }

  /** An asynchronous call or a batch can have failed without an exception on this thread. */
  void replaceSessionIfTokenIsInvalid() {
    Session current = session;
    if (current != null && current.hasInvalidToken()) {
      replaceSession(current);
    }
  }

  /** The new session's first observation covers all that the lost token did. */
  private synchronized void replaceSession(Session failed) {
    if (failed.equals(session)) {
      observedCount.set(-1);
      setSession(client.get().openSession());
    }
  }

  /** Makes the reads within an action of {@link #execute} reflect that action's SQL commits. */
  private void setSession(Session newSession) {
    newSession.setCallerContext(
        new CallerContext() {
          @Override
          public boolean hasRecentCommit() {
            return clientCommits.isOpen()
                || (observedCount.get() < commitCount.get() && UserSession.this.hasRecentCommit());
          }

          @Override
          public void recordCommitStart(Duration timeout) {
            sessionCommits.addCommit(timeout);
          }
        });
    session = newSession;
  }
}
