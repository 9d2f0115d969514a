package dev.fencecache.server.cache.feed;

import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.Key;
import org.jspecify.annotations.Nullable;

/** What the feed reads of a cache node's state. */
public interface FeedSource {

  /** Receives recorded fences. */
  interface FenceVisitor {
    /**
     * Returns whether to continue.
     *
     * @param number the value of {@link FeedSource#getRaisedFenceCount} after this fence was raised
     */
    boolean visitFence(long keyHash, long position, long number);
  }

  long getHistoryId();

  /** Returns a negative number for a slot without a stream. */
  long getAppliedPosition(int slot);

  long getFenceFloor(int slot);

  long getRaisedFenceCount();

  /** Visits the recorded fences above {@code after}. Returns false if {@code visitor} does. */
  boolean visitFencesAfter(long after, FenceVisitor visitor);

  /** Returns the key of a stored entry. */
  @Nullable Key findKey(long keyHash);

  /** Returns the size of the entry for {@code key}, or 0 if there is none. */
  int getEntryBytes(Key key);

  /** Returns a copy of the entry for {@code key} if it is proven through {@code floor}. */
  @Nullable Answer readEntry(Key key, long floor);
}
