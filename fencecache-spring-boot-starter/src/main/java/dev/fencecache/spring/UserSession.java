package dev.fencecache.spring;

import dev.fencecache.client.FenceCacheClient;
import dev.fencecache.client.Session;
import dev.fencecache.client.exception.InvalidTokenException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One user's {@link Session}, and the user's SQL commits that it has yet to observe.
 *
 * <p>It observes them before its next call and not as they commit. A transaction therefore never
 * waits for the cache, and cannot appear to fail because of it. Thread-safe.
 */
final class UserSession {
  private final FenceCacheClient client;
  private final AtomicLong commitCount = new AtomicLong();

  // Invariant: the session reflects the first observedCount commits. With -1, not even the commits
  // that preceded this object.
  private final AtomicLong observedCount = new AtomicLong();

  private volatile Session session;

  /**
   * Resumes a session without I/O.
   *
   * @param hasUnobservedCommits whether the user has commits that {@code token} may not cover
   */
  UserSession(FenceCacheClient client, @Nullable String token, boolean hasUnobservedCommits) {
    this.client = client;
    try {
      session = client.resumeSession(token);
      observedCount.set(hasUnobservedCommits ? -1 : 0);
    } catch (InvalidTokenException e) {
      session = client.openSession();
      observedCount.set(-1);
    }
  }

  void recordCommit() {
    commitCount.incrementAndGet();
  }

  boolean hasRecordedCommits() {
    return commitCount.get() > 0;
  }

  /** Returns whether later tokens cover the commits that preceded this object. */
  boolean hasObservedEarlierCommits() {
    return observedCount.get() >= 0;
  }

  String exportToken() {
    return session.exportToken();
  }

  /** Calls {@code action} with a session that reflects every recorded commit. */
  <T> T execute(Function<Session, T> action) {
    Session current = session;
    try {
      long requiredCount = commitCount.get();
      if (observedCount.get() < requiredCount) {
        current.observeDatabaseCommits();
        recordObservation(current, requiredCount);
      }
      return action.apply(current);
    } catch (InvalidTokenException e) {
      replaceSession(current);
      throw e;
    }
  }

  private synchronized void recordObservation(Session observer, long count) {
    if (observer.equals(session)) {
      observedCount.accumulateAndGet(count, Math::max);
    }
  }

  /** The new session's first observation covers all that the lost token did. */
  private synchronized void replaceSession(Session failed) {
    if (failed.equals(session)) {
      observedCount.set(-1);
      session = client.openSession();
    }
  }
}
