package dev.fencecache.core.message;

import dev.fencecache.core.data.Answer;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The fields of a {@link CacheMessage.Hit} whose value is still in the node's entry store.
 *
 * @param storage holds the value until the store changes, or null if there is no such row; it is
 *     shared, so only its absolute methods may be used
 */
public record BorrowedHit(
    long callId,
    long historyId,
    long version,
    long validFrom,
    long validThrough,
    @Nullable ByteBuffer storage,
    int valueOffset,
    int valueBytes) {

  /** Copies the value into a message. */
  public CacheMessage.Hit toMessage() {
    byte[] bytes = null;
    if (storage != null) {
      bytes = new byte[valueBytes];
      storage.get(valueOffset, bytes);
    }
    return new CacheMessage.Hit(
        callId, new Answer(historyId, bytes, version, validFrom, validThrough));
  }
}
