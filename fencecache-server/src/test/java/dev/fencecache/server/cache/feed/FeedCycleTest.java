package dev.fencecache.server.cache.feed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.fencecache.core.cluster.Member;
import dev.fencecache.core.cluster.Membership;
import dev.fencecache.core.cluster.Placement;
import dev.fencecache.core.cluster.Role;
import dev.fencecache.core.data.Answer;
import dev.fencecache.core.data.Key;
import dev.fencecache.core.message.FeedMessage;
import dev.fencecache.core.message.FeedMessage.Demand;
import dev.fencecache.core.message.FeedMessage.Scope;
import dev.fencecache.core.message.FeedMessage.Subscribe;
import dev.fencecache.core.message.Message;
import dev.fencecache.core.runtime.Connection;
import dev.fencecache.core.runtime.ConnectionHandler;
import dev.fencecache.simulatedruntime.SimulatedNetwork;
import dev.fencecache.simulatedruntime.SimulatedProcess;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The first node of every member list has failed. A client subscribes to the node "a". */
class FeedCycleTest {
  private static final long HISTORY_ID = 1;

  private final SimulatedNetwork network = new SimulatedNetwork(1);
  private final Node first = new Node("a");
  private final Node second = new Node("b");
  private long position = 1;
  private int frameCount;
  private long reportedPosition;

  @Test
  void forwardsNoFrameInACycleIfTwoNodesTakeEachOtherForARoot() {
    first.applyMembers("failed", "b", "a");
    second.applyMembers("failed", "a", "b");

    subscribeClient();

    assertFeedIsCurrent();
  }

  @Test
  void forwardsNoFrameInACycleIfARootLearnsOfAnotherOrderFirst() {
    first.applyMembers("failed", "b", "a");
    second.applyMembers("failed", "b", "a");
    subscribeClient();
    assertFeedIsCurrent();

    second.applyMembers("failed", "a", "b");

    assertFeedIsCurrent();
  }

  private void assertFeedIsCurrent() {
    network.runFor(Duration.ofSeconds(4));
    position++;
    frameCount = 0;

    network.runFor(Duration.ofSeconds(1));

    assertThat(frameCount).as("frames in 20 ticks").isBetween(19, 21);
    assertThat(reportedPosition).isEqualTo(position);
  }

  private void subscribeClient() {
    SimulatedProcess client = network.startProcess("client-1");
    Connection connection =
        client.connect(
            createMember("a"),
            (_, message) -> {
              if (message instanceof FeedMessage.Frame frame) {
                frameCount++;
                frame.segments().stream()
                    .flatMap(segment -> segment.ranges().stream())
                    .forEach(
                        range -> reportedPosition = Math.max(reportedPosition, range.through()));
              }
            });
    var request = new Subscribe(HISTORY_ID, Scope.CLUSTER, 0, 8, Demand.NONE, List.of(), List.of());
    client.scheduleRepeating(FeedMessage.TICK.toNanos(), () -> connection.send(request));
  }

  private static Member createMember(String id) {
    return new Member(id, Role.CACHE, id, 7400);
  }

  /** A cache node without entries or writes. */
  private final class Node implements ConnectionHandler, FeedSource {
    private final FeedService feed;

    Node(String id) {
      SimulatedProcess process = network.startProcess(id);
      feed = new FeedService(process, this, (_, _) -> {});
      process.listen(this);
    }

    void applyMembers(String... ids) {
      List<Member> members = Stream.of(ids).map(FeedCycleTest::createMember).toList();
      feed.applyPlacement(Placement.of(new Membership(1, members, 2)));
    }

    @Override
    public void onMessage(Connection connection, Message message) {
      if (message instanceof FeedMessage request) {
        feed.handleMessage(connection, request);
      }
    }

    @Override
    public void onClose(Connection connection) {
      feed.removeConnection(connection);
    }

    @Override
    public long getHistoryId() {
      return HISTORY_ID;
    }

    @Override
    public long getAppliedPosition(int slot) {
      return position;
    }

    @Override
    public long getFenceFloor(int slot) {
      return 0;
    }

    @Override
    public long getRaisedFenceCount() {
      return 0;
    }

    @Override
    public boolean visitFencesAfter(long after, FenceVisitor visitor) {
      return true;
    }

    @Override
    public Key findKey(long keyHash) {
      return null;
    }

    @Override
    public int getEntryBytes(Key key) {
      return 0;
    }

    @Override
    public Answer readEntry(Key key, long floor) {
      return null;
    }
  }
}
