package dev.fencecache.gateway.command;

import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.Permit;
import dev.fencecache.core.data.Write;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The writes that a caller asks to commit atomically.
 *
 * @param token the caller's latest token, if it gave one
 * @param countsRows whether the writes are unconditional deletes whose reply is the number of rows
 *     that existed
 */
public record CommitRequest(
    List<Write> writes, @Nullable Permit permit, @Nullable String token, boolean countsRows) {
  /** The approximate heap size of a write's objects, beyond its key and value. */
  private static final int WRITE_OVERHEAD_BYTES = 96;

  public CommitRequest(List<Write> writes, @Nullable Permit permit, @Nullable String token) {
    this(writes, permit, token, /* countsRows= */ false);
  }

  /**
   * Returns whether the database refuses every copy of this request that follows a later edit. A
   * version above 0 never recurs. Absence does, so a late insert could follow a later delete.
   */
  public boolean isSafeToResend() {
    return permit != null
        || writes.stream()
            .map(Write::expectedVersion)
            .allMatch(version -> version != Write.ANY_VERSION && version != Answer.NO_VERSION);
  }

  /** Returns the approximate heap size of the request. */
  public long countBytes() {
    return (token == null ? 0 : token.length())
        + writes.stream().mapToLong(write -> WRITE_OVERHEAD_BYTES + write.getByteCount()).sum();
  }
}
