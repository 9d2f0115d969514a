package dev.fencecache.spring;

import dev.fencecache.client.FenceCacheClient;
import dev.fencecache.client.Session;
import dev.fencecache.client.exception.FenceCacheException;
import dev.fencecache.client.exception.HistoryChangedException;
import dev.fencecache.client.exception.InvalidTokenException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.commons.logging.LogFactory;
import org.jspecify.annotations.Nullable;

/**
 * One user's {@link Session}, which the template and the client bean share.
 *
 * <p>It observes the user's SQL commits before its next read and not as they commit, and needs the
 * client only then. A transaction therefore never waits for the cache, and cannot appear to fail
 * because of it. Thread-safe.
 */
final class UserSession {
  /** After this time, the staleness bound alone makes every read reflect a commit. */
  static final Duration RECENT_COMMIT_AGE = Duration.ofSeconds(6);

  private final Supplier<FenceCacheClient> client;
  private final Map<FenceCacheClient, Session> secondarySessions = new ConcurrentHashMap<>();

  // Whether the user has commits that the token may not cover. Guarded by this.
  private boolean startsWithProbe;
  private volatile boolean hasRecordedCommits;
  private volatile boolean hasReadDatabase;
  private volatile boolean isWriting;
  private volatile @Nullable String token;
  private volatile @Nullable Session session;

  // From a read of the database. It replaces the session's token until the session has probed.
  private volatile @Nullable String databaseToken;
  private volatile Runnable historyChangeListener = () -> {};

  /**
   * Resumes a session without I/O.
   *
   * @param hasUnobservedCommits whether the user has commits that {@code token} may not cover
   */
  UserSession(
      Supplier<FenceCacheClient> client, @Nullable String token, boolean hasUnobservedCommits) {
    this.client = client;
    this.token = token;
    startsWithProbe = hasUnobservedCommits;
  }

  /** Makes the next read probe the primary first. */
  synchronized void recordCommit() {
    hasRecordedCommits = true;
    requireProbe();
  }

  private synchronized void requireProbe() {
    startsWithProbe = true;
    Session current = session;
    if (current != null) {
      if (!current.hasUnobservedCommits()) {
        databaseToken = null;
      }
      current.recordDatabaseCommit();
    }
  }

  /**
   * Keeps later reads from silently returning an older value than one just read from the primary.
   *
   * @param newToken covers that value and the result of {@link #findToken}
   */
  synchronized void recordDatabaseRead(@Nullable String newToken) {
    hasReadDatabase = true;
    requireProbe();
    databaseToken = newToken;
  }

  /** Lets the user continue after the database has refused the result of {@link #findToken}. */
  synchronized void discardToken() {
    historyChangeListener.run();
    token = null;
    session = null;
    recordDatabaseRead(/* newToken= */ null);
  }

  /** Assumes that this request can commit at any time, without a call of {@link #recordCommit}. */
  void markWriting() {
    isWriting = true;
    recordCommit();
  }

  /** Probes if the next read would. A failure keeps the token, so that a read reports it. */
  void tryObserveCommits() {
    Session current = prepareSession();
    try {
      if (current.hasUnobservedCommits()) {
        current.observeDatabaseCommits();
      }
    } catch (FenceCacheException | IllegalStateException e) {
      // The second means that the caller is the client's event loop, which must not block.
      LogFactory.getLog(UserSession.class).debug("the probe before the headers failed", e);
    }
  }

  void setHistoryChangeListener(Runnable listener) {
    historyChangeListener = listener;
  }

  boolean hasRecordedCommits() {
    return hasRecordedCommits;
  }

  boolean hasReadDatabase() {
    return hasReadDatabase;
  }

  /** Returns the session, unless no call has used it. */
  @Nullable Session findUsedSession() {
    return session == null ? null : getSession();
  }

  /** Returns a token for what the user has seen, without starting a session. */
  @Nullable String findToken() {
    Session current = findUsedSession();
    String newToken = databaseToken;
    if (newToken != null && (current == null || current.hasUnobservedCommits())) {
      return newToken;
    }
    return current == null ? token : current.exportToken();
  }

  /** Returns the session for one call of the client bean {@code owner}. */
  Session selectSession(FenceCacheClient owner) {
    if (owner.equals(client.get())) {
      return prepareSession();
    }
    // The cookies hold one token. Probes order the calls of two clients without one.
    markWriting();
    Session secondary = secondarySessions.computeIfAbsent(owner, FenceCacheClient::openSession);
    secondary.recordDatabaseCommit();
    return secondary;
  }

  /**
   * Calls {@code action} with the session. A {@link HistoryChangedException} that it throws is
   * acknowledged, because the caller receives it.
   */
  <T> T execute(Function<Session, T> action) {
    Session current = prepareSession();
    try {
      return action.apply(current);
    } catch (RuntimeException e) {
      acknowledgeHistoryChange(e);
      throw e;
    }
  }

  /** Lets the user continue if a history change caused {@code error}, which now ends a call. */
  void acknowledgeHistoryChange(Throwable error) {
    if (Refusals.findRefusal(error) instanceof HistoryChangedException) {
      historyChangeListener.run();
      databaseToken = null;
      Session current = session;
      if (current != null) {
        current.acknowledgeHistoryChange();
      }
      secondarySessions.values().forEach(Session::acknowledgeHistoryChange);
    }
  }

  private Session prepareSession() {
    Session current = getSession();
    if (isWriting) {
      requireProbe();
    }
    return current;
  }

  /** An asynchronous call or a batch can have refused the token without an exception. */
  private Session getSession() {
    Session current = session;
    return current == null || current.hasInvalidToken() ? createSession(client.get()) : current;
  }

  private synchronized Session createSession(FenceCacheClient owner) {
    Session current = session;
    if (current != null && !current.hasInvalidToken()) {
      return current;
    }
    Session resumed = current == null ? tryResumeSession(owner) : null;
    Session created = resumed == null ? owner.openSession() : resumed;
    // The first probe of a new session covers all that an invalid token did.
    if (resumed == null || startsWithProbe) {
      created.recordDatabaseCommit();
    }
    session = created;
    return created;
  }

  private @Nullable Session tryResumeSession(FenceCacheClient owner) {
    try {
      return owner.resumeSession(databaseToken == null ? token : databaseToken);
    } catch (InvalidTokenException e) {
      return null;
    }
  }
}
