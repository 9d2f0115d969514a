package dev.fencecache.server.cache;

import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.cluster.Membership;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.RequestError;
import dev.fencecache.core.data.SlotCounts;
import dev.fencecache.core.data.SlotRecords;
import dev.fencecache.core.database.Callback;
import dev.fencecache.core.link.PrimaryLocator;
import dev.fencecache.core.message.Message;
import dev.fencecache.core.message.OriginMessage;
import dev.fencecache.core.message.OriginMessage.Gap;
import dev.fencecache.core.runtime.NodeContext;
import dev.fencecache.core.runtime.Timer;
import dev.fencecache.server.stream.RecordSharer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads from the primary the records of writes that no delete reported, and shares them. A slot
 * that clients are reading is always repaired. Other slots share a budget in proportion to the
 * deletes that do arrive, so that an idle cluster leaves a backlog to the relays.
 */
final class GapRepairer {
  private static final long MEAN_PASS_INTERVAL_NANOS = Duration.ofMillis(50).toNanos();
  private static final long MEAN_AWAITED_PASS_DELAY_NANOS = Duration.ofMillis(5).toNanos();
  private static final long READ_WINDOW_NANOS = Duration.ofSeconds(5).toNanos();
  private static final double STANDBY_READS_PER_DELETE = 0.05;
  private static final double MAX_STANDBY_BUDGET = 256;

  // A gap larger than this and than the slot's entry count costs more than refilling the slot.
  private static final int MIN_ABANDONED_GAP_SIZE = 4096;

  private final NodeContext context;
  private final CacheState state;
  private final PrimaryLocator locator;
  private final PeerCaller caller;
  private final RecordSharer sharer;
  // For each slot, the lowest floor ahead of it that a read has had, or a position it has reached.
  private final long[] awaitedPositions = new long[Key.SLOT_COUNT];
  private IntConsumer repairListener = _ -> {};
  private BitSet readSlots = new BitSet(Key.SLOT_COUNT);
  private BitSet previouslyReadSlots = new BitSet();
  private long readWindowStartNanos;

  private double standbyBudget;
  private @Nullable Target target;
  private @Nullable Timer passTimer;
  private boolean passAwaited;
  private boolean calling;

  /**
   * What the slots are to reach.
   *
   * @param overduePosition a slot behind this position is repaired, through {@code counts}
   * @param urgentPosition a slot behind this position is repaired ahead of misses
   */
  record Target(SlotCounts counts, long overduePosition, long urgentPosition) {}

  GapRepairer(NodeContext context, CacheState state, Membership membership) {
    this.context = context;
    this.state = state;
    locator = new PrimaryLocator(context, membership, _ -> {});
    caller = new PeerCaller(context);
    readWindowStartNanos = context.getClock().readNanos();
    sharer = new RecordSharer(context, membership);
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

  /** Registers the listener that receives each slot to which records have been applied. */
  void setRepairListener(IntConsumer listener) {
    repairListener = listener;
  }

  /** Makes the slot's repair urgent if it is behind a read's {@code floor}. */
  void recordFloor(int slot, long floor) {
    long position = state.getAppliedPosition(slot);
    if (floor <= position) {
      return;
    }
    if (awaitedPositions[slot] <= position || floor < awaitedPositions[slot]) {
      awaitedPositions[slot] = floor;
    }
    if (target != null && floor <= target.counts().position() && !passAwaited && !calling) {
      passAwaited = true;
      if (passTimer != null) {
        passTimer.cancel();
        passTimer = null;
      }
      schedulePass();
    }
  }

  void recordDelete() {
    standbyBudget = Math.min(MAX_STANDBY_BUDGET, standbyBudget + STANDBY_READS_PER_DELETE);
  }

  /** Forgets the reads that are older than two windows. */
  void expireReads() {
    long nowNanos = context.getClock().readNanos();
    if (nowNanos - readWindowStartNanos >= READ_WINDOW_NANOS) {
      previouslyReadSlots = readSlots;
      readSlots = new BitSet(Key.SLOT_COUNT);
      readWindowStartNanos = nowNanos;
    }
  }

  void repairGaps(Target newTarget) {
    target = newTarget;
    schedulePass();
  }

  /** Applies records that this node or another has read. */
  void applyRecords(List<SlotRecords> results) {
    for (SlotRecords result : results) {
      result.records().forEach(state::applyRecord);
      // An omitted write is covered by the invalidation for a later write to its key.
      SlotSequence sequence = state.getSequence(result.getSlot());
      LongStream.rangeClosed(result.afterSequence() + 1, result.getThroughSequence())
          .forEach(sequence::markApplied);
      repairListener.accept(result.getSlot());
    }
  }

  void updateMembership(Membership membership) {
    target = null;
    locator.updateMembership(membership);
    sharer.updateMembership(membership);
  }

  void close() {
    target = null;
    locator.close();
    caller.cancelCalls();
    sharer.closeLinks();
  }

  /** All nodes get a heartbeat at once, and together would exceed the primary's burst. */
  private void schedulePass() {
    if (passTimer == null && !calling) {
      long meanDelayNanos = passAwaited ? MEAN_AWAITED_PASS_DELAY_NANOS : MEAN_PASS_INTERVAL_NANOS;
      passTimer =
          context.schedule(context.getRandom().nextLong(2 * meanDelayNanos), this::requestGaps);
    }
  }

  private void requestGaps() {
    passTimer = null;
    passAwaited = false;
    Member primary = locator.getPrimary();
    Target current = target;
    if (current == null || primary == null) {
      return;
    }
    List<Gap> gaps = listGaps(current);
    if (gaps.isEmpty()) {
      return;
    }
    calling = true;
    caller.callPeer(
        primary,
        callId -> new OriginMessage.SlotRecordsRequest(callId, state.getHistoryId(), gaps),
        Callback.of(reply -> handleReply(current.counts(), reply), this::handleFailure));
  }

  /**
   * Returns the first gap of each overdue or awaited slot: urgent ones first, and then those
   * furthest behind.
   */
  private List<Gap> listGaps(Target current) {
    var gaps = new ArrayList<Gap>();
    int[] slots = current.counts().slots().toArray();
    double remainingBudget = standbyBudget;
    for (int index = 0; index < slots.length; index++) {
      int slot = slots[index];
      long position = state.getAppliedPosition(slot);
      boolean awaited =
          position < awaitedPositions[slot]
              && awaitedPositions[slot] <= current.counts().position();
      if (!awaited && position >= current.overduePosition()) {
        continue;
      }
      long writeCount = current.counts().counts()[index];
      SlotSequence sequence = state.getSequence(slot);
      long missingCount = sequence.countMissing(writeCount);
      if (position == CacheState.NO_STREAM
          || (isBeingRead(slot)
              && missingCount > Math.max(MIN_ABANDONED_GAP_SIZE, state.getEntryCount(slot)))) {
        abandonGap(slot, current.counts().position(), writeCount);
      } else if (missingCount > 0 && (isBeingRead(slot) || missingCount <= remainingBudget)) {
        remainingBudget -= isBeingRead(slot) ? 0 : (double) missingCount;
        long after = sequence.getCompleteSequence();
        long through =
            sequence.findGapEnd(Math.min(writeCount, after + SlotRecords.MAX_WRITE_COUNT));
        gaps.add(new Gap(slot, after, through, awaited || position < current.urgentPosition()));
      }
    }
    return gaps.stream()
        .sorted(
            Comparator.comparing((Gap gap) -> !gap.urgent())
                .thenComparingLong(gap -> state.getAppliedPosition(gap.slot())))
        .limit(OriginMessage.SlotRecordsRequest.MAX_GAP_COUNT)
        .toList();
  }

  private boolean isBeingRead(int slot) {
    return readSlots.get(slot) || previouslyReadSlots.get(slot);
  }

  /** Starts a new stream at {@code position}, which needs none of the missing records. */
  private void abandonGap(int slot, long position, long writeCount) {
    countRepair("abandoned", 1);
    state.ensureStreamReaches(slot, position);
    state.getSequence(slot).markCompleteThrough(writeCount);
  }

  private void handleReply(SlotCounts counts, Message message) {
    calling = false;
    if (!(message instanceof OriginMessage.SlotRecordsReply reply)) {
      return;
    }
    int[] slots = counts.slots().toArray();
    for (int index = 0; index < slots.length; index++) {
      if (reply.truncatedSlots().contains(slots[index])) {
        abandonGap(slots[index], counts.position(), counts.counts()[index]);
      }
    }
    for (SlotRecords result : reply.results()) {
      countRepair("read", result.records().size());
      standbyBudget -= isBeingRead(result.getSlot()) ? 0 : result.records().size();
    }
    if (!reply.results().isEmpty()) {
      applyRecords(reply.results());
      sharer.shareRecords(state.getHistoryId(), reply.results());
      schedulePass();
    }
  }

  private void handleFailure(RequestError error) {
    calling = false;
    countRepair("failed", 1);
    locator.reportError(error);
  }

  private void countRepair(String outcome, int count) {
    context.getMetrics().getCounter("gap_repairs_total", "outcome", outcome).add(count);
  }
}
