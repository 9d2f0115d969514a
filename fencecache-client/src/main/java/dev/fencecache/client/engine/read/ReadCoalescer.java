package dev.fencecache.client.engine.read;

import dev.fencecache.core.data.Key;
import org.jspecify.annotations.Nullable;

/**
 * Finds reads of one key that start in the same batch, so that they can share a request. The
 * request is sent after all of them began, so its answer is as recent as their own would be.
 * Confined to the event loop.
 */
public final class ReadCoalescer {
  private static final int CELLS_PER_READ = 4;

  // The latest read of each cell's keys. A new array per batch is cheapest for the collector.
  private @Nullable ReadOperation @Nullable [] leaders;

  public void startBatch(int readCount) {
    leaders =
        readCount > 1 ? new ReadOperation[Integer.highestOneBit(readCount * CELLS_PER_READ)] : null;
  }

  public void endBatch() {
    leaders = null;
  }

  /** Makes {@code read} follow an earlier read of the batch, or else lets later ones follow it. */
  boolean tryFollow(Key key, ReadOperation read) {
    if (leaders == null) {
      return false;
    }
    int index = key.hashCode() & (leaders.length - 1);
    ReadOperation leader = leaders[index];
    if (leader != null && leader.tryAddFollower(read)) {
      return true;
    }
    leaders[index] = read;
    return false;
  }
}
