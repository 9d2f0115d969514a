package dev.fencecache.core.message;

import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.OutboxRecord;
import dev.fencecache.core.data.RequestError;
import dev.fencecache.core.data.Signature;
import dev.fencecache.core.data.SignedAnswer;

/** Messages between clients and cache nodes. Each names one key; the transport batches them. */
public sealed interface CacheMessage extends Message {
  /** The {@code leaseId} of a fill that holds no lease. */
  long NO_LEASE = 0;

  /**
   * Asks for an answer proven through {@code floor}. The reply is a {@link Hit}, a {@link
   * LeaseGrant} or a failure; it is deferred while the reader waits on another reader's lease.
   */
  record Get(long callId, Key key, long historyId, long floor)
      implements CacheMessage, ReaderMessage {}

  /** An answer from an entry, or from the fill that the reader waited for. */
  record Hit(long callId, Answer answer) implements CacheMessage {}

  /**
   * Makes the reader the lease holder. It reads an answer with {@code validThrough >= leaseFloor}
   * from any origin, in the history of its {@link Get}, and sends a {@link Fill}. Such an answer is
   * proven through {@code promisedThrough}, so the holder extends it itself and awaits no reply.
   */
  record LeaseGrant(long callId, long leaseId, long leaseFloor, long promisedThrough)
      implements CacheMessage {}

  /** Offers an answer for storage. One-way. */
  record Fill(Key key, long leaseId, SignedAnswer answer) implements CacheMessage, ReaderMessage {}

  /** Gives up a lease because the holder's read failed with {@code error}. One-way. */
  record ReleaseLease(Key key, long leaseId, RequestError error)
      implements CacheMessage, ReaderMessage {}

  /** A writer's invalidation, sent after its commit. One-way. */
  record Delete(long historyId, OutboxRecord record, Signature signature)
      implements CacheMessage, WriterMessage {}

  /**
   * A writer's {@link Delete} followed by a fill with the row that it committed, which needs an
   * exact receipt. One-way.
   */
  record Replace(Delete delete, SignedAnswer answer) implements CacheMessage, WriterMessage {}
}
