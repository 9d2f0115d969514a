package dev.fencecache.spring;

import dev.fencecache.client.FenceCacheClient;
import java.util.Optional;
import java.util.function.Supplier;

/** Finds the session of the calling thread. Threads outside a web request share one. */
final class SessionLocator {
  private final UserSession sharedSession;
  private final Supplier<Optional<UserSession>> requestSession;

  SessionLocator(FenceCacheClient client, Supplier<Optional<UserSession>> requestSession) {
    this.sharedSession = new UserSession(client, null, false);
    this.requestSession = requestSession;
  }

  UserSession getCurrentSession() {
    return requestSession.get().orElse(sharedSession);
  }
}
