package dev.fencecache.core.message;

import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.AnswerDelta;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.KeyFilter;
import dev.fencecache.core.data.Limits;
import dev.fencecache.core.data.OutboxRecord;
import dev.fencecache.core.data.RequestError;
import dev.fencecache.core.data.Signature;
import dev.fencecache.core.data.SignedAnswer;
import dev.fencecache.core.data.SlotRecords;
import java.time.Duration;
import java.util.List;

/**
 * Messages that cache nodes serve. A client's messages name one key; the transport batches them.
 */
public sealed interface CacheMessage extends Message {
  /** The {@code leaseId} of a fill that holds no lease. */
  long NO_LEASE = 0;

  /** The same from a reader that knew of the miss, so the entry counts as requested. */
  long SKIPPED_LEASE = -1;

  /** A delete that has not arrived this long after a heartbeat counted it is taken to be lost. */
  Duration DELETE_TIMEOUT = Duration.ofMillis(200);

  /** A call within one history. */
  sealed interface Request extends CacheMessage {
    long historyId();
  }

  /** A call about one slot. */
  sealed interface SlotRequest extends Request {

    int slot();
  }

  /**
   * Asks for an answer proven through {@code floor}. The reply is a {@link Hit}, a {@link
   * LeaseGrant} or a failure; it is deferred while the reader waits on another reader's lease.
   *
   * @param maxValueBytes an entry with a longer value is answered with {@link LargeValue}; the
   *     limit does not apply to a deferred reply
   * @param hitOnly whether a miss fails at once, without taking or awaiting a lease
   * @param awaitsStream whether an entry that its stream has not yet proven through {@code floor}
   *     gets a {@link StreamWait}
   * @param acceptsBacklog whether the node may send {@link Backlog} on this connection from now on
   */
  record Get(
      long callId,
      Key key,
      long historyId,
      long floor,
      int maxValueBytes,
      boolean hitOnly,
      boolean awaitsStream,
      boolean acceptsBacklog)
      implements SlotRequest, ReaderMessage {
    /** Creates the request of a sender that expects only replies. */
    public Get(
        long callId,
        Key key,
        long historyId,
        long floor,
        int maxValueBytes,
        boolean hitOnly,
        boolean awaitsStream) {
      this(
          callId,
          key,
          historyId,
          floor,
          maxValueBytes,
          hitOnly,
          awaitsStream,
          /* acceptsBacklog= */ false);
    }

    /** Creates a request that accepts a lease, or a value of any length. */
    public Get(long callId, Key key, long historyId, long floor) {
      this(callId, key, historyId, floor, Limits.MAX_VALUE_BYTES, /* hitOnly= */ false);
    }

    /** Creates a request that does not wait for the stream. */
    public Get(
        long callId, Key key, long historyId, long floor, int maxValueBytes, boolean hitOnly) {
      this(callId, key, historyId, floor, maxValueBytes, hitOnly, /* awaitsStream= */ false);
    }

    @Override
    public int slot() {
      return key.getSlot();
    }
  }

  /**
   * Asks a node to pass {@code get} on to the cache node {@code targetId}. The request and its
   * reply each wait up to {@code delayNanos} to share a packet. The reply is a {@link Hit} or a
   * failure.
   */
  record ForwardedGet(String targetId, long delayNanos, Get get)
      implements CacheMessage, ReaderMessage {
    public static final long MAX_DELAY_NANOS = Duration.ofMillis(8).toNanos();

    public ForwardedGet {
      Limits.checkRange("delay_nanos", delayNanos, 0, MAX_DELAY_NANOS);
    }

    @Override
    public long callId() {
      return get.callId();
    }
  }

  /**
   * Like {@code get}, from the holder of a lease on another node. A hit is a {@link SignedHit},
   * with which the holder can fill that lease.
   */
  record SignedGet(Get get) implements SlotRequest, ReaderMessage {
    @Override
    public long callId() {
      return get.callId();
    }

    @Override
    public long historyId() {
      return get.historyId();
    }

    @Override
    public int slot() {
      return get.slot();
    }
  }

  /** A {@link Hit} that the node has signed. */
  record SignedHit(long callId, SignedAnswer answer) implements CacheMessage {}

  /** Asks a zone's copy for the filter that covers {@code slot}. */
  record KeyFilterRequest(long callId, int slot) implements CacheMessage, ReaderMessage {
    public KeyFilterRequest {
      Limits.checkRange("slot", slot, 0, Key.SLOT_COUNT - 1);
    }
  }

  /** The node's keys in the slots that it fills from another zone. */
  record KeyFilterReply(long callId, KeyFilter filter) implements CacheMessage {}

  /** An answer from an entry, or from the fill that the reader waited for. */
  record Hit(long callId, Answer answer) implements CacheMessage {}

  /**
   * Reports a hit whose value exceeds the request's {@code maxValueBytes}. The reader repeats the
   * request on a second connection, where the value delays no small reply.
   *
   * @param delayMillis how long the reader should first go on using an older answer, if it has one
   *     that is fresh enough
   */
  record LargeValue(long callId, int delayMillis) implements CacheMessage {
    public static final int MAX_DELAY_MILLIS = 3000;

    public LargeValue {
      Limits.checkRange("delay_ms", delayMillis, 0, MAX_DELAY_MILLIS);
    }
  }

  /**
   * Precedes the reply to a {@link Get} that waits for the node's stream, for at most {@link
   * #MAX_NANOS}.
   */
  record StreamWait(long callId) implements CacheMessage {
    public static final long MAX_NANOS = Duration.ofMillis(150).toNanos();
  }

  /**
   * Reports that reads wait for the node's event loop, so the receiver should send fewer. One-way.
   *
   * @param delayNanos about how long the current reads have waited, at least {@link
   *     #MIN_DELAY_NANOS}
   * @param durationNanos for how long the event loop has had such a queue without a break
   */
  record Backlog(long delayNanos, long durationNanos) implements CacheMessage {
    public static final long MIN_DELAY_NANOS = Duration.ofMillis(4).toNanos();

    public Backlog {
      Limits.checkRange("delay_nanos", delayNanos, MIN_DELAY_NANOS, Long.MAX_VALUE);
    }
  }

  /**
   * Makes the reader the lease holder. It reads an answer with {@code validThrough >= leaseFloor}
   * from any origin or in a {@link SignedHit}, in the history of its {@link Get}, and sends a
   * {@link Fill}. Such an answer is proven through {@code promisedThrough}, so the holder extends
   * it itself and awaits no reply.
   *
   * @param deferrable whether the node lets no reader wait on this lease. The fill may then wait to
   *     share a packet, and the key's later ranks need no copy
   */
  record LeaseGrant(
      long callId, long leaseId, long leaseFloor, long promisedThrough, boolean deferrable)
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

  /** Records that another cache node has read from the primary. One-way. */
  record SharedRecords(long historyId, List<SlotRecords> results) implements CacheMessage {}

  /** New answers for the receiver's copies, from those in another zone. One-way. */
  record Deltas(long historyId, List<KeyDelta> entries) implements CacheMessage {}

  /** A key and its new answer. */
  record KeyDelta(Key key, AnswerDelta delta) {}

  /** Asks another cache node for a {@link SlotFences}. */
  record SlotFencesRequest(long callId, long historyId, int slot) implements SlotRequest {
    public SlotFencesRequest {
      Limits.checkRange("slot", slot, 0, Key.SLOT_COUNT - 1);
    }
  }

  /**
   * A node's knowledge of one slot's writes at one instant: in effect a batch over {@code
   * (fenceFloor, appliedPosition]} with only the last write of each key.
   *
   * @param completeSequence the fences and {@code fenceFloor} cover every write up to this sequence
   */
  record SlotFences(
      long callId, long fenceFloor, long appliedPosition, long completeSequence, List<Fence> fences)
      implements CacheMessage {
    public static final int MAX_FENCE_COUNT = 1 << 18;
  }

  /** The fence of the key whose {@link Key#getHash} is {@code keyHash}. */
  record Fence(long keyHash, long position) {}

  /** Asks another cache node for the {@link SlotEntries} at {@code cursor}, which starts at 0. */
  record SlotEntriesRequest(long callId, long historyId, int slot, int cursor)
      implements SlotRequest {
    public SlotEntriesRequest {
      Limits.checkRange("slot", slot, 0, Key.SLOT_COUNT - 1);
      Limits.checkRange("cursor", cursor, 0, Integer.MAX_VALUE);
    }
  }

  /** One page of a slot's entries. After the last, {@code nextCursor} is negative. */
  record SlotEntries(long callId, List<Entry> entries, int nextCursor) implements CacheMessage {
    public static final int MAX_ENTRY_COUNT = 512;
  }

  /** A key and the answer that a {@link Hit} for it would carry. */
  record Entry(Key key, Answer answer) {}
}
