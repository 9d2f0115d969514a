package dev.fencecache.server.cache;

import dev.fencecache.core.cluster.ClusterView;
import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.data.ErrorCode;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.RequestError;
import dev.fencecache.core.data.SlotCounts;
import dev.fencecache.core.database.Callback;
import dev.fencecache.core.link.PrimaryLocator;
import dev.fencecache.core.message.Message;
import dev.fencecache.core.message.OriginMessage;
import dev.fencecache.core.runtime.NodeContext;
import java.time.Duration;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Reads the records of lost deletes from the primary, at one database read each. A slot that
 * clients are reading is always repaired. Other slots share a budget in proportion to the deletes
 * that do arrive, so that widespread loss does not cost one read per tracking node.
 */
final class GapRepairer {
  private static final int MAX_CALL_COUNT = 16;
  private static final int MAX_RECORDS_PER_CALL = 16;
  private static final long MIN_RETRY_DELAY_MILLIS = 50;
  private static final long READ_WINDOW_NANOS = Duration.ofSeconds(5).toNanos();
  private static final double STANDBY_READS_PER_DELETE = 0.05;
  private static final double MAX_STANDBY_BUDGET = 256;

  // A gap larger than this and than the slot's entry count costs more than refilling the slot.
  private static final int MIN_ABANDONED_GAP_SIZE = 256;

  private final NodeContext context;
  private final CacheState state;
  private final PrimaryLocator locator;
  private final PeerCaller caller;
  private final BitSet repairingSlots = new BitSet();
  private BitSet readSlots = new BitSet(Key.SLOT_COUNT);
  private BitSet previouslyReadSlots = new BitSet();
  private long readWindowStartNanos;
  private long retryAtNanos;
  private double standbyBudget;
  private @Nullable SlotCounts target;
  private int[] targetSlots = {};
  private int nextIndex;
  private int unvisitedCount;

  GapRepairer(NodeContext context, CacheState state, ClusterView view) {
    this.context = context;
    this.state = state;
    locator = new PrimaryLocator(context, view, _ -> {});
    caller = new PeerCaller(context);
    readWindowStartNanos = context.getClock().readNanos();
    retryAtNanos = readWindowStartNanos;
  }

  PrimaryLocator getLocator() {
    return locator;
  }

  void recordRead(int slot) {
    readSlots.set(slot);
  }

  /** Returns whether {@link #recordRead} would change nothing. */
  boolean isReadRecorded(int slot) {
    return readSlots.get(slot);
  }

  void recordDelete() {
    standbyBudget = Math.min(MAX_STANDBY_BUDGET, standbyBudget + STANDBY_READS_PER_DELETE);
  }

  /**
   * Starts a pass over the slots, to read the writes that {@code counts} includes and they lack.
   */
  void repairGaps(SlotCounts counts) {
    long nowNanos = context.getClock().readNanos();
    if (nowNanos - readWindowStartNanos >= READ_WINDOW_NANOS) {
      previouslyReadSlots = readSlots;
      readSlots = new BitSet(Key.SLOT_COUNT);
      readWindowStartNanos = nowNanos;
    }
    if (nowNanos - retryAtNanos >= 0) {
      target = counts;
      targetSlots = counts.slots().toArray();
      unvisitedCount = targetSlots.length;
      continuePass();
    }
  }

  void updateView(ClusterView view) {
    locator.updateView(view);
  }

  void close() {
    locator.close();
    caller.cancelCalls();
  }

  private void continuePass() {
    while (target != null && unvisitedCount > 0 && repairingSlots.cardinality() < MAX_CALL_COUNT) {
      unvisitedCount--;
      nextIndex = (nextIndex + 1) % targetSlots.length;
      repairSlot(new Gap(targetSlots[nextIndex], target.position(), target.counts()[nextIndex]));
    }
  }

  /** A slot's write count at a position that it may not have reached. */
  private record Gap(int slot, long position, long writeCount) {}

  private void repairSlot(Gap gap) {
    int slot = gap.slot();
    if (gap.position() <= state.getAppliedPosition(slot) || repairingSlots.get(slot)) {
      return;
    }
    SlotSequence sequence = state.getSequence(slot);
    long missingCount = sequence.countMissing(gap.writeCount());
    if (state.getAppliedPosition(slot) == CacheState.NO_STREAM) {
      abandonGap(gap);
    } else if (missingCount == 0) {
      state.advanceStream(slot, gap.position());
    } else if (!readSlots.get(slot) && !previouslyReadSlots.get(slot)) {
      if (missingCount <= standbyBudget) {
        standbyBudget -= (double) readFirstGap(gap, sequence);
      }
    } else if (missingCount > Math.max(MIN_ABANDONED_GAP_SIZE, state.getEntryCount(slot))) {
      abandonGap(gap);
    } else {
      readFirstGap(gap, sequence);
    }
  }

  /** Starts a new stream at the gap's position, which needs none of the missing records. */
  private void abandonGap(Gap gap) {
    countRepair("abandoned", 1);
    state.ensureStreamReaches(gap.slot(), gap.position());
    state.getSequence(gap.slot()).markCompleteThrough(gap.writeCount());
  }

  /** Requests the first missing records and returns their number. */
  private long readFirstGap(Gap gap, SlotSequence sequence) {
    Member primary = locator.getPrimary();
    if (primary == null) {
      return 0;
    }
    long after = sequence.getCompleteSequence();
    long through = sequence.findGapEnd(Math.min(gap.writeCount(), after + MAX_RECORDS_PER_CALL));
    repairingSlots.set(gap.slot());
    caller.callPeer(
        primary,
        callId ->
            new OriginMessage.SlotRecordsRequest(
                callId, state.getHistoryId(), gap.slot(), after, through),
        Callback.of(reply -> handleReply(gap, reply), error -> handleFailure(gap, error)));
    return through - after;
  }

  private void handleReply(Gap gap, Message message) {
    repairingSlots.clear(gap.slot());
    if (message instanceof OriginMessage.SlotRecordsReply reply && !reply.records().isEmpty()) {
      countRepair("read", reply.records().size());
      reply.records().forEach(state::applyRecord);
      repairSlot(gap);
    }
    continuePass();
  }

  private void handleFailure(Gap gap, RequestError error) {
    countRepair("failed", 1);
    repairingSlots.clear(gap.slot());
    if (error.code() == ErrorCode.TRUNCATED) {
      abandonGap(gap);
    }
    locator.reportError(error);
    unvisitedCount = 0;
    long delayMillis = Math.max(MIN_RETRY_DELAY_MILLIS, error.retryAfterMillis());
    retryAtNanos = context.getClock().readNanos() + Duration.ofMillis(delayMillis).toNanos();
  }

  private void countRepair(String outcome, int count) {
    context.getMetrics().getCounter("gap_repairs_total", "outcome", outcome).add(count);
  }
}
