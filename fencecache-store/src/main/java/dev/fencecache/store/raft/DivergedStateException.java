package dev.fencecache.store.raft;

import java.io.IOException;

/** Ends a {@link MemberRun} whose data must be replaced with the leader's. */
final class DivergedStateException extends IOException {
  DivergedStateException(long logIndex) {
    super("the state at log index=" + logIndex + " differs from the leader's");
  }
}
