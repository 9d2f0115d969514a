package dev.fencecache.server.cache;

import static dev.fencecache.server.cache.CacheFixture.KEY;
import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.data.Key;
import dev.fencecache.core.data.OutboxBatch;
import dev.fencecache.core.data.OutboxRecord;
import dev.fencecache.core.data.SlotSet;
import dev.fencecache.server.cache.entries.MemoryAllocator;
import dev.fencecache.simulatedruntime.SimulatedProcess;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class StreamFollowerTest {
  private static final int SLOT = 0;

  private final CacheFixture fixture = new CacheFixture(1);
  private final SimulatedProcess process = fixture.network.startProcess("cache-1");
  private final CacheState state =
      new CacheState(
          fixture.upstream.historyId,
          MemoryAllocator.HEAP.allocateMemory(1 << 20),
          4096,
          process.getMetrics());
  private final StreamFollower follower = createFollower();

  @BeforeEach
  void startStream() {
    follower.trackSlots(fixture.membership, SlotSet.ALL);
    follower.onStreamStart(0);
  }

  @Test
  void advancesOnlyAfterTheLastTurnOfAReplayedBatch() {
    follower.onBatch(createBatch(0, 1000));

    assertThat(state.getFence(createKey(1))).isOne();
    assertThat(state.getFence(createKey(1000))).isZero();
    assertThat(state.getAppliedPosition(SLOT)).isZero();

    fixture.advanceMillis(1);

    assertThat(state.getFence(createKey(1000))).isEqualTo(1000);
    assertThat(state.getAppliedPosition(SLOT)).isEqualTo(1000);
  }

  @Test
  void finishesAReplayedBatchBeforeItAppliesTheNext() {
    follower.onBatch(createBatch(0, 1000));
    follower.onBatch(createBatch(1000, 1001));

    assertThat(state.getAppliedPosition(SLOT)).isEqualTo(1001);
    assertThat(LongStream.rangeClosed(1, 1001))
        .allMatch(position -> state.getFence(createKey(position)) == position);
  }

  @Test
  void doesNotExtendEntryOverGapBetweenItsSlotAndBatch() {
    fixture.upstream.commitWrite(KEY, "v1");
    state.fillEntry(KEY, fixture.upstream.readRow(KEY, 1), true);

    follower.onBatch(createBatch(2, 3));

    assertThat(state.readEntry(KEY, 2)).isNull();
    assertThat(state.getAppliedPosition(KEY.getSlot())).isEqualTo(3);
  }

  @Test
  void replaysNewSlotsIfHistoryChangesBeforeTheirFirstBatch() {
    follower.trackSlots(fixture.membership, SlotSet.of(SLOT));
    fixture.upstream.commitWrite(KEY, "v1");
    fixture.upstream.commitWrite(KEY, "v2");
    fixture.deliverStream();
    follower.trackSlots(fixture.membership, SlotSet.ALL);
    // The slot is copied from a peer that is at position 1.
    state.ensureStreamReaches(KEY.getSlot(), 1);
    state.fillEntry(KEY, fixture.upstream.readRow(KEY, 1), true);

    follower.close();
    StreamFollower successor = createFollower();
    successor.resumeStream(follower, 2);
    successor.trackSlots(fixture.membership, SlotSet.ALL);
    fixture.deliverStream();

    assertThat(state.readEntry(KEY, 0)).isNull();
    assertThat(state.getAppliedPosition(KEY.getSlot())).isEqualTo(2);
  }

  private StreamFollower createFollower() {
    return new StreamFollower(
        process,
        state,
        new HeartbeatTracker(process, state, new GapRepairer(process, state, fixture.membership)),
        () -> {},
        _ -> {});
  }

  private OutboxBatch createBatch(long after, long completeThrough) {
    return new OutboxBatch(
        state.getHistoryId(),
        after,
        completeThrough,
        LongStream.rangeClosed(after + 1, completeThrough)
            .mapToObj(
                position ->
                    new OutboxRecord(position, createKey(position), OutboxRecord.UNNUMBERED))
            .toList());
  }

  private static Key createKey(long position) {
    return Key.of("row:" + position);
  }
}
