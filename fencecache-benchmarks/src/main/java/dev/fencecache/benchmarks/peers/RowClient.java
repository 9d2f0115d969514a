package dev.fencecache.benchmarks.peers;

import java.util.concurrent.CompletableFuture;

/** A client library under test. Thread-safe. */
interface RowClient {
  /** Reads the row and verifies its value. A blocking library returns a completed future. */
  CompletableFuture<?> readRow(int id);

  /** Writes through a second client, as another application server would. */
  CompletableFuture<?> writeRow(int id, byte[] value);

  /** Returns how many reads were answered within the process. */
  long getLocalHitCount();
}
