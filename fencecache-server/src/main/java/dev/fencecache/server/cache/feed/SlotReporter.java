package dev.fencecache.server.cache.feed;

import dev.fencecache.core.data.Key;
import dev.fencecache.core.message.FeedMessage.Range;
import dev.fencecache.core.message.FeedMessage.Segment;
import dev.fencecache.core.message.FeedMessage.Vacancy;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Decides which slots this node reports, and lists their ranges and fences. A node reports a slot
 * while a collector has no current report from a better rank. Two reports of one slot are harmless.
 */
final class SlotReporter {

  static final long NO_POSITION = -1;

  /** A report does not count if this node had passed it one to two such intervals ago. */
  static final int LAG_TICK_COUNT = 20;

  // Until its hot set is known, a restarted node leaves its slots to the next rank.
  private static final int WARM_UP_TICK_COUNT = 600;
  // A rank without values pushes none, so it keeps the slots only until writers have reconnected.
  private static final int RECONNECTION_TICK_COUNT = 100;

  private static final int MAX_FENCES_PER_SLOT = 32;
  private static final int MAX_SEARCHED_COUNT = 32;

  private static final class TrackedSlot {
    final int slot;
    int rank;
    // The latest ticks at which a collector asked for this node's report, and had a worse rank's.
    long requestedTick = -1;
    long servedTick = -1;
    long heardPosition = NO_POSITION;
    long sampledPosition = NO_POSITION;
    long olderPosition = NO_POSITION;
    long oldestPosition = NO_POSITION;
    // The range of this node's latest report, or null if it does not report the slot.
    @Nullable Interval interval;

    TrackedSlot(int slot) {
      this.slot = slot;
    }
  }

  private record Interval(long after, long through, int rank, IntStream.Builder slots) {}

  /** The part of a {@link Segment} that proves something. */
  record Report(List<Range> ranges, long[] fences) {}

  private final FeedSource source;
  private final @Nullable TrackedSlot[] slotsByNumber = new TrackedSlot[Key.SLOT_COUNT];
  private final List<TrackedSlot> slots = new ArrayList<>();
  private final List<Interval> intervals = new ArrayList<>();
  private int copyCount;
  private long tick;
  private long reportedFenceNumber;

  SlotReporter(FeedSource source) {
    this.source = source;
    reportedFenceNumber = source.getRaisedFenceCount();
  }

  /** Sets this node's rank for each slot, which is negative if it does not track the slot. */
  void setRanks(int[] ranks, int copyCount) {
    this.copyCount = copyCount;
    slots.clear();
    for (int slot = 0; slot < ranks.length; slot++) {
      if (ranks[slot] < 0) {
        slotsByNumber[slot] = null;
        continue;
      }
      TrackedSlot tracked = Objects.requireNonNullElse(slotsByNumber[slot], new TrackedSlot(slot));
      tracked.rank = ranks[slot];
      slotsByNumber[slot] = tracked;
      slots.add(tracked);
    }
  }

  boolean isReported(int slot) {
    return findInterval(slot) != null;
  }

  /** Starts the next tick, and returns its report for collectors with {@code vacancies}. */
  Report createReport(List<Vacancy> vacancies) {
    tick++;
    vacancies.forEach(this::applyVacancy);
    intervals.clear();
    int reportedCount = 0;
    long lowestAfter = Long.MAX_VALUE;
    for (TrackedSlot tracked : slots) {
      Interval interval = advanceSlot(tracked);
      tracked.interval = interval;
      if (interval != null) {
        reportedCount++;
        interval.slots().add(tracked.slot);
        lowestAfter = Math.min(lowestAfter, interval.after());
      }
    }
    var fences = new FenceList(reportedCount * MAX_FENCES_PER_SLOT);
    boolean complete = source.visitFencesAfter(lowestAfter, fences);
    reportedFenceNumber = source.getRaisedFenceCount();
    return new Report(
        listRanges(complete), complete ? fences.fields.build().toArray() : new long[0]);
  }

  private void applyVacancy(Vacancy vacancy) {
    for (int slot : vacancy.slots()) {
      TrackedSlot tracked = slotsByNumber[slot];
      if (tracked == null) {
        continue;
      }
      boolean lagging =
          vacancy.through() != NO_POSITION && vacancy.through() < tracked.olderPosition;
      if (tracked.rank <= vacancy.rank() + (lagging ? 1 : 0)) {
        tracked.requestedTick = tick;
        tracked.heardPosition = vacancy.through();
      }
      if (vacancy.served()
          && !lagging
          && tracked.rank < vacancy.rank()
          && (vacancy.rank() < copyCount || tick < RECONNECTION_TICK_COUNT)) {
        tracked.servedTick = tick;
      }
    }
  }

  private @Nullable Interval advanceSlot(TrackedSlot tracked) {
    long position = source.getAppliedPosition(tracked.slot);
    if (tick % LAG_TICK_COUNT == 0) {
      tracked.oldestPosition = tracked.olderPosition;
      tracked.olderPosition = tracked.sampledPosition;
      tracked.sampledPosition = position;
    }
    if (!shouldReport(tracked)) {
      return null;
    }
    long after =
        tracked.interval == null
            ? findTakeoverPosition(tracked, position)
            : tracked.interval.through();
    // The fences say nothing about the writes at or before the floor.
    after = Math.max(after, source.getFenceFloor(tracked.slot));
    return after > position ? null : findOrAddInterval(after, position, tracked.rank);
  }

  /** Slots advance together, so a report has few distinct intervals. */
  private Interval findOrAddInterval(long after, long through, int rank) {
    for (int index = Math.max(0, intervals.size() - MAX_SEARCHED_COUNT);
        index < intervals.size();
        index++) {
      Interval interval = intervals.get(index);
      if (interval.after() == after && interval.through() == through && interval.rank() == rank) {
        return interval;
      }
    }
    intervals.add(new Interval(after, through, rank, IntStream.builder()));
    return intervals.getLast();
  }

  private boolean shouldReport(TrackedSlot tracked) {
    return (tracked.rank == 0 || tracked.requestedTick == tick)
        && (tracked.interval != null || tick > WARM_UP_TICK_COUNT || tracked.servedTick != tick);
  }

  /** Overlaps the previous reporter's last ranges, which some subscribers may have missed. */
  private long findTakeoverPosition(TrackedSlot tracked, long position) {
    long heardPosition = tracked.requestedTick == tick ? tracked.heardPosition : NO_POSITION;
    // A collector that has replaced a failed one does not know how far that one's subscribers came.
    long pastPosition =
        heardPosition == NO_POSITION && tracked.oldestPosition >= 0
            ? tracked.oldestPosition
            : tracked.olderPosition;
    return Math.min(
        heardPosition < 0 ? position : heardPosition, pastPosition < 0 ? position : pastPosition);
  }

  /** Without its fences a range is empty, which subscribers see as a gap. */
  private List<Range> listRanges(boolean withFences) {
    var ranges = new ArrayList<Range>(intervals.size());
    for (Interval interval : intervals) {
      long after = withFences ? interval.after() : interval.through();
      ranges.add(
          new Range(
              after, interval.through(), interval.rank(), interval.slots().build().toArray()));
    }
    return ranges;
  }

  private @Nullable Interval findInterval(int slot) {
    TrackedSlot tracked = slotsByNumber[slot];
    return tracked == null ? null : tracked.interval;
  }

  private final class FenceList implements FeedSource.FenceVisitor {
    final LongStream.Builder fields = LongStream.builder();
    private int remainingCount;

    FenceList(int maxCount) {
      remainingCount = maxCount;
    }

    @Override
    public boolean visitFence(long keyHash, long position, long number) {
      Interval interval = findInterval(Key.computeSlot(keyHash));
      // A fence beyond the range can hide a write within it, so each range repeats it. An empty
      // range needs no fence, but a new one makes its write visible sooner.
      if (interval != null
          && position > interval.after()
          && (interval.through() > interval.after() || number > reportedFenceNumber)) {
        fields.add(keyHash).add(position);
        remainingCount--;
      }
      return remainingCount >= 0;
    }
  }
}
