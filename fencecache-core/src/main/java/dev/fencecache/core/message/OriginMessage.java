package dev.fencecache.core.message;

import dev.fencecache.core.cluster.ReadPolicy;
import dev.fencecache.core.data.Fences;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.Limits;
import dev.fencecache.core.data.LogPosition;
import dev.fencecache.core.data.Permit;
import dev.fencecache.core.data.Receipt;
import dev.fencecache.core.data.Signature;
import dev.fencecache.core.data.SignedAnswer;
import dev.fencecache.core.data.SlotRecords;
import dev.fencecache.core.data.SlotSet;
import dev.fencecache.core.data.TransactionRequest;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads and commits, served by origins. */
public sealed interface OriginMessage extends Message {
  /** Admission order under overload, highest first. The order is part of the wire format. */
  enum ReadPriority {
    /** A read with a session floor or many waiters, or a read that must use the primary. */
    HIGH,
    /** A cold key with a waiting caller. */
    NORMAL,
    /** A refill or revalidation that no caller waits for. */
    BACKGROUND
  }

  /**
   * Reads rows. A request that is refused costs no database read.
   *
   * @param floor the lowest acceptable {@code validThrough}. A replica waits up to {@code
   *     maxWaitMillis} for it and then fails with {@code BEHIND}; the primary reaches any position
   *     that it handed out. With {@link LogPosition#NO_HISTORY}, any history is accepted
   * @param maxWaitMillis how long the request may wait for the floor or for admission
   * @param withProbe whether the primary probes first and reads at or after the probed position
   */
  record ReadRequest(
      long callId,
      List<Key> keys,
      LogPosition floor,
      ReadPriority priority,
      int maxWaitMillis,
      boolean withProbe)
      implements OriginMessage, ReaderMessage {}

  /**
   * The reply to a {@link ReadRequest}.
   *
   * @param answers one per key; null where the primary must be asked instead
   * @param probe present if the request had {@code withProbe}
   * @param settingsHash that of the origin's shared settings after the probe
   */
  record ReadReply(
      long callId,
      List<@Nullable SignedAnswer> answers,
      @Nullable LogPosition probe,
      long settingsHash)
      implements OriginMessage {}

  /**
   * Asks the primary for the last writes to {@code keys}, which costs no database read.
   *
   * @param after earlier writes need not be reported
   * @param withProbe whether the primary probes first
   */
  record FenceRequest(long callId, List<Key> keys, long after, boolean withProbe)
      implements OriginMessage, ReaderMessage {}

  /**
   * The reply to a {@link FenceRequest}.
   *
   * @param probe present if the request had {@code withProbe}
   * @param settingsHash that of the origin's shared settings after the probe
   */
  record FenceReply(long callId, Fences fences, @Nullable LogPosition probe, long settingsHash)
      implements OriginMessage {}

  /**
   * Commits a transaction on the primary.
   *
   * @param deadlineNanos a time that the primary's monotonic clock reaches before the call times
   *     out, or {@link #NO_DEADLINE}
   */
  record CommitRequest(long callId, TransactionRequest transaction, long deadlineNanos)
      implements OriginMessage, WriterMessage {
    public static final long NO_DEADLINE = 0;

    public CommitRequest(long callId, TransactionRequest transaction) {
      this(callId, transaction, NO_DEADLINE);
    }

    public boolean isLate(long nowNanos) {
      return deadlineNanos != NO_DEADLINE && nowNanos - deadlineNanos >= 0;
    }
  }

  /**
   * Acknowledges a durable commit.
   *
   * @param invalidationSignatures for each write, over {@link Receipt#toRecord}
   * @param answerSignatures for each write, over {@link Receipt#toAnswer}; empty unless the receipt
   *     is exact
   * @param ordersCommits whether the database enforces the {@code predecessorId} of an attempt
   */
  record CommitReply(
      long callId,
      Receipt receipt,
      List<Signature> invalidationSignatures,
      List<Signature> answerSignatures,
      boolean ordersCommits)
      implements OriginMessage {
    public CommitReply(
        long callId,
        Receipt receipt,
        List<Signature> invalidationSignatures,
        List<Signature> answerSignatures) {
      this(callId, receipt, invalidationSignatures, answerSignatures, /* ordersCommits= */ false);
    }
  }

  /** Makes an origin read the read policy from its configuration file again. */
  record ReloadPolicyRequest(long callId) implements OriginMessage {}

  /** The policy in the origin's file, which applies from now on. */
  record ReloadPolicyReply(long callId, ReadPolicy policy) implements OriginMessage {}

  /** Draws {@code count} permits on the primary. */
  record PermitRequest(long callId, int count) implements OriginMessage, WriterMessage {
    public PermitRequest {
      Limits.checkRange("count", count, 1, Permit.MAX_DRAW_COUNT);
    }
  }

  /** The reply to a {@link PermitRequest}, in rising order. */
  record PermitReply(long callId, List<Permit> permits) implements OriginMessage {}

  /**
   * The writes to {@code slot} in {@code (afterSequence, throughSequence]}, which a cache node
   * lacks.
   *
   * @param urgent whether the slot's proof will soon be too old for readers
   */
  record Gap(int slot, long afterSequence, long throughSequence, boolean urgent) {
    public Gap {
      Limits.checkRange("slot", slot, 0, Key.SLOT_COUNT - 1);
      Limits.checkRange("through_sequence", throughSequence, 1, Long.MAX_VALUE);
      Limits.checkRange("after_sequence", afterSequence, 0, throughSequence - 1);
    }
  }

  /**
   * Reads the records of {@code gaps}, in order. The sender shares them with the other nodes that
   * track their slots.
   */
  record SlotRecordsRequest(long callId, long historyId, List<Gap> gaps) implements OriginMessage {
    public static final int MAX_GAP_COUNT = 512;
  }

  /**
   * The start of each gap for which there was capacity, unless another node has just read it.
   *
   * @param truncatedSlots the slots whose gaps are no longer retained
   */
  record SlotRecordsReply(long callId, List<SlotRecords> results, SlotSet truncatedSlots)
      implements OriginMessage {}
}
