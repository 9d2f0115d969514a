package dev.fencecache.server.cache.feed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.message.FeedMessage.Range;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Covers the limit on a report's fences, which the simulation's few keys cannot reach. */
class SlotReporterTest {
  private static final Key KEY = Key.of("product:1");

  private long appliedPosition;

  @ParameterizedTest
  @CsvSource({"32, 32, 0", "33, 0, 33"})
  void emptiesRangeWhoseFencesExceedTheLimit(
      int writeCount, int expectedFenceCount, long expectedAfter) {
    var reporter = new SlotReporter(new OneFencePerPosition());
    int[] ranks = new int[Key.SLOT_COUNT];
    Arrays.fill(ranks, -1);
    ranks[KEY.getSlot()] = 0;
    reporter.setRanks(ranks, /* copyCount= */ 2);
    for (int tick = 0; tick < 20; tick++) {
      reporter.createReport(List.of());
    }

    appliedPosition = writeCount;
    SlotReporter.Report report = reporter.createReport(List.of());

    assertThat(report.fences()).hasSize(2 * expectedFenceCount);
    assertThat(report.ranges()).hasSize(1);
    Range range = report.ranges().getFirst();
    assertThat(range.after()).as("start of the range").isEqualTo(expectedAfter);
    assertThat(range.through()).isEqualTo(writeCount);
  }

  private final class OneFencePerPosition implements FeedSource {
    @Override
    public long getHistoryId() {
      return 1;
    }

    @Override
    public long getAppliedPosition(int slot) {
      return appliedPosition;
    }

    @Override
    public long getFenceFloor(int slot) {
      return 0;
    }

    @Override
    public long getRaisedFenceCount() {
      return appliedPosition;
    }

    @Override
    public boolean visitFencesAfter(long after, FenceVisitor visitor) {
      return LongStream.rangeClosed(1, appliedPosition)
          .filter(position -> position > after)
          .allMatch(position -> visitor.visitFence(KEY.getHash(), position, position));
    }

    @Override
    public @Nullable Key findKey(long keyHash) {
      return null;
    }

    @Override
    public int getEntryBytes(Key key) {
      return 0;
    }

    @Override
    public @Nullable Answer readEntry(Key key, long floor) {
      return null;
    }
  }
}
