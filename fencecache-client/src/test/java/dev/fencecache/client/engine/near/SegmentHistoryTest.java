package dev.fencecache.client.engine.near;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.client.engine.ClientSettings;
import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.message.FeedMessage.Range;
import dev.fencecache.core.message.FeedMessage.Segment;
import dev.fencecache.simulatedruntime.SimulatedNetwork;
import dev.fencecache.simulatedruntime.SimulatedProcess;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A subscription can deliver segments after the near cache has entered another history. */
class SegmentHistoryTest {
  private static final Key KEY = Key.of("product:1");
  private static final long OLD_HISTORY_ID = 1;
  private static final long NEW_HISTORY_ID = 2;

  private final SimulatedProcess process = new SimulatedNetwork(1).startProcess("client-1");
  private final NearCache cache =
      new NearCache(
          process, process.getMetrics(), key -> false, ClientSettings.DEFAULTS.nearCache());

  @Test
  void extendsEntryOnlyBySegmentOfItsHistory() {
    cache.enterHistory(NEW_HISTORY_ID);
    applyRange(NEW_HISTORY_ID, 5, 5);
    cache.offerAnswer(KEY, new Answer(NEW_HISTORY_ID, new byte[1], 5, 5, 5));

    applyRange(NEW_HISTORY_ID, 5, 6);
    applyRange(OLD_HISTORY_ID, 6, 9);

    assertThat(cache.findAnswer(KEY).validThrough()).as("proven position").isEqualTo(6);
  }

  private void applyRange(long historyId, long after, long through) {
    List<Range> ranges = List.of(new Range(after, through, 0, new int[] {KEY.getSlot()}));
    var segment = new Segment(ranges, new long[0], List.of());
    cache.applySegment(historyId, segment, (slot, rank) -> {});
  }
}
