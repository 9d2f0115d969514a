package dev.fencecache.gateway.command;

import static java.util.Objects.requireNonNull;

import dev.fencecache.client.exception.FenceCacheException;
import dev.fencecache.client.request.RequestIds;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.RequestId;
import dev.fencecache.core.data.TransactionRequest;
import dev.fencecache.core.data.Write;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Commits one request's writes atomically. A {@link CommitGroup} sends it. */
public final class CommitCommand extends Command {
  /** The approximate heap size of a write's objects, beyond its key and value. */
  private static final int WRITE_OVERHEAD_BYTES = 96;

  private final TransactionRequest transaction;
  private final Set<Key> countedKeys;
  private final @Nullable String token;
  private final boolean groupable;
  private final long byteCount;
  private final long fingerprint;
  private final Consumer<CommitCommand> replyWriter;
  private @Nullable List<WriteResult> results;
  private @Nullable FenceCacheException error;

  /**
   * Set if an earlier commit of one of its keys ended without an outcome while it was queued, or if
   * a later one overtook it while it was delayed.
   */
  @Nullable FenceCacheException predecessorError;

  /**
   * Creates a commit, or throws {@link IllegalArgumentException} if it exceeds a limit.
   *
   * @param countedKeys the keys of unconditional writes for which the reply needs to know whether a
   *     row existed
   * @param requestId the caller's own id, if it gave one
   * @param token the caller's latest token, if it gave one
   */
  public CommitCommand(
      List<Write> writes,
      Set<Key> countedKeys,
      @Nullable RequestId requestId,
      @Nullable String token,
      Consumer<CommitCommand> replyWriter) {
    if (requestId != null && !countedKeys.isEmpty()) {
      throw new IllegalArgumentException(
          "a transaction with an ID cannot count deleted rows when it is repeated; use DB.DELETE");
    }

    this.countedKeys = countedKeys;
    this.transaction =
        new TransactionRequest(
            requestId == null ? RequestIds.generateId() : requestId,
            writes,
            /* callerChosenId= */ requestId != null);
    this.token = token;
    this.fingerprint = ResendDetector.computeFingerprint(transaction);
    this.groupable =
        requestId == null
            && token == null
            && countedKeys.isEmpty()
            && writes.stream().allMatch(write -> write.expectedVersion() == Write.ANY_VERSION);
    this.byteCount = countRequestBytes(writes, token);
    this.replyWriter = replyWriter;
  }

  /** Returns the approximate heap size of {@code writes} and {@code token}. */
  public static long countRequestBytes(List<Write> writes, @Nullable String token) {
    return (token == null ? 0 : token.length())
        + writes.stream().mapToLong(write -> WRITE_OVERHEAD_BYTES + write.getByteCount()).sum();
  }

  public @Nullable FenceCacheException getError() {
    return error;
  }

  /** Returns the result of each write, for a commit that has no error. */
  public List<WriteResult> getResults() {
    return requireNonNull(results);
  }

  Set<Key> getCountedKeys() {
    return countedKeys;
  }

  long getFingerprint() {
    return fingerprint;
  }

  TransactionRequest getTransaction() {
    return transaction;
  }

  @Nullable String getToken() {
    return token;
  }

  /** Returns whether the commit may be in flight together with others of its connection. */
  boolean isGroupable() {
    return groupable && predecessorError == null;
  }

  /** Returns whether the commit has failed without an answer from the database. */
  boolean isUnresolved() {
    return error != null && CommitGroup.UNRESOLVED_KINDS.contains(ErrorKind.of(error));
  }

  void setResults(List<WriteResult> newResults) {
    results = newResults;
  }

  void setError(FenceCacheException newError) {
    error = newError;
  }

  @Override
  boolean tryWriteReply() {
    if (results == null && error == null) {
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
