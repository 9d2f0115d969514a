package dev.fencecache.core.message;

import dev.fencecache.core.data.EncodedAnswer;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.Limits;
import dev.fencecache.core.data.SlotSet;
import java.time.Duration;
import java.util.List;

/**
 * The feed, with which cache nodes keep near caches current: every fence, and the values of the hot
 * set.
 */
public sealed interface FeedMessage extends Message {

  /** The interval between two segments of a node, and between two frames of a subscription. */
  Duration TICK = Duration.ofMillis(50);

  /** How far back a subscription can start. */
  int RETAINED_TICK_COUNT = 60;

  /** The most sample lists in one request. */
  int MAX_SAMPLE_LIST_COUNT = 128;

  long historyId();

  /** Whose segments a subscription has. The order is fixed. */
  enum Scope {
    NODE,
    CLUSTER
  }

  /**
   * Opens or renews the connection's subscription. One-way; {@link Frame}s follow, or a failure
   * with {@code OVERLOADED} if the receiver already has {@code maxClientCount} clients.
   *
   * @param replayTickCount how many past ticks a new subscription starts with, without entries
   * @param maxClientCount 0 from a cache node, which is never refused
   * @param samples the reads of the sender or of its subscribers since its previous request
   * @param vacancies from a collector, those among the receiver's slots
   * @param depth the sender's depth in the tree if it forwards the frames, or {@link #NO_DEPTH}
   */
  record Subscribe(
      long historyId,
      Scope scope,
      int replayTickCount,
      int maxClientCount,
      Demand demand,
      List<ReadSamples> samples,
      List<Vacancy> vacancies,
      int depth)
      implements FeedMessage, ReaderMessage {
    /** It exceeds every node's depth. */
    public static final int NO_DEPTH = Integer.MAX_VALUE;

    /** Creates the request of a client or a collector. */
    public Subscribe(
        long historyId,
        Scope scope,
        int replayTickCount,
        int maxClientCount,
        Demand demand,
        List<ReadSamples> samples,
        List<Vacancy> vacancies) {
      this(historyId, scope, replayTickCount, maxClientCount, demand, samples, vacancies, NO_DEPTH);
    }

    public Subscribe {
      Limits.checkRange("replay_tick_count", replayTickCount, 0, RETAINED_TICK_COUNT);
      Limits.checkRange("max_client_count", maxClientCount, 0, Integer.MAX_VALUE);
    }

    public boolean isFromClient() {
      return maxClientCount > 0;
    }
  }

  /**
   * Slots of which a collector has no current report from rank 0. It affects only who reports them.
   *
   * @param rank the better ranks are silent
   * @param served whether {@code rank} reports the slots
   * @param through the end of the latest range of {@code rank} or better, or -1 without one
   */
  record Vacancy(int rank, boolean served, long through, int[] slots) {
    public Vacancy {
      Limits.checkRange("rank", rank, 0, Byte.MAX_VALUE);
      Limits.checkRange("through", through, -1, Long.MAX_VALUE);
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
   */
  record Segment(List<Range> ranges, long[] fences, List<HotEntry> entries) {
    public Segment {
      Limits.checkRange("unpaired_fence_count", fences.length % 2, 0, 0);
    }

    public int getFenceCount() {
      return fences.length / 2;
    }

    public Segment withEntries(List<HotEntry> otherEntries) {
      return new Segment(ranges, fences, otherEntries);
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
   * @param answer in a segment, it can be a delta from the key's previous entry there
   * @param readShare the key's estimated share of all reads
   * @param minDemand the smallest near cache and budget for which the entry repays its cost
   */
  record HotEntry(Key key, EncodedAnswer answer, float readShare, Demand minDemand) {

    /** The fixed cost of pushing an entry, as the number of value bytes that cost as much. */
    public static final int OVERHEAD_BYTES = 256;

    public int computeCostBytes() {
      return OVERHEAD_BYTES + answer.countValueBytes();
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

  /**
   * A uniform sample of {@code sampleCount} among {@code readCount} reads.
   *
   * @param keyHashes the samples that concern the receiver
   */
  record ReadSamples(int readCount, int sampleCount, long[] keyHashes) {
    public static final int MAX_SAMPLE_COUNT = 256;

    public ReadSamples {
      Limits.checkRange("read_count", readCount, 0, Integer.MAX_VALUE);
      Limits.checkRange("sample_count", sampleCount, keyHashes.length, MAX_SAMPLE_COUNT);
    }
  }
}
