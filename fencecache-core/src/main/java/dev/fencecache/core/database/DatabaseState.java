package dev.fencecache.core.database;

import org.jspecify.annotations.Nullable;

/**
 * What an instance believes about itself. It guides routing and waiting and proves nothing: a
 * deposed primary can still report {@link Mode#PRIMARY}.
 *
 * @param position a read issued now has a {@code validThrough} of at least this position
 * @param primaryId the node believed to be the primary, if known
 */
public record DatabaseState(Mode mode, long historyId, long position, @Nullable String primaryId) {
  /** Which calls the instance serves. */
  public enum Mode {
    /** Serves every call. */
    PRIMARY,
    /** Serves row reads. */
    REPLICA,
    /** A primary group member that is not the leader. Only its own origin may read its outbox. */
    FOLLOWER,
    /** Starting, catching up or disconnected. Serves nothing. */
    UNAVAILABLE
  }
}
