package dev.fencecache.gateway.command;

import static java.util.Objects.requireNonNull;

import dev.fencecache.client.exception.FenceCacheException;
import dev.fencecache.core.data.RequestId;
import dev.fencecache.core.data.Transaction;
import dev.fencecache.core.data.Write;
import java.util.List;
import java.util.UUID;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Commits one request's writes atomically. A {@link CommitGroup} sends it. */
public final class CommitCommand extends Command {
  /** The approximate heap size of a write's objects, beyond its key and value. */
  private static final int WRITE_OVERHEAD_BYTES = 96;

  private final Transaction transaction;
  private final boolean groupable;
  private final long byteCount;
  private final Consumer<CommitCommand> replyWriter;
  private long @Nullable [] versions;
  private @Nullable FenceCacheException error;

  /**
   * Creates a commit, or throws {@link IllegalArgumentException} if it exceeds a limit.
   *
   * @param requestId the caller's own id, if it gave one
   */
  public CommitCommand(
      List<Write> writes, @Nullable RequestId requestId, Consumer<CommitCommand> replyWriter) {
    this.transaction =
        new Transaction(
            requestId == null ? Arguments.toRequestId(UUID.randomUUID()) : requestId, writes);
    this.groupable =
        requestId == null
            && writes.stream().allMatch(write -> write.expectedVersion() == Write.ANY_VERSION);
    this.byteCount = countRequestBytes(writes);
    this.replyWriter = replyWriter;
  }

  /** Returns the approximate heap size of {@code writes}. */
  public static long countRequestBytes(List<Write> writes) {
    return writes.stream().mapToLong(write -> WRITE_OVERHEAD_BYTES + write.getByteCount()).sum();
  }

  public @Nullable FenceCacheException getError() {
    return error;
  }

  /** Returns the version of each write, for a commit that has no error. */
  public long[] getVersions() {
    return requireNonNull(versions);
  }

  Transaction getTransaction() {
    return transaction;
  }

  /** Returns whether the writes may share a transaction with other commands. */
  boolean isGroupable() {
    return groupable;
  }

  void setVersions(long[] newVersions) {
    versions = newVersions;
  }

  void setError(FenceCacheException newError) {
    error = newError;
  }

  @Override
  boolean tryWriteReply() {
    if (versions == null && error == null) {
      return false;
    }
    replyWriter.accept(this);
    return true;
  }

  @Override
  long getByteCount() {
    return byteCount;
  }
}
