package dev.fencecache.server.cache;

import dev.fencecache.core.data.Key;

/**
 * A written row that is to be read again.
 *
 * @param readCount the recent reads of its old value on this node, up to 3
 * @param unreadCount its earlier refreshes since its last read
 */
record Refresh(Key key, int readCount, int unreadCount) {
  /** This many refreshes cost as much as one miss (journal/refreshes.md). */
  static final int REFRESHES_PER_MISS = 4;
}
