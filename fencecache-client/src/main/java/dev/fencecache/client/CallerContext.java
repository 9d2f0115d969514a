package dev.fencecache.client;

import java.time.Duration;

/**
 * What a framework, such as the Spring Boot starter, knows of the user whom the calling thread
 * serves. Implementations are thread-safe, and neither block nor throw.
 */
public interface CallerContext {
  /** Returns whether the user may have committed in the last five seconds, in any process. */
  boolean hasRecentCommit();

  /** Records that the user starts a commit, whose call ends within {@code timeout}. */
  void recordCommitStart(Duration timeout);
}
