package dev.fencecache.core.message;

import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.Limits;
import dev.fencecache.core.data.SlotSet;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The feed, with which cache nodes keep near caches current: every fence, and the values of the hot
 * set.
 */
public sealed interface FeedMessage extends Message {

  /** The interval between two segments of a node, and between two frames of a subscription. */
  Duration TICK = Duration.ofMillis(50);

  /** How far back a subscription can start. */
  int RETAINED_TICK_COUNT = 60;

  /** How long the nodes keep the feed running after a client's last request. */
  int MAX_DEMAND_TICK_COUNT = 160;

  long historyId();

  /** Whose segments a subscription has. Each includes the earlier ones; the order is fixed. */
  enum Scope {
    NODE,
    GROUP,
    CLUSTER
  }

  /**
   * Opens or renews the connection's subscription. One-way; {@link Frame}s follow.
   *
   * @param replayTickCount how many past ticks a new subscription starts with, without entries
   * @param demandTickCount how long the receiver is to keep the feed running
   * @param samples a client's reads since its previous request, or null from a node
   */
  record Subscribe(
      long historyId,
      Scope scope,
      int replayTickCount,
      int demandTickCount,
      Demand demand,
      @Nullable ReadSamples samples)
      implements FeedMessage, ReaderMessage {
    public Subscribe {
      Limits.checkRange("replay_tick_count", replayTickCount, 0, RETAINED_TICK_COUNT);
      Limits.checkRange("demand_tick_count", demandTickCount, 0, MAX_DEMAND_TICK_COUNT);
    }
  }

  /** The segments that a node has created or received since its previous frame. */
  record Frame(long historyId, List<Segment> segments) implements FeedMessage {}

  /** Asks for a page of the hot set of {@code slots}. */
  record HotEntriesRequest(long callId, long historyId, SlotSet slots, Demand demand)
      implements FeedMessage, ReaderMessage {}

  /** The hot set of the requested slots below {@code endSlot}. */
  record HotEntries(long callId, long historyId, int endSlot, List<HotEntry> entries)
      implements FeedMessage {}

  /**
   * One node's report of one instant. It depends on no other segment, so it may be lost, repeated
   * or overtaken.
   *
   * <p>Invariant: each key that was written within its slot's range has a fence at or after that
   * write.
   *
   * @param fences pairs of a key hash and a position
   * @param demand the highest among the node's own clients
   */
  record Segment(
      List<Range> ranges,
      long[] fences,
      List<HotEntry> entries,
      Demand demand,
      List<ReadSamples> samples) {
    public Segment {
      Limits.checkRange("unpaired_fence_count", fences.length % 2, 0, 0);
    }

    public int getFenceCount() {
      return fences.length / 2;
    }

    /** Returns the ranges and fences with {@code otherEntries}, and without statistics. */
    public Segment withEntries(List<HotEntry> otherEntries) {
      return entries.isEmpty()
              && otherEntries.isEmpty()
              && samples.isEmpty()
              && demand.equals(Demand.NONE)
          ? this
          : new Segment(ranges, fences, otherEntries, Demand.NONE, List.of());
    }
  }

  /**
   * The positions {@code (after, through]} of some slots.
   *
   * @param rank the reporting node's index in the preference list of each slot
   */
  record Range(long after, long through, int rank, int[] slots) {
    public Range {
      Limits.checkRange("after", after, 0, through);
      Limits.checkRange("rank", rank, 0, Byte.MAX_VALUE);
    }
  }

  /**
   * An entry of the hot set.
   *
   * @param readShare the key's estimated share of all reads
   * @param minDemand the smallest near cache and budget for which the entry repays its cost
   */
  record HotEntry(Key key, Answer answer, float readShare, Demand minDemand) {

    /** The fixed cost of pushing an entry, as the number of value bytes that cost as much. */
    public static final int OVERHEAD_BYTES = 256;

    public int computeCostBytes() {
      byte[] value = answer.value();
      return OVERHEAD_BYTES + (value == null ? 0 : value.length);
    }
  }

  /**
   * How much of the hot set a subscriber takes.
   *
   * @param capacityBytes the size of its near cache
   * @param bytesPerSecond the feed traffic that costs it as much as making all of its reads remote
   */
  record Demand(long capacityBytes, long bytesPerSecond) {
    public static final Demand NONE = new Demand(0, 0);

    public boolean covers(Demand other) {
      return capacityBytes >= other.capacityBytes && bytesPerSecond >= other.bytesPerSecond;
    }

    /** Returns the smallest demand that covers both. */
    public Demand mergeWith(Demand other) {
      return covers(other)
          ? this
          : new Demand(
              Math.max(capacityBytes, other.capacityBytes),
              Math.max(bytesPerSecond, other.bytesPerSecond));
    }
  }

  /** The key hashes of a uniform sample of {@code readCount} reads. */
  record ReadSamples(int readCount, long[] keyHashes) {
    public static final int MAX_SAMPLE_COUNT = 256;

    public ReadSamples {
      Limits.checkRange("read_count", readCount, 0, Integer.MAX_VALUE);
    }
  }
}
