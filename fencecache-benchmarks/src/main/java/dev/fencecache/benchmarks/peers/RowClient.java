package dev.fencecache.benchmarks.peers;

import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A client library under test. Thread-safe.
 *
 * @param <R> the library's result of a read
 */
interface RowClient<R> {
  /** Starts a read. A blocking library returns a completed future. */
  CompletableFuture<R> readRow(String key);

  /** Reads with the library's blocking call. */
  default R readRowBlocking(String key) {
    return readRow(key).join();
  }

  /** Returns a view of the result's value, or null if there is no such row. */
  @Nullable ByteBuffer getValue(R result);

  /** Writes through a second client, as another application server would. */
  CompletableFuture<?> writeRow(String key, byte[] value);

  /** Returns how many reads were answered within the process. */
  default long getLocalHitCount() {
    return 0;
  }

  /** Returns how many rows the process holds. */
  default long getLocalEntryCount() {
    return 0;
  }

  /** Returns how many reads the database answered. */
  default long getDatabaseReadCount() {
    return 0;
  }
}
