package dev.fencecache.spring;

import dev.fencecache.client.FenceCacheClient;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.springframework.util.function.SingletonSupplier;

/**
 * Finds the session of the calling thread. A web request shares its session with the tasks that it
 * submits, and all other threads share one.
 */
final class SessionLocator {
  private static final ThreadLocal<@Nullable UserSession> TASK_SESSION = new ThreadLocal<>();

  private final UserSession sharedSession;
  private final Supplier<Optional<UserSession>> requestSession;

  /** Restores the thread's previous session. */
  interface Binding extends AutoCloseable {
    @Override
    void close();
  }

  SessionLocator(
      Supplier<FenceCacheClient> client, Supplier<Optional<UserSession>> requestSession) {
    this.sharedSession =
        new UserSession(SingletonSupplier.of(client), null, /* hasUnobservedCommits= */ false);
    this.requestSession = requestSession;
  }

  UserSession getCurrentSession() {
    return findUserSession().orElse(sharedSession);
  }

  /** Assumes that the calling thread's request, if any, can commit without a report. */
  void markUserWriting() {
    findUserSession().ifPresent(UserSession::markWriting);
  }

  /** Returns {@code task} bound to the session of the calling thread. */
  Runnable bindTask(Runnable task) {
    return bindTask(task, findUserSession().orElse(null));
  }

  @SuppressWarnings("try")
  static Runnable bindTask(Runnable task, @Nullable UserSession session) {
    return () -> {
      try (Binding binding = bindSession(session)) {
        task.run();
      }
    };
  }

  static Binding bindSession(@Nullable UserSession session) {
    UserSession previous = TASK_SESSION.get();
    TASK_SESSION.set(session);
    return () -> TASK_SESSION.set(previous);
  }

  Optional<UserSession> findUserSession() {
    return Optional.ofNullable(TASK_SESSION.get()).or(requestSession);
  }
}
