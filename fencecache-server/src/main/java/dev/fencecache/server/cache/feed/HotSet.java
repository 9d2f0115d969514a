package dev.fencecache.server.cache.feed;

import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.AnswerDelta;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.SlotSet;
import dev.fencecache.core.flow.TokenBucket;
import dev.fencecache.core.message.FeedMessage;
import dev.fencecache.core.message.FeedMessage.Demand;
import dev.fencecache.core.message.FeedMessage.HotEntry;
import dev.fencecache.server.cache.feed.KeyRates.Rate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Ranks the keys of the tracked slots by sampled reads per byte, and queues those that have entered
 * the hot set or have a new value. Slots are hash partitions, so these stand for all others.
 */
final class HotSet {

  /** Larger values would delay the fences behind them. */
  static final int MAX_ENTRY_BYTES = 32 * 1024;

  private static final int MAX_QUEUED_KEY_COUNT = 1024;
  private static final int TICKS_PER_PASS = 32;
  private static final int SLOTS_PER_TICK = Key.SLOT_COUNT / TICKS_PER_PASS;
  private static final float TICK_SECONDS = FeedMessage.TICK.toMillis() / 1000f;
  // A half-life of about 36 s.
  private static final float DECAY_PER_PASS = 0.97f;
  // A near cache needs this much more than the entries, for its tables and for keys of its own.
  private static final double CAPACITY_FACTOR = 1.15;
  private static final int NEAR_OVERHEAD_BYTES = 112;
  // A level is the exponent and three mantissa bits of a positive float.
  private static final int LEVEL_SHIFT = 20;
  private static final int LEVEL_COUNT = 1 << (Float.SIZE - 1 - LEVEL_SHIFT);

  private final FeedSource source;
  private final @Nullable KeyRates[] ratesBySlot = new KeyRates[Key.SLOT_COUNT];
  private final LinkedHashSet<Rate> changedKeys = new LinkedHashSet<>();
  // The near cache that holds every key of a level or above, as of the last pass.
  private final long[] capacityByLevel = new long[LEVEL_COUNT];
  private final long[] bytesByLevel = new long[LEVEL_COUNT];
  private SlotSet completeSlots = SlotSet.of();
  private int completeSlotCount = 1;
  private int nextSlot;
  private float totalReadCount = 1;
  private float totalSeconds = 1;

  HotSet(FeedSource source) {
    this.source = source;
  }

  /** Sets the slots that stand for all others. This node has their hot keys' entries. */
  void setCompleteSlots(SlotSet slots) {
    completeSlots = slots;
    completeSlotCount = Math.max(1, slots.size());
  }

  /** Counts reads of any slot. */
  void addTotalReads(int readCount) {
    totalReadCount += readCount;
  }

  /** Counts a sample, and returns its key if that was sampled before and has an entry. */
  @Nullable Key addSample(long keyHash, float readCount, Demand demand) {
    int slot = Key.computeSlot(keyHash);
    KeyRates rates = Objects.requireNonNullElseGet(ratesBySlot[slot], KeyRates::new);
    ratesBySlot[slot] = rates;
    Rate rate = rates.findRate(keyHash);
    if (rate == null) {
      rates.addKey(keyHash, readCount);
      return null;
    }
    rate.readCount += readCount;
    Key key = source.findKey(keyHash);
    if (key != null && !rate.hot) {
      rate.entryBytes = source.getEntryBytes(key);
      if (demand.covers(computeMinDemand(rate))) {
        rate.hot = true;
        changedKeys.add(rate);
      }
    }
    return key;
  }

  boolean isHot(Key key) {
    Rate rate = findRate(key.getHash());
    return rate != null && rate.hot && rate.entryBytes <= MAX_ENTRY_BYTES;
  }

  /** Returns whether subscribers may have a value of the key, to which a delta could refer. */
  boolean isPushed(long keyHash) {
    Rate rate = findRate(keyHash);
    return rate != null && rate.pushedVersion != Answer.NO_VERSION;
  }

  /** Records that the node has stored a new entry for {@code key}. */
  void recordFill(Key key, @Nullable AnswerDelta delta) {
    Rate rate = findRate(key.getHash());
    if (rate != null && rate.entryBytes > 0 && changedKeys.add(rate)) {
      rate.delta = delta != null && delta.baseVersion() == rate.pushedVersion ? delta : null;
      rate.entryBytes = source.getEntryBytes(key);
      rate.writeCount++;
    }
  }

  /** Removes the queued keys that fit in {@code budget}, and returns those of reported slots. */
  List<HotEntry> takeChangedEntries(IntPredicate isReported, Demand demand, TokenBucket budget) {
    var entries = new ArrayList<HotEntry>();
    for (Iterator<Rate> iterator = changedKeys.iterator(); iterator.hasNext(); ) {
      Rate rate = iterator.next();
      HotEntry entry =
          isReported.test(Key.computeSlot(rate.keyHash)) ? readEntry(rate, demand) : null;
      long pushedVersion = Answer.NO_VERSION;
      if (entry != null && entry.answer() instanceof Answer answer) {
        if (rate.delta != null) {
          entry =
              new HotEntry(
                  entry.key(),
                  rate.delta.encodeAnswer(answer),
                  entry.readShare(),
                  entry.minDemand());
        }
        if (!budget.tryAcquire(entry.computeCostBytes())) {
          break;
        }
        entries.add(entry);
        pushedVersion = answer.version();
      }
      rate.pushedVersion = pushedVersion;
      rate.delta = null;
      iterator.remove();
    }
    while (changedKeys.size() > MAX_QUEUED_KEY_COUNT) {
      Rate rate = changedKeys.removeLast();
      rate.hot = false;
      rate.delta = null;
    }
    return entries;
  }

  /** Returns the entries of {@code slot} that {@code demand} covers. */
  List<HotEntry> listEntries(int slot, Demand demand) {
    KeyRates rates = ratesBySlot[slot];
    return rates == null
        ? List.of()
        : rates.getRates().stream()
            .map(rate -> readEntry(rate, demand))
            .filter(Objects::nonNull)
            .toList();
  }

  /** Decays and ranks the keys of the next few slots. Called once per tick. */
  void continuePass(Demand demand) {
    totalSeconds += TICK_SECONDS;
    for (int count = 0; count < SLOTS_PER_TICK; count++) {
      boolean complete = completeSlots.contains(nextSlot);
      KeyRates rates = ratesBySlot[nextSlot++];
      for (Rate rate : rates == null ? List.<Rate>of() : rates.getRates()) {
        if (rate.entryBytes > 0) {
          int level = computeLevel(rate);
          bytesByLevel[level] += complete ? rate.entryBytes + NEAR_OVERHEAD_BYTES : 0;
          // The margin keeps a key at the boundary from being sent again and again.
          rate.hot &= capacityByLevel[level] / 2 <= demand.capacityBytes();
        }
        rate.readCount *= DECAY_PER_PASS;
        rate.writeCount *= DECAY_PER_PASS;
      }
    }
    if (nextSlot == Key.SLOT_COUNT) {
      finishPass();
    }
  }

  private @Nullable Rate findRate(long keyHash) {
    KeyRates rates = ratesBySlot[Key.computeSlot(keyHash)];
    return rates == null ? null : rates.findRate(keyHash);
  }

  private void finishPass() {
    long byteCount = 0;
    for (int level = LEVEL_COUNT - 1; level >= 0; level--) {
      byteCount += bytesByLevel[level];
      capacityByLevel[level] =
          (long) (CAPACITY_FACTOR * (double) byteCount * Key.SLOT_COUNT / completeSlotCount);
    }
    Arrays.fill(bytesByLevel, 0);
    totalReadCount = Math.max(1, totalReadCount * DECAY_PER_PASS);
    totalSeconds *= DECAY_PER_PASS;
    nextSlot = 0;
  }

  private @Nullable HotEntry readEntry(Rate rate, Demand demand) {
    Demand minDemand = computeMinDemand(rate);
    Key key = rate.entryBytes > 0 && demand.covers(minDemand) ? source.findKey(rate.keyHash) : null;
    if (key == null || source.getEntryBytes(key) > MAX_ENTRY_BYTES) {
      return null;
    }
    Answer answer = source.readEntry(key, source.getAppliedPosition(key.getSlot()));
    return answer == null
        ? null
        : new HotEntry(key, answer, rate.readCount / totalReadCount, minDemand);
  }

  /** A key's updates must cost a subscriber less than the remote reads that they save. */
  private Demand computeMinDemand(Rate rate) {
    float bytesPerSecond =
        rate.writeCount / totalSeconds * (rate.entryBytes + HotEntry.OVERHEAD_BYTES);
    return new Demand(
        Math.max(rate.entryBytes, capacityByLevel[computeLevel(rate)]),
        (long) (bytesPerSecond * totalReadCount / rate.readCount));
  }

  private static int computeLevel(Rate rate) {
    return Float.floatToRawIntBits(rate.readCount / (rate.entryBytes + NEAR_OVERHEAD_BYTES))
        >>> LEVEL_SHIFT;
  }
}
