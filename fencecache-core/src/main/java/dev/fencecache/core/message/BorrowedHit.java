package dev.fencecache.core.message;

import dev.fencecache.core.data.Answer;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The fields of a {@link CacheMessage.Hit} whose value is still in the node's entry store.
 *
 * @param value null if there is no such row; valid only until the store changes
 */
public record BorrowedHit(
    long callId,
    long historyId,
    long version,
    long validFrom,
    long validThrough,
    @Nullable ByteBuffer value) {

  /** Copies the value into a message. */
  public CacheMessage.Hit toMessage() {
    byte[] bytes = null;
    if (value != null) {
      bytes = new byte[value.remaining()];
      value.get(value.position(), bytes);
    }
    return new CacheMessage.Hit(
        callId, new Answer(historyId, bytes, version, validFrom, validThrough));
  }
}
