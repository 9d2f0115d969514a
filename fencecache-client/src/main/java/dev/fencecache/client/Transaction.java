package dev.fencecache.client;

import dev.fencecache.client.exception.CommitCancelledException;
import dev.fencecache.client.exception.CommitOutcomeUnknownException;
import dev.fencecache.client.exception.FenceCacheException;
import dev.fencecache.client.exception.VersionConflictException;
import dev.fencecache.client.request.RequestIds;
import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.Limits;
import dev.fencecache.core.data.Permit;
import dev.fencecache.core.data.RequestKind;
import dev.fencecache.core.data.TransactionRequest;
import dev.fencecache.core.data.Write;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Writes that commit atomically, or not at all if a condition fails. Thread-safe.
 *
 * <p>A transaction commits at most once, and committing the same object again returns the first
 * outcome. If it has no permit and has not committed, that repeat cancels it and throws {@link
 * CommitCancelledException}, since a late commit could revert a later edit. With a {@linkplain
 * Builder#permit permit} the repeat commits it, unless a row has a later edit.
 */
public final class Transaction {

  final TransactionRequest request;
  // The earliest call that has committed the transaction, or still may.
  private @Nullable ClientFuture<?> firstCall;

  private Transaction(TransactionRequest request) {
    this.request = request;
  }

  /** Returns a builder with no writes. */
  public static Builder builder() {
    return new Builder();
  }

  /** Returns the id under which the transaction commits at most once. */
  public UUID getRequestId() {
    return request.requestId().toUuid();
  }

  /** Returns the request that {@code call} sends. */
  synchronized TransactionRequest registerCall(ClientFuture<?> call) {
    if (firstCall == null || isRefusal(firstCall.peekError())) {
      firstCall = call;
      return request;
    }
    return request.kind() == RequestKind.GENERATED ? request.toOutcomeQuery() : request;
  }

  private static boolean isRefusal(@Nullable Throwable error) {
    return error instanceof FenceCacheException
        && !(error instanceof CommitOutcomeUnknownException
            || error instanceof CommitCancelledException
            || error instanceof VersionConflictException);
  }

  /**
   * Collects writes, copying each key and value. A key or value beyond its limit causes an {@link
   * IllegalArgumentException}. Not thread-safe.
   */
  public static final class Builder {
    private final List<Write> writes = new ArrayList<>();

    private @Nullable Permit permit;

    private Builder() {}

    /** Inserts or replaces a row. */
    public Builder put(String key, byte[] value) {
      return addWrite(Keys.fromText(key), value.clone(), Write.ANY_VERSION);
    }

    /** Inserts or replaces a row. */
    public Builder put(byte[] key, byte[] value) {
      return addWrite(Keys.fromBytes(key), value.clone(), Write.ANY_VERSION);
    }

    /** Writes a row, provided that its {@link ReadResult#getVersion} is {@code expectedVersion}. */
    public Builder putIfVersion(String key, byte[] value, long expectedVersion) {
      return addWrite(Keys.fromText(key), value.clone(), checkVersion(expectedVersion));
    }

    /** Writes a row, provided that its {@link ReadResult#getVersion} is {@code expectedVersion}. */
    public Builder putIfVersion(byte[] key, byte[] value, long expectedVersion) {
      return addWrite(Keys.fromBytes(key), value.clone(), checkVersion(expectedVersion));
    }

    /** Inserts a row, provided that there is no such row. */
    public Builder putIfAbsent(String key, byte[] value) {
      return addWrite(Keys.fromText(key), value.clone(), Answer.NO_VERSION);
    }

    /** Inserts a row, provided that there is no such row. */
    public Builder putIfAbsent(byte[] key, byte[] value) {
      return addWrite(Keys.fromBytes(key), value.clone(), Answer.NO_VERSION);
    }

    /** Deletes a row, if there is one. */
    public Builder delete(String key) {
      return addWrite(Keys.fromText(key), null, Write.ANY_VERSION);
    }

    /** Deletes a row, if there is one. */
    public Builder delete(byte[] key) {
      return addWrite(Keys.fromBytes(key), null, Write.ANY_VERSION);
    }

    /**
     * Deletes a row, provided that its {@link ReadResult#getVersion} is {@code expectedVersion}.
     */
    public Builder deleteIfVersion(String key, long expectedVersion) {
      return addWrite(Keys.fromText(key), null, checkVersion(expectedVersion));
    }

    /**
     * Deletes a row, provided that its {@link ReadResult#getVersion} is {@code expectedVersion}.
     */
    public Builder deleteIfVersion(byte[] key, long expectedVersion) {
      return addWrite(Keys.fromBytes(key), null, checkVersion(expectedVersion));
    }

    /**
     * Identifies and orders the transaction by a permit from {@link Session#drawPermit} or a
     * gateway. Any process can then repeat the same writes under it without reverting a later edit.
     *
     * @throws IllegalArgumentException if {@code permit} is malformed
     */
    public Builder permit(String permit) {
      this.permit = Permit.parse(permit);
      return this;
    }

    /**
     * Returns the transaction.
     *
     * @throws IllegalArgumentException if it is empty, repeats a key, or exceeds 10,000 rows or 16
     *     MiB
     */
    public Transaction build() {
      return new Transaction(
          permit != null
              ? new TransactionRequest(permit, writes)
              : new TransactionRequest(RequestIds.generateId(), writes));
    }

    private Builder addWrite(Key key, byte @Nullable [] value, long expectedVersion) {
      writes.add(new Write(key, value, expectedVersion));
      return this;
    }

    private static long checkVersion(long expectedVersion) {
      Limits.checkRange("expectedVersion", expectedVersion, Answer.NO_VERSION, Long.MAX_VALUE);
      return expectedVersion;
    }
  }
}
