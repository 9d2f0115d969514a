package dev.fencecache.simulator;

import dev.fencecache.core.data.AnswerDelta;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.message.CacheMessage;
import dev.fencecache.core.message.FeedMessage;
import dev.fencecache.core.message.FeedMessage.Range;
import dev.fencecache.core.message.FeedMessage.Segment;
import dev.fencecache.core.message.Message;
import dev.fencecache.core.message.StreamMessage;
import dev.fencecache.simulator.cluster.UnreliableLinks;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;

/** Counts the protocol branches that show in messages and that no production counter covers. */
final class MessageCounter implements UnreliableLinks.Interceptor {
  private final int observedSlot;
  private final Map<String, Long> counts = new HashMap<>();
  private final Map<String, Range> lastRangesByClientId = new HashMap<>();

  /** Classifies the feed ranges of {@code observedSlot} only. */
  MessageCounter(int observedSlot) {
    this.observedSlot = observedSlot;
  }

  Map<String, Long> getCounts() {
    return counts;
  }

  @Override
  public boolean interceptMessage(String senderId, String receiverId, Message message) {
    switch (message) {
      case CacheMessage.LargeValue _ -> addCount("cache large_value_replies", 1);
      case StreamMessage.BatchRequest _ -> addCount("stream batch_requests", 1);
      case FeedMessage.Subscribe request ->
          addCount("feed requests scope " + request.scope().name().toLowerCase(Locale.ROOT), 1);
      case FeedMessage.HotEntries page -> addCount("feed snapshot_entries", page.entries().size());
      case FeedMessage.Frame frame when receiverId.startsWith("client") ->
          frame.segments().forEach(segment -> countSegment(receiverId, segment));
      default -> {}
    }
    return true;
  }

  private void countSegment(String clientId, Segment segment) {
    addCount("feed pushed_entries", segment.entries().size());
    addCount(
        "feed pushed_deltas",
        segment.entries().stream().filter(entry -> entry.answer() instanceof AnswerDelta).count());
    for (Range range : segment.ranges()) {
      if (Arrays.binarySearch(range.slots(), observedSlot) >= 0) {
        countFences(segment.fences(), range);
        Range previous = lastRangesByClientId.put(clientId, range);
        if (previous != null) {
          addCount(classifyRange(range, previous), 1);
          addCount("feed reporter_changes", range.rank() == previous.rank() ? 0 : 1);
        }
      }
    }
  }

  private void countFences(long[] fences, Range range) {
    for (int index = 0; index < fences.length; index += 2) {
      if (Key.computeSlot(fences[index]) == observedSlot) {
        boolean beyondRange = fences[index + 1] > range.through();
        addCount(beyondRange ? "feed fences beyond_range" : "feed fences in_range", 1);
      }
    }
  }

  private static String classifyRange(Range range, Range previous) {
    if (range.after() > previous.through()) {
      return "feed ranges after_gap";
    }
    if (range.through() < previous.through()) {
      return "feed ranges replayed";
    }
    return range.after() < previous.through() ? "feed ranges overlapping" : "feed ranges adjacent";
  }

  private void addCount(String name, long count) {
    counts.merge(name, count, Long::sum);
  }
}
