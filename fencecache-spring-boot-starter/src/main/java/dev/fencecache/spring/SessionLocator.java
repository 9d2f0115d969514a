package dev.fencecache.spring;

import dev.fencecache.client.FenceCacheClient;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds the session of the calling thread. A web request shares its session with the tasks that it
 * submits, and all other threads share one.
 */
final class SessionLocator {
  /** Suppliers spare a request that never uses the cache its session and its cookie. */
  private static final ThreadLocal<@Nullable Supplier<UserSession>> TASK_SESSION =
      new ThreadLocal<>();

  private final UserSession sharedSession;
  private final Supplier<Optional<Supplier<UserSession>>> requestSession;

  SessionLocator(
      FenceCacheClient client, Supplier<Optional<Supplier<UserSession>>> requestSession) {
    this.sharedSession = new UserSession(client, null, false);
    this.requestSession = requestSession;
  }

  UserSession getCurrentSession() {
    return findUserSession().map(Supplier::get).orElse(sharedSession);
  }

  /** Returns {@code task} bound to the session of the calling thread. */
  Runnable bindTask(Runnable task) {
    Supplier<UserSession> session = findUserSession().orElse(null);
    return session == null
        ? task
        : () -> {
          Supplier<UserSession> previous = TASK_SESSION.get();
          TASK_SESSION.set(session);
          try {
            task.run();
          } finally {
            TASK_SESSION.set(previous);
          }
        };
  }

  private Optional<Supplier<UserSession>> findUserSession() {
    return Optional.ofNullable(TASK_SESSION.get()).or(requestSession);
  }
}
