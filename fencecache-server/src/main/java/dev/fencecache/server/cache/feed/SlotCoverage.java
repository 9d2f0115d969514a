package dev.fencecache.server.cache.feed;

import dev.fencecache.core.data.Key;
import dev.fencecache.core.message.FeedMessage.Range;
import dev.fencecache.core.message.FeedMessage.Vacancy;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Which rank a collector expects to report each slot. When that rank is silent, the next is asked,
 * until a better one reports again.
 */
final class SlotCoverage {

  private static final int MAX_SILENT_TICK_COUNT = 4;
  // The first reports need connections.
  private static final int CONNECTION_TICK_COUNT = 2;
  // While the feed starts, a worse rank can be heard first. It is no reason for a better one to
  // wait.
  private static final int STARTING_TICK_COUNT = 40;

  private record State(int rank, boolean served, long through) {}

  private final int[] ranks = new int[Key.SLOT_COUNT];
  private final boolean[] served = new boolean[Key.SLOT_COUNT];
  private final long[] heardTicks = new long[Key.SLOT_COUNT];
  private final long[] positions = new long[Key.SLOT_COUNT];
  private long highestPosition;
  private long sampledPosition;
  // A report lags if some slot had passed it one to two sampling intervals ago.
  private long olderPosition;
  private long tick;
  private boolean rankChanged;

  SlotCoverage() {
    Arrays.fill(heardTicks, CONNECTION_TICK_COUNT);
    Arrays.fill(positions, SlotReporter.NO_POSITION);
  }

  void observeRange(Range range) {
    highestPosition = Math.max(highestPosition, range.through());
    for (int slot : range.slots()) {
      if (range.rank() <= ranks[slot]) {
        rankChanged |= range.rank() < ranks[slot];
        ranks[slot] = range.rank();
        served[slot] = true;
        heardTicks[slot] = tick;
        positions[slot] = range.through();
      }
    }
  }

  /** Starts the next tick. Returns whether the nodes must learn of the vacancies at once. */
  boolean handleTick(int trackerCount) {
    if (++tick % SlotReporter.LAG_TICK_COUNT == 0) {
      olderPosition = sampledPosition;
      sampledPosition = highestPosition;
    }
    boolean changed = rankChanged;
    rankChanged = false;
    for (int slot = 0; slot < Key.SLOT_COUNT; slot++) {
      if (tick - heardTicks[slot] > MAX_SILENT_TICK_COUNT) {
        int nextRank = Math.max(0, Math.min(ranks[slot] + 1, trackerCount - 1));
        changed |= served[slot] || nextRank != ranks[slot];
        ranks[slot] = nextRank;
        served[slot] = false;
        heardTicks[slot] = tick;
      }
    }
    return changed;
  }

  List<Vacancy> listVacancies() {
    var slotsByState = new LinkedHashMap<State, IntStream.Builder>();
    for (int slot = 0; slot < Key.SLOT_COUNT; slot++) {
      if (ranks[slot] > 0 || positions[slot] < olderPosition) {
        var state =
            new State(ranks[slot], served[slot] && tick > STARTING_TICK_COUNT, positions[slot]);
        slotsByState.computeIfAbsent(state, _ -> IntStream.builder()).add(slot);
      }
    }
    var vacancies = new ArrayList<Vacancy>();
    slotsByState.forEach(
        (state, slots) ->
            vacancies.add(
                new Vacancy(
                    state.rank(), state.served(), state.through(), slots.build().toArray())));
    return vacancies;
  }
}
