package dev.fencecache.server.cache.feed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.message.FeedMessage;
import dev.fencecache.core.message.FeedMessage.Demand;
import dev.fencecache.core.message.FeedMessage.Frame;
import dev.fencecache.core.message.FeedMessage.HotEntry;
import dev.fencecache.core.message.FeedMessage.Scope;
import dev.fencecache.core.message.FeedMessage.Segment;
import dev.fencecache.core.message.FeedMessage.Subscribe;
import dev.fencecache.core.runtime.Connection;
import dev.fencecache.simulatedruntime.SimulatedNetwork;
import dev.fencecache.simulatedruntime.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each test starts with two subscribers, one of which has stopped reading its connection. */
class FeedSubscriptionsTest {
  private static final Subscribe REQUEST =
      new Subscribe(1, Scope.CLUSTER, 0, 2, Demand.NONE, List.of(), List.of());
  private static final HotEntry ENTRY =
      new HotEntry(Key.of("a"), new Answer(1, new byte[1], 1, 1, 1), 1, Demand.NONE);

  private final SimulatedNetwork network = new SimulatedNetwork(1);
  private final SimulatedProcess node = network.startProcess("cache-1");
  private final FeedSubscriptions subscriptions = new FeedSubscriptions(node);
  private final Subscriber slow = new Subscriber("slow");
  private final Subscriber healthy = new Subscriber("healthy");
  private long tickCount;

  @BeforeEach
  void fillSendBuffer() {
    network.runFor(FeedMessage.TICK);
    slow.process.pause();
    while (slow.connection.isWritable()) {
      subscriptions.tryAddSubscriber(slow.connection, REQUEST);
      runTicks(1);
    }
  }

  @Test
  void skipsSlowSubscriberAndThenSendsItTheMissedFencesWithoutValues() {
    runTicks(40);
    slow.process.resume();
    network.runFor(FeedMessage.TICK);
    runTicks(1);

    assertThat(slow.segments.stream().map(segment -> segment.fences()[1]))
        .isEqualTo(LongStream.range(0, tickCount).boxed().toList());
    assertThat(slow.segments).filteredOn(segment -> segment.entries().isEmpty()).hasSize(40);
  }

  @Test
  void closesSubscriberThatStopsRenewing() {
    long bufferedCount = tickCount;
    runTicks(210);
    slow.process.resume();
    runTicks(5);

    assertThat(slow.segments).hasSize((int) bufferedCount);
  }

  @Test
  void sendsTheFramesOfTwoClientsAtDifferentTimes() {
    slow.process.resume();
    runTicks(2);
    subscriptions.addSegment(healthy.segments.getLast());

    subscriptions.sendFrames();
    network.runFor(Duration.ofMillis(4));

    assertThat(slow.segments).hasSize(healthy.segments.size() + 1);
    network.runFor(Duration.ofMillis(3));
    assertThat(healthy.segments).hasSameSizeAs(slow.segments);
  }

  @Test
  void sendsOnlyTheLatestSegmentsIfAllExceedAFrame() {
    healthy.segments.clear();
    for (int index = 0; index < 32; index++) {
      var fences = new long[1 << 17];
      fences[1] = index;
      subscriptions.addSegment(new Segment(List.of(), fences, List.of()));
    }

    subscriptions.sendFrames();
    network.runFor(Duration.ofSeconds(1));

    assertThat(healthy.segments.stream().map(segment -> segment.fences()[1]))
        .isEqualTo(LongStream.range(24, 32).boxed().toList());
  }

  /** Asserts that the healthy subscriber gets each segment, with its value, within its tick. */
  private void runTicks(int count) {
    for (int index = 0; index < count; index++) {
      subscriptions.tryAddSubscriber(healthy.connection, REQUEST);
      subscriptions.addSegment(new Segment(List.of(), new long[] {1, tickCount++}, List.of(ENTRY)));
      subscriptions.expireSubscribers();
      subscriptions.sendFrames();
      network.runFor(FeedMessage.TICK);
      assertThat(healthy.segments).hasSize((int) tickCount);
      assertThat(healthy.segments.getLast().entries()).containsExactly(ENTRY);
    }
  }

  private final class Subscriber {
    final List<Segment> segments = new ArrayList<>();
    final SimulatedProcess process;
    final Connection connection;

    Subscriber(String id) {
      process = network.startProcess(id);
      process.listen((_, message) -> segments.addAll(((Frame) message).segments()));
      connection = node.connect(new Member(id, Role.CACHE, id, 1), (_, _) -> {});
    }
  }
}
