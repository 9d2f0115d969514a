package dev.fencecache.store.raft;

import java.io.IOException;

/** Ends a {@link MemberRun} so that the next one can free the space of its files. */
final class RefillRequiredException extends IOException {
  RefillRequiredException(long dataBytes) {
    super("the log leaves no space for a snapshot of data_bytes=" + dataBytes);
  }
}
