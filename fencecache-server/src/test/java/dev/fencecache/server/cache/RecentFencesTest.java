package dev.fencecache.server.cache;

import static dev.fencecache.server.cache.CacheFixture.KEY;
import static dev.fencecache.server.cache.CacheFixture.SAME_SLOT_KEYS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.OutboxRecord;
import dev.fencecache.core.message.CacheMessage.Fence;
import dev.fencecache.core.message.CacheMessage.RecentFences;
import dev.fencecache.core.message.CacheMessage.RecentFencesRequest;
import dev.fencecache.core.message.ControlMessage;
import dev.fencecache.core.message.Message;
import dev.fencecache.core.metrics.Metrics;
import dev.fencecache.server.cache.entries.MemoryAllocator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RecentFencesTest {
  @Test
  void listsFencesOfSlotAfterPositionWhateverTheirArrivalOrder() {
    CacheState state = createState(1000);
    applyWrite(state, SAME_SLOT_KEYS.get(0), 5);
    applyWrite(state, KEY, 30);
    IntStream.range(0, 500).forEach(index -> applyWrite(state, Key.of("row:" + index), 4));
    applyWrite(state, Key.of("other slot"), 7);
    applyWrite(state, SAME_SLOT_KEYS.get(1), 6);
    state.advanceStream(KEY.getSlot(), 10);

    var reply = (RecentFences) pollSlot(state, 5, 10);

    assertThat(reply.positions()).containsExactly(10);
    assertThat(reply.fences())
        .containsExactlyInAnyOrder(
            new Fence(KEY.getHash(), 30), new Fence(SAME_SLOT_KEYS.get(1).getHash(), 6));
  }

  @Test
  void declinesSlotThatForgotFenceAfterPosition() {
    CacheState state = createState(1);
    applyWrite(state, KEY, 3);
    applyWrite(state, SAME_SLOT_KEYS.get(0), 4);
    state.advanceStream(KEY.getSlot(), 4);

    assertThat(((RecentFences) pollSlot(state, 2, 0)).positions())
        .containsExactly(RecentFences.DECLINED);
    assertThat(((RecentFences) pollSlot(state, 3, 0)).positions()).containsExactly(4);
  }

  @Test
  void declinesLaggingSlotWithoutListingItsFences() {
    CacheState state = createState(8);
    applyWrite(state, KEY, 3);

    var reply = (RecentFences) pollSlot(state, 0, 1);

    assertThat(reply.positions()).containsExactly(RecentFences.DECLINED);
    assertThat(reply.fences()).isEmpty();
  }

  @Test
  void refusesRequestForTooManyFences() {
    CacheState state = createState(2 * RecentFences.MAX_FENCE_COUNT);
    int[] slots = IntStream.range(0, Key.SLOT_COUNT).toArray();
    IntStream.of(slots).forEach(slot -> state.ensureStreamReaches(slot, 0));
    IntStream.rangeClosed(0, RecentFences.MAX_FENCE_COUNT)
        .forEach(index -> applyWrite(state, Key.of("row:" + index), 1));

    assertThat(
            state.exportRecentFences(
                new RecentFencesRequest(1, 1, 0, slots, new long[slots.length])))
        .isInstanceOf(ControlMessage.Failure.class);
  }

  @Test
  void rejectsUnorderedSlots() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> new RecentFencesRequest(1, 1, 0, new int[] {2, 1}, new long[2]))
        .withMessageContaining("slot=1");
  }

  private static CacheState createState(int fenceCapacity) {
    var state =
        new CacheState(
            1, MemoryAllocator.HEAP.allocateMemory(4 << 20), fenceCapacity, new Metrics());
    state.ensureStreamReaches(KEY.getSlot(), 0);
    return state;
  }

  private static void applyWrite(CacheState state, Key key, long position) {
    state.applyRecord(new OutboxRecord(position, key, OutboxRecord.UNNUMBERED));
  }

  private static Message pollSlot(CacheState state, long after, long minPosition) {
    return state.exportRecentFences(
        new RecentFencesRequest(1, 1, minPosition, new int[] {KEY.getSlot()}, new long[] {after}));
  }
}
